//! Identifiers must follow real time, also between transactions that share no object.

use super::Event;
use super::transactions::Transactions;
use crate::answer::Answer;
use crate::record::Exchange;
use crate::report::{Promise, Report};

/// An identifier, and the exchange in which a client learned it.
#[derive(Clone, Copy)]
pub struct Sighting<'a> {
    pub history_id: &'a str,
    pub exchange: &'a Exchange,
}

/// The highest identifier that any client had learned, as time went by.
pub struct Frontier<'a> {
    /// Rising both in completion time and in identifier.
    advances: Vec<Sighting<'a>>,
}

impl<'a> Frontier<'a> {
    pub fn of(events: &'a [Event<'a>], identifier: fn(&Answer) -> Option<&str>) -> Frontier<'a> {
        let sightings = events.iter().filter_map(|Event { exchange, answer }| {
            Some(Sighting { history_id: identifier(answer)?, exchange })
        });
        Frontier::new(sightings.collect())
    }

    pub fn new(mut advances: Vec<Sighting<'a>>) -> Frontier<'a> {
        advances.sort_by_key(|sighting| sighting.exchange.completed_us);
        advances.dedup_by(|later, highest| later.history_id <= highest.history_id);
        Frontier { advances }
    }

    /// Exchanges that end and begin in the same microsecond count as concurrent.
    pub fn before(&self, moment_us: u64) -> Option<Sighting<'a>> {
        let passed = self.advances.partition_point(|seen| seen.exchange.completed_us < moment_us);
        self.advances[..passed].last().copied()
    }
}

/// A transaction lies above every identifier handed out before it was sent. For another
/// transaction's identifier that is strict serializability. For a cut's, it keeps the cut fixed.
pub fn check(transactions: &Transactions, handed_out: &Frontier, report: &mut Report) {
    for transaction in transactions.values() {
        if let (Some(fate), Some(began_us)) = (transaction.fate, transaction.began_us())
            && let Some(earlier) = handed_out.before(began_us)
            && fate.decision.history_id.as_str() <= earlier.history_id
        {
            let evidence = format_args!(
                "{} was handed out by\n{}\nyet a later request was ordered at {}:{transaction}",
                earlier.history_id, earlier.exchange, fate.decision.history_id
            );
            report.violate(Promise::RealTimeOrder, evidence);
        }
    }
}

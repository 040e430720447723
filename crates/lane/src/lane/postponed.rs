//! The transactions for which the node had no time. Their payers take turns, and the one that has
//! had least fuel goes next. So it is whoever sends most that waits until
//! it is shed.

use hopwire_model::{Caller, FairQueue};

use super::Ticket;

#[derive(Default)]
pub struct Postponed(FairQueue<Caller, Ticket>);

/// What is known of one that still waits.
pub struct Candidate {
    pub has_time: bool,
    pub has_fallen: bool,
    pub fuel: u64,
}

impl Postponed {
    pub fn push(&mut self, payer: &Caller, ticket: Ticket) {
        self.0.push(payer, ticket);
    }

    /// One that fell goes first, since its batch takes no others.
    pub fn pop(&mut self, look_up: impl Fn(Ticket) -> Option<Candidate>) -> Option<Ticket> {
        let Self(queue) = self;
        queue.drop_fronts(|&ticket| look_up(ticket).is_none());
        queue.forget_idle();
        let firsts = queue.payers().filter_map(|payer| {
            Some((look_up(*queue.front(payer)?).filter(|first| first.has_time)?, payer))
        });
        let (first, payer) = firsts.min_by_key(|(first, _)| !first.has_fallen)?;
        let payer = payer.clone();
        let ticket = queue.pop(&payer);
        queue.charge(&payer, first.fuel);
        ticket
    }
}

//! The transactions for which the node had no time. Their payers take turns, and the one that has
//! had least fuel goes next (start-time fair queueing). So it is whoever sends most that waits until
//! it is shed.

use std::collections::{BTreeMap, VecDeque};

use hopwire_model::Caller;

use super::Ticket;

#[derive(Default)]
pub struct Postponed {
    payers: BTreeMap<Caller, Payer>,
    /// The tag at which the last turn began. No payer can save up credit from before it.
    virtual_time: u64,
}

#[derive(Default)]
struct Payer {
    tickets: VecDeque<Ticket>,
    /// The virtual time at which its last turn ended.
    tag: u64,
}

/// What is known of one that still waits.
pub struct Candidate {
    pub has_time: bool,
    pub has_fallen: bool,
    pub fuel: u64,
}

impl Postponed {
    pub fn push(&mut self, payer: &Caller, ticket: Ticket) {
        let payer = self.payers.entry(payer.clone()).or_default();
        payer.tag = payer.tag.max(self.virtual_time);
        payer.tickets.push_back(ticket);
    }

    /// One that fell goes first, since its batch takes no others.
    pub fn pop(&mut self, look_up: impl Fn(Ticket) -> Option<Candidate>) -> Option<Ticket> {
        for payer in self.payers.values_mut() {
            while payer.tickets.pop_front_if(|ticket| look_up(*ticket).is_none()).is_some() {}
        }
        let is_over = self.payers.values().all(|payer| payer.tickets.is_empty());
        self.payers
            .retain(|_, it| !is_over && (!it.tickets.is_empty() || it.tag > self.virtual_time));
        let firsts = self.payers.values_mut().filter_map(|payer| {
            Some((look_up(*payer.tickets.front()?).filter(|first| first.has_time)?, payer))
        });
        let (first, payer) =
            firsts.min_by_key(|(first, payer)| (!first.has_fallen, payer.tag, payer.tickets[0]))?;
        self.virtual_time = self.virtual_time.max(payer.tag);
        payer.tag = self.virtual_time.saturating_add(first.fuel);
        payer.tickets.pop_front()
    }
}

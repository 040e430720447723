//! Shares a lane out among the payers of transactions that touch very many objects.
//!
//! Each object is reserved, renewed, voted on and applied, and a batch commits whole. So such a
//! transaction slows every other until its reply, and not only while it waits and counts as load.

use std::collections::BTreeMap;

use hopwire_model::{Caller, Shares};

use super::Ticket;
use crate::HandOver;

/// A transaction with more objects than this is large.
const SMALL_OBJECTS_MAX: usize = 500;
/// Of this many, a payer may hold no more than it leaves free.
const OBJECTS_MAX: usize = 32_768;

#[derive(Default)]
pub struct Large {
    /// The payer and the number of objects of each, from its hand-over to its reply.
    open: BTreeMap<Ticket, (Caller, usize)>,
    objects: Shares<Caller>,
}

impl Large {
    /// Counts `request` in, unless its payer has too much. A payer's first always fits, and so does
    /// any while its large ones are all that is `in_lane`, since those slow nobody else.
    pub fn admit(&mut self, ticket: Ticket, request: &HandOver, in_lane: usize) -> bool {
        let objects = request.needs.len();
        if objects <= SMALL_OBJECTS_MAX {
            return true;
        }
        let payer = &request.payer;
        let earlier = self.open.values().filter(|(it, _)| it == payer).count();
        let fits = earlier == 0
            || earlier == in_lane
            || self.objects.has_room_for(payer, objects, OBJECTS_MAX);
        if fits {
            self.open.insert(ticket, (payer.clone(), objects));
            self.objects.add(payer, objects);
        }
        fits
    }

    pub fn remove(&mut self, ticket: Ticket) {
        if let Some((payer, objects)) = self.open.remove(&ticket) {
            self.objects.remove(&payer, objects);
        }
    }
}

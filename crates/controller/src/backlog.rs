//! Shares a replica's turns among the callers whose reads and large prepares it has to deal with.
//!
//! A turn takes only a ration of them, one for each caller in turn. So a flood holds up neither the
//! small votes and heartbeats, which never come here, nor another caller for more than a turn.

use std::collections::VecDeque;

use foldhash::HashMap;
use hopwire_model::{Caller, Moment, NodeId, Store, StoreResult};
use hopwire_protocol::{Address, LeaderRequest, Portion, Read};
use hopwire_task::{Outputs, View};

use crate::Replica;

/// A smaller prepare is judged at once.
pub const LARGE_PREPARE_BYTES: usize = 16 << 10;
const BYTES_PER_TURN: usize = 1 << 20;

pub enum Chore {
    /// With when it came.
    Read(Box<Read>, Moment),
    /// With via whom, and whose.
    Prepare(NodeId, Address, LeaderRequest),
}

#[derive(Default)]
pub struct Backlog {
    lines: HashMap<Caller, VecDeque<(Chore, Portion)>>,
    /// Of the callers in `lines`.
    order: VecDeque<Caller>,
    /// In this turn.
    spent: usize,
}

impl Backlog {
    /// One that finds no room is dropped, and its gateway sends it again.
    pub fn push(&mut self, payer: Caller, chore: Chore, bytes: usize, view: &View) {
        let Some(portion) = view.pool().take(Some(&payer), bytes) else { return };
        let line = self.lines.entry(payer.clone()).or_default();
        if line.is_empty() {
            self.order.push_back(payer);
        }
        line.push_back((chore, portion));
    }

    pub fn spend(&mut self, bytes: usize) {
        self.spent += bytes;
    }

    /// Whether a read would be next if it were pushed.
    pub fn is_clear(&self) -> bool {
        self.is_empty() && self.spent < BYTES_PER_TURN
    }

    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    pub fn len(&self) -> usize {
        self.lines.values().map(VecDeque::len).sum()
    }

    fn pop(&mut self) -> Option<Chore> {
        let payer = self.order.pop_front_if(|_| self.spent < BYTES_PER_TURN)?;
        let line = self.lines.get_mut(&payer).expect("it is in the order");
        let (chore, _) = line.pop_front().expect("no line is empty");
        match line.is_empty() {
            true => drop(self.lines.remove(&payer)),
            false => self.order.push_back(payer),
        }
        Some(chore)
    }
}

impl<S: Store> Replica<S> {
    /// Uses what is left of this turn's ration.
    pub(crate) fn work_off_backlog(&mut self, view: &View, out: &mut Outputs) -> StoreResult<()> {
        while let Some(chore) = self.backlog.pop() {
            match chore {
                // Its gateway has gone on to another replica.
                Chore::Read(_, began) if view.now >= began + 2 * view.timing.run_patience => {}
                Chore::Read(read, began) => self.serve_read(read, began, view, out)?,
                Chore::Prepare(from, sender, request) => {
                    self.backlog.spend(request.weight().map_or(0, |(_, bytes)| bytes));
                    self.route_request(from, sender, request, view, out)?
                }
            }
        }
        self.backlog.spent = 0;
        Ok(())
    }
}

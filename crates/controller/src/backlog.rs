//! Shares a replica's turns among the callers whose reads and large prepares it has to deal with.
//!
//! A turn takes only a ration of them, first those of the callers that have had the fewest bytes. So a flood holds up neither the
//! small votes and heartbeats, which never come here, nor another caller for more than a turn.

use hopwire_model::{Caller, FairQueue, Moment, NodeId, Store, StoreResult};
use hopwire_protocol::{Address, LeaderRequest, Portion, Read};
use hopwire_task::{Outputs, View};

use crate::Replica;

/// A smaller prepare is judged at once.
pub const LARGE_PREPARE_BYTES: usize = 16 << 10;
const BYTES_PER_TURN: usize = 1 << 20;
/// What a chore is charged besides its bytes.
const BYTES_PER_CHORE: usize = 1 << 10;

pub enum Chore {
    /// With when it came.
    Read(Box<Read>, Moment),
    Prepare {
        relay: NodeId,
        sender: Address,
        request: LeaderRequest,
    },
}

#[derive(Default)]
pub struct Backlog {
    waiting: FairQueue<Caller, (Chore, Portion)>,
    /// In this turn.
    spent: usize,
}

impl Backlog {
    /// One that finds no room is dropped, and its gateway sends it again.
    pub fn push(&mut self, payer: Caller, chore: Chore, bytes: usize, view: &View) {
        let Some(portion) = view.pool().take(Some(&payer), bytes) else { return };
        self.waiting.push(&payer, (chore, portion));
    }

    pub fn spend(&mut self, bytes: usize) {
        self.spent += bytes;
    }

    /// Whether a read would be next if it were pushed.
    pub fn is_clear(&self) -> bool {
        self.is_empty() && self.spent < BYTES_PER_TURN
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    fn pop(&mut self) -> Option<(Caller, Chore)> {
        let payer = self.waiting.payers().next().filter(|_| self.spent < BYTES_PER_TURN)?.clone();
        let (chore, _) = self.waiting.pop(&payer)?;
        Some((payer, chore))
    }
}

impl<S: Store> Replica<S> {
    /// Uses what is left of this turn's ration.
    pub(crate) fn work_off_backlog(&mut self, view: &View, out: &mut Outputs) -> StoreResult<()> {
        while let Some((payer, chore)) = self.backlog.pop() {
            let spent_before = self.backlog.spent;
            match chore {
                // Its gateway has gone on to another replica.
                Chore::Read(_, began) if view.now >= began + 2 * view.timing.run_patience => {}
                Chore::Read(read, began) => self.serve_read(read, began, view, out)?,
                Chore::Prepare { relay, sender, request } => {
                    self.backlog.spend(request.weight().map_or(0, |(_, bytes)| bytes));
                    self.route_request(relay, sender, request, view, out)?
                }
            }
            let cost = BYTES_PER_CHORE + self.backlog.spent - spent_before;
            self.backlog.waiting.charge(&payer, cost as u64);
        }
        self.backlog.waiting.forget_idle();
        self.backlog.spent = 0;
        Ok(())
    }
}

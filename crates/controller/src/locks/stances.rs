//! What can become of a Yes before its outcome: it is sealed, doubted or withdrawn.
//!
//! The lock manager follows the whole log, so of a seal and an inquiry the first to be logged wins,
//! even if the other comes before it has committed. `recovery` says what rests on that.

use hopwire_model::{AttemptId, Time};
use hopwire_protocol::{Counter, Origin, ReplyTo};
use hopwire_task::Outputs;

use super::LockManager;
use crate::state::{Command, Stance};

impl LockManager {
    /// Invariant: only a Yes that is open gets a seal. One that has been doubted never does.
    pub fn handle_seal(
        &mut self,
        attempt: AttemptId,
        time: Time,
        asker: ReplyTo,
        out: &mut Outputs,
    ) {
        let stance = self.pending.get_mut(&attempt).map(|held| &mut held.stance);
        if let Some(stance @ Stance::Open) = stance {
            out.count(Counter::Sealed);
            *stance = Stance::Sealed(time);
            self.commands.push(Command::Seal { attempt, time, asker });
        }
    }

    /// Invariant: a sealed Yes is never withdrawn. Any other can be, since a coordinator that
    /// withdraws has asked for no seal, and never will.
    pub fn handle_withdraw(&mut self, attempt: AttemptId, asker: ReplyTo) {
        match self.pending.get(&attempt).map(|held| held.stance) {
            Some(Stance::Sealed(_)) => {}
            Some(Stance::Open | Stance::Doubting) => self.abort(attempt, Some(asker), Vec::new()),
            None => self.fence(attempt, Some(asker)),
        }
    }

    /// For an attempt that the state machine has not decided. Invariant: once this is in the log, the
    /// attempt is sealed here, or it never will be.
    pub fn handle_inquiry(&mut self, attempt: AttemptId, asker: ReplyTo, out: &mut Outputs) {
        let Some(held) = self.pending.get_mut(&attempt) else {
            return self.fence(attempt, Some(asker));
        };
        match held.stance {
            // Only its coordinator has its record, and believes in no commit that we have not reported.
            _ if matches!(held.vote.origin, Origin::Snapshot(_)) => {
                out.count(Counter::SnapshotInquired);
                self.abort(attempt, Some(asker), Vec::new());
            }
            // A sole participant knows of every Yes, and its coordinator may have answered already.
            Stance::Open if held.vote.participants.len() == 1 => {
                let time = held.vote.proposal;
                self.handle_seal(attempt, time, asker, out);
            }
            Stance::Open => {
                out.count(Counter::Doubted);
                held.stance = Stance::Doubting;
                self.commands.push(Command::Doubt { attempt, asker });
            }
            // The state machine lacks this stance so far, and reports only to those that the log names.
            Stance::Doubting => self.commands.push(Command::Doubt { attempt, asker }),
            Stance::Sealed(time) => self.commands.push(Command::Seal { attempt, time, asker }),
        }
    }
}

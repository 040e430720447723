//! One controller, as its surviving disks have it.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use hopwire_backup::{Expiry, Id};

use crate::error::unless_damaged;
use crate::group::Group;
use crate::history::{Heads, History};
use crate::item::Record;
use crate::lineage::Landmark;
use crate::state_machine::StateMachine;
use crate::{Error, Result};

pub struct Controller {
    /// The disk with the highest log, which is the one that is used.
    pub path: PathBuf,
    /// Whether its disks and the directory's give no reason to think that it has lost a commit.
    pub seems_whole: bool,
    /// After the part of the log that is known to be committed. A deposed leader's tail may be false.
    pub(crate) committed: StateMachine,
    /// After all of the log.
    pub(crate) logged: StateMachine,
    pub(crate) history: Arc<History>,
    pub(crate) heads: Heads,
}

/// A transaction that was voted on, and whose outcome no surviving disk has.
pub struct Doubt {
    /// Its identifier, if it committed, is no lower.
    pub id: Id,
    pub record: Record,
}

impl Controller {
    /// `landmark` is the directory's highest for this group. Damage is added to `found`, and done
    /// without: a bad frame of history is taken from another replica, or else the next best disk is
    /// used. `None` if no disk will do.
    pub(crate) fn read(
        mut group: Group,
        landmark: Landmark,
        directory_is_whole: bool,
        found: &mut Vec<Error>,
    ) -> Result<Option<Self>> {
        for other in group.others() {
            unless_damaged(History::check(other, &[], &mut Heads::new()), found)?;
        }
        loop {
            let read = Self::read_best(&group, landmark, directory_is_whole, found);
            let controller = unless_damaged(read, found)?;
            if controller.is_some() || !group.pass_over_best() {
                return Ok(controller);
            }
        }
    }

    fn read_best(
        group: &Group,
        landmark: Landmark,
        directory_is_whole: bool,
        found: &mut Vec<Error>,
    ) -> Result<Self> {
        let best = &group.best;
        let start = best.memory.as_deref().map(StateMachine::at_checkpoint);
        let start = start.unwrap_or_else(|| Some(StateMachine::default()));
        let mut logged = start.ok_or_else(|| best.malformed("its checkpoint"))?;
        let committed_index = group.committed(landmark);
        let (sure, unsure) =
            best.steps.split_at(best.steps.partition_point(|(it, _)| it.index <= committed_index));
        let apply = |state: &mut StateMachine, steps: &[_]| {
            let applied = steps.iter().try_for_each(|(_, step)| state.apply(step));
            applied.ok_or_else(|| best.malformed("an entry of its log"))
        };
        apply(&mut logged, sure)?;
        let committed = logged.clone();
        apply(&mut logged, unsure)?;

        let mut heads = Heads::new();
        [&committed, &logged].into_iter().for_each(|state| state.want_heads(&mut heads));
        let history = match unless_damaged(History::check(best, &[], &mut heads), found)? {
            Some(history) => history,
            None => {
                heads.values_mut().for_each(|head| *head = None);
                History::check(best, &Vec::from_iter(group.others()), &mut heads)?
            }
        };
        // A commit is on two disks. And none is applied before it is on all three, or has a landmark
        // that is on two of the directory's.
        let survivors_needed = if directory_is_whole { 1 } else { 2 };
        Ok(Self {
            path: best.path.clone(),
            seems_whole: group.survivors() >= survivors_needed
                && group.has_all_known_commits(landmark),
            committed,
            logged,
            history: Arc::new(history),
            heads,
        })
    }

    /// It has everything at or below this, even if its disks are old.
    pub fn surely_complete_through(&self) -> Id {
        self.committed.complete_alone()
    }

    /// If it was ever shown to be complete beyond this, its disks are old.
    pub fn at_most_complete_through(&self) -> Id {
        self.logged.complete_alone().max(self.surely_complete_through())
    }

    pub fn expiry(&self) -> Expiry {
        self.committed.expiry
    }

    /// Each retention that its checkpoint or log shows, and the time in nanoseconds before which receipts
    /// may have expired under it.
    pub fn retentions(&self) -> impl Iterator<Item = (Duration, u64)> {
        let StateMachine { expiry, later_expiries, .. } = &self.logged;
        let later = later_expiries.iter().map(|(&retention, before)| (retention, before.0));
        later.chain([(expiry.expired_under, expiry.expired_before)])
    }
}

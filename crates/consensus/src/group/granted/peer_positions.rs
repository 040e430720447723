//! Holding a controller's log against the commits that other nodes have seen of it.
//!
//! A full group commits beyond its landmark. If all its replicas then restart on disks that have
//! forgotten those commits, neither they nor the directory can tell. So such a group claims no term until
//! its owner has asked the other nodes, and elects no log that ends below what they say. If word comes
//! only after it has gone on without a commit, it stops.

use hopwire_model::{LogPosition, Moment, ReplicaId};

use crate::GroupReply;
use crate::group::Group;
use crate::group::scheme::Rules;

#[derive(Default)]
pub(in crate::group) struct Witnessed {
    pub highest: LogPosition,
    /// The last of each term, until this replica has applied it.
    unreached: Vec<LogPosition>,
    /// One that the group has gone on without.
    pub lost: Option<LogPosition>,
    are_more_due: bool,
}

impl Group {
    /// For an owner that will ask the other nodes whenever it [awaits them](Self::awaits_witnesses).
    pub fn expect_witnesses(&mut self) {
        self.granted_mut().witnessed.are_more_due = true;
    }

    /// Whether it claims no term until [`Self::note_witnesses_heard`].
    pub fn awaits_witnesses(&self) -> bool {
        let Rules::Granted(granted) = &self.rules else { return false };
        let is_unsure = !granted.has_caught_up && granted.witnessed.are_more_due;
        let Some(GroupReply { record, hosts }) = granted.reply.as_ref().filter(|_| is_unsure)
        else {
            return false;
        };
        let members = &record.landmark.members;
        let has_restarted =
            |&it: &ReplicaId| self.incarnation_of(it).is_some_and(|now| !members.names(it, now));
        members.is_full() && members.replicas.without(&hosts.revoked).iter().all(has_restarted)
    }

    pub fn note_witnesses_heard(&mut self, now: Moment) {
        self.granted_mut().witnessed.are_more_due = false;
        self.note_input(now);
    }

    /// Some replica of this controller has applied the entry at `position`.
    pub fn hear_witness(&mut self, position: LogPosition, now: Moment) {
        let Witnessed { highest, unreached, .. } = &mut self.granted_mut().witnessed;
        *highest = position.max(*highest);
        match unreached.iter_mut().find(|it| it.term == position.term) {
            Some(known) => *known = position.max(*known),
            None => unreached.extend((position.index > 0).then_some(position)),
        }
        self.note_input(now);
    }

    /// A commit that another node has seen, and that the group has gone on without.
    pub fn witnessed_loss(&self) -> Option<LogPosition> {
        let Rules::Granted(granted) = &self.rules else { return None };
        granted.witnessed.lost
    }

    pub(in crate::group) fn check_witnessed(&mut self) {
        let mut unreached = std::mem::take(&mut self.granted_mut().witnessed.unreached);
        if let Some(&lost) = unreached.iter().find(|&&it| self.holds(it) == Some(false)) {
            self.granted_mut().witnessed.lost = Some(lost);
            self.step_down();
            self.end_candidacy();
            self.restart_election();
        }
        unreached.retain(|&it| it > self.applied && self.holds(it).is_none());
        self.granted_mut().witnessed.unreached = unreached;
    }
}

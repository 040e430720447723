//! What is committed in a controller's log, and the landmarks that its leader asks for.
//!
//! The invariant: **an entry commits only if no later claim can be granted without it.**
//!
//! - An entry under a logged landmark is committed, since a claimant must reach the landmark.
//! - So is one that all the incarnations named by its full members entry have synced in its own
//!   term, once a landmark of that term covers the members entry. Until the next landmark a claimant
//!   is one of them, or has the votes of all, and an incarnation that has claimed or voted
//!   acknowledges no earlier term. Nobody else may count: a replica could win a term, lose its
//!   disk, and then acknowledge the old leader.

use hopwire_model::{LogPosition, Moment, ReplicaId};

use super::listings::Listing;
use super::{COPIES_WHEN_SHORT, Granted};
use crate::group::Group;
use crate::group::scheme::Rules;
use crate::{GroupRequest, Landmark};

/// Longer than the directory takes to replace its own leader.
const TIMEOUTS_WITHOUT_LANDMARK: u32 = 6;

/// The last that this replica has asked for.
#[derive(Default)]
pub(super) struct Landmarks {
    asked: LogPosition,
    ask_again_at: Moment,
    /// Since when commits have waited for the directory, with no new landmark logged.
    awaited_since: Option<Moment>,
}

impl Landmarks {
    pub fn note_progress(&mut self) {
        self.awaited_since = None;
    }
}

impl Granted {
    pub fn can_tell_commits(&self, peer: ReplicaId, told: u64) -> bool {
        let Listing { position, members } = self.listings.latest();
        members.is_full() && members.replicas.contains(&peer) && told >= position.index
    }

    /// The index of the logged landmark, or 0 unless that is of `term`.
    pub(super) fn landmark_in(&self, term: u64) -> u64 {
        let landmark = self.reply.as_ref().map(|it| it.record.landmark.position);
        landmark.filter(|it| it.term == term).map_or(0, |it| it.index)
    }
}

impl Group {
    /// A replica learns of a commit only from the leader of its own term, or from a landmark of that
    /// entry's term. So a committed members entry of its own term is under a landmark of that term.
    /// A later term's would not do: that leader may lack entries that all three go on to sync.
    pub(in crate::group) fn commit_by_members(&mut self) {
        let (term, listings) = (self.raft.term, &self.granted().listings);
        let Some((listing, end)) = listings.spans().last() else { return };
        if listing.members.is_full() && listing.position.term == term {
            let index = self.synced_under(listing).min(end);
            if index > self.raft.raft_log.committed {
                self.assert_members_may_commit(index, &listing.members);
                self.learn_commit(LogPosition { term, index });
            }
        }
    }

    /// A landmark that commits something is asked for at once. The others only bound what is lost
    /// if three disks fail together, and go at a steady pace.
    ///
    /// A follower of a short group knows half a round trip before its leader that two have synced an
    /// entry. So it asks too, but only once.
    pub(in crate::group) fn advance_landmark(&mut self) {
        let Some((index, listing)) = self.next_landmark() else { return };
        let position = LogPosition { term: self.raft.term, index };
        let (landmarks, is_awaited) =
            (&self.granted().landmarks, index > self.raft.raft_log.committed);
        let is_due = self.leadership.is_some() && self.now >= landmarks.ask_again_at;
        if is_due || (is_awaited && position > landmarks.asked) {
            self.assert_may_mark(position, &listing.members);
            let landmark = Landmark { position, members: listing.members.clone() };
            let ask_again_at = self.now + self.settings.tuning.landmark_every;
            let awaited_since = landmarks.awaited_since.or(is_awaited.then_some(self.now));
            let granted = self.granted_mut();
            granted.request = Some(GroupRequest::Landmark { landmark, is_awaited });
            granted.landmarks = Landmarks { asked: position, ask_again_at, awaited_since };
        }
    }

    /// Whether a leader has waited so long for a landmark that it should resign. Its owner would
    /// pile up entries meanwhile, and a peer may have a way to the directory.
    pub(in crate::group) fn has_lost_the_directory(&self) -> bool {
        let Rules::Granted(granted) = &self.rules else { return false };
        let patience = self.settings.tuning.election_timeout * TIMEOUTS_WITHOUT_LANDMARK;
        granted.landmarks.awaited_since.is_some_and(|since| self.now.since(since) >= patience)
    }

    pub(in crate::group) fn landmark_wakeup(&self) -> Moment {
        let awaited = self.leadership.as_ref().and_then(|_| self.next_landmark());
        awaited.map_or(Moment::MAX, |_| self.granted().landmarks.ask_again_at)
    }

    /// On a leader: how far two of the latest members have synced.
    pub(in crate::group) fn pace(&self) -> u64 {
        self.synced_by_two(self.granted().listings.latest())
    }

    /// The last entry that enough members have synced, if that is beyond the logged landmark.
    fn next_landmark(&self) -> Option<(u64, &Listing)> {
        let (term, granted) = (self.raft.term, self.granted());
        let own = granted.listings.spans().take_while(|(it, _)| it.position.term == term);
        // What the others have synced may go beyond this log, and any members entry that is there.
        let own_end = self.raft.raft_log.persisted;
        own.map(|(listing, end)| (self.synced_under(listing).min(end).min(own_end), listing))
            .find(|(index, listing)| *index >= listing.position.index)
            .filter(|(index, _)| *index > granted.landmark_in(term))
    }

    /// How far enough of these members are known to have synced the log of this term's leader.
    fn synced_under(&self, listing: &Listing) -> u64 {
        let members = &listing.members;
        if !members.is_full() {
            return self.synced_by_two(listing);
        }
        let synced = members.replicas.iter().zip(&members.named).map(|(&member, &named)| {
            let is_running = self.incarnation_of(member) == Some(named);
            if is_running { self.synced_by(member) } else { 0 }
        });
        synced.min().unwrap_or(0)
    }

    fn synced_by_two(&self, listing: &Listing) -> u64 {
        let synced = || listing.members.replicas.iter().map(|&it| self.synced_by(it));
        let is_on_enough =
            |index: &u64| synced().filter(|it| it >= index).count() >= COPIES_WHEN_SHORT;
        synced().filter(is_on_enough).max().unwrap_or(0)
    }
}

//! A controller's scheme: the directory grants its terms and logs its members.
//!
//! A replica asks nobody at its start, and no majority elects it. `record` has the directory's side
//! and the invariant that joins the two. Here `claiming` wins a term, `committing` says what is
//! committed and asks for landmarks, and `listing` chooses the members.
//!
//! Any two disks may come back old or empty at once. Nothing that was committed is then lost in
//! silence: the group goes on from a replica that has it, or stops until one returns.

mod claiming;
mod committing;
mod listing;
mod listings;
mod peer_positions;

use hopwire_model::{LogPosition, Moment, ReplicaId};

use self::claiming::Campaign;
pub(crate) use self::claiming::Canvass;
use self::committing::Landmarks;
use self::listing::Watch;
use self::listings::Listings;
use self::peer_positions::Witnessed;
use super::scheme::Rules;
use super::{Group, Peers};
use crate::change::Change;
use crate::summary::Summary;
use crate::{Aim, GroupReply, GroupRequest};

/// How many members must have synced an entry under a short members entry.
const COPIES_WHEN_SHORT: usize = 2;

pub(super) struct Granted {
    pub listings: Listings,
    /// The latest state of the directory that any reply has shown.
    reply: Option<GroupReply>,
    /// When a reply first showed that term.
    term_seen_at: Moment,
    request: Option<GroupRequest>,
    pub campaign: Option<Campaign>,
    /// When a peer whose turn comes before this replica's was last seen to stand.
    rival_stood_at: Option<Moment>,
    /// The last term that this incarnation has led. It leads none twice.
    led_in: u64,

    /// An entry that was made since this incarnation began, by the latest leader to say so.
    new_entry: Option<LogPosition>,
    /// It has applied such an entry, and so all that was committed before it began.
    pub has_caught_up: bool,

    pub witnessed: Witnessed,
    landmarks: Landmarks,
    /// It means something only while this replica leads.
    watch: Watch,
}

impl Granted {
    pub fn new(summary: &Summary) -> Self {
        Self {
            listings: Listings::after(summary),
            reply: None,
            term_seen_at: Moment::default(),
            request: None,
            campaign: None,
            rival_stood_at: None,
            led_in: 0,
            new_entry: None,
            has_caught_up: false,
            witnessed: Witnessed::default(),
            landmarks: Landmarks::default(),
            watch: Watch::default(),
        }
    }

    pub fn note_installed(&mut self, summary: &Summary) {
        self.listings = Listings::after(summary);
    }

    pub fn note_new_entry(&mut self, position: LogPosition) {
        self.new_entry = Some(position);
    }

    /// Only an entry of the very same term counts. A later term may be older than this incarnation,
    /// if the leader that named the entry had already been deposed.
    pub fn note_applied(&mut self, applied: LogPosition) {
        self.has_caught_up |=
            self.new_entry.is_some_and(|new| applied.term == new.term && applied >= new);
    }

    /// The wanted replicas count too, so that a lone survivor leads on while it feeds newcomers.
    pub fn is_quorum(&self, aim: &Aim, is_in: impl Fn(ReplicaId) -> bool) -> bool {
        let members = &self.listings.latest().members;
        let are_enough =
            |set: &[ReplicaId]| set.iter().filter(|&&it| is_in(it)).count() >= COPIES_WHEN_SHORT;
        are_enough(&members.replicas) || (aim.epoch > members.epoch && are_enough(&aim.wanted))
    }

    /// All that its log or the directory lists, and the epoch of those that are committed.
    pub fn replicas(&self) -> (u32, Peers) {
        let committed = &self.listings.committed().members;
        let marked = self.reply.as_ref().map(|it| &it.record.landmark.members);
        let marked = marked.filter(|it| it.epoch > committed.epoch);
        let sets = [committed, &self.listings.latest().members].into_iter().chain(marked);
        (committed.epoch, sets.flat_map(|it| it.replicas).collect())
    }

    pub fn forget(&mut self, peer: ReplicaId) {
        self.campaign.iter_mut().for_each(|it| it.forget(peer));
    }

    /// An entry beyond the landmark commits only if every member of the landmark has synced it.
    pub fn witnesses(&self, me: ReplicaId) -> Option<(Peers, LogPosition)> {
        let GroupReply { record, hosts } = self.reply.as_ref()?;
        let members = record.landmark.members.replicas.without(&hosts.revoked).without(&[me]);
        Some((members.into_iter().collect(), record.landmark.position))
    }
}

impl Group {
    /// What a controller's replica has for the directory, after [`Self::advance`].
    pub fn poll_request(&mut self) -> Option<GroupRequest> {
        let Rules::Granted(granted) = &mut self.rules else { return None };
        granted.request.take()
    }

    /// The directory's answer to a request of any replica of this group.
    pub fn handle_reply(&mut self, reply: GroupReply, now: Moment) {
        let Rules::Granted(granted) = &mut self.rules else { return };
        let now = self.now.max(now);
        let place = |it: &GroupReply| (it.record.term, it.record.landmark.position);
        let known = granted.reply.as_ref();
        if known.is_some_and(|known| place(known) > place(&reply)) {
            return;
        }
        let (term, landmark) = place(&reply);
        // A leader wrote every entry of its term, so no true landmark of that term is past its log.
        let is_own = self.leadership.is_some() && landmark.term == self.raft.term;
        if is_own && landmark.index > self.raft.raft_log.last_index() {
            return;
        }
        let has_moved =
            known.is_none_or(|it| it.record.landmark.members != reply.record.landmark.members);
        if known.is_none_or(|known| known.record.landmark.position < landmark) {
            granted.landmarks.note_progress();
        }
        if known.is_none_or(|known| known.record.term < term) {
            granted.term_seen_at = now;
        }
        granted.reply = Some(reply);
        granted.campaign.iter_mut().for_each(|it| it.note_reply(now));
        self.note_input(now);
        if term > self.raft.term && self.leadership.is_some() {
            self.step_down();
        }
        if has_moved {
            self.reconfigure();
        }
        if self.takes_part() {
            self.learn_commit(landmark);
            self.review_commit();
        }
    }

    /// Whether a controller commits without waiting for the directory, as far as this replica knows.
    pub fn is_full(&self) -> bool {
        matches!(&self.rules, Rules::Granted(it) if it.listings.committed().members.is_full())
    }

    pub(super) fn has_short_landmark(&self) -> bool {
        let Rules::Granted(granted) = &self.rules else { return false };
        granted.reply.as_ref().is_some_and(|it| !it.record.landmark.members.is_full())
    }

    pub(super) fn inquire(&mut self) {
        self.granted_mut().request = Some(GroupRequest::Inquiry);
    }

    pub(super) fn follow_listings(&mut self, changes: &[Change]) {
        let (log, Rules::Granted(granted)) = (&self.raft.raft_log, &mut self.rules) else { return };
        let is_held = |at: LogPosition| log.match_term(at.index, at.term);
        if granted.listings.follow(changes, is_held, log.committed) {
            self.needs_advance = true;
            self.reconfigure();
        }
    }

    fn granted(&self) -> &Granted {
        let Rules::Granted(granted) = &self.rules else { unreachable!("not the directory's duty") };
        granted
    }

    fn granted_mut(&mut self) -> &mut Granted {
        let Rules::Granted(granted) = &mut self.rules else {
            unreachable!("not the directory's duty")
        };
        granted
    }
}

//! Which members a controller's leader lists, and whether in full. None of this bears on safety:
//! any members entry may follow any other.
//!
//! A full group commits without the directory, but waits for its slowest member. So a leader goes
//! short when a member is late, silent or restarted, and goes full again once all have kept up for
//! a while. A move is one members entry, made when the newcomers have caught up.

use std::time::Duration;

use hopwire_model::{Moment, ReplicaId, ReplicaSet};
use raft::ProgressState;
use smallvec::SmallVec;

use super::COPIES_WHEN_SHORT;
use crate::Members;
use crate::change::Roster;
use crate::group::Group;

/// Going short for a late member this soon after going full is a relapse.
const RELAPSE_WITHIN: Duration = Duration::from_secs(10);
/// Each relapse doubles the wait before the group goes full again, up to this many times.
const RELAPSES_MAX: u32 = 2;
/// On long links a member may be up to this many times later than is usually allowed.
const STRETCH_MAX: u32 = 4;

/// How a leader's members keep up.
#[derive(Default)]
pub(super) struct Watch {
    lags: SmallVec<[Lag; 2]>,
    /// While the group is short: since when all have kept up.
    steady_since: Moment,
    /// Where the log ends, and since when.
    end: (u64, Moment),
    went_full_at: Option<Moment>,
    relapses: u32,
    /// An entry that two have yet to sync, and when it was appended.
    timed: Option<(u64, Moment)>,
    /// How long that took for the last such entry.
    round_trip: Duration,
}

/// A member lacks the entry at `goal`, which two others have had `since` then.
#[derive(Clone, Copy)]
struct Lag {
    member: ReplicaId,
    goal: u64,
    since: Moment,
}

impl Group {
    /// Appends the members entry that opens a term.
    pub(super) fn open_term(&mut self, members: Members) {
        self.granted_mut().watch = Watch { steady_since: self.now, ..Watch::default() };
        self.append_roster(Roster::Members(members));
    }

    pub(in crate::group) fn advance_listing(&mut self) {
        self.watch_members();
        if self.is_handing_over() {
            return;
        }
        if let Some(next) = self.next_members() {
            self.note_change_to(&next);
            self.append_roster(Roster::Members(next));
        }
        // A replica that has started serves only once it has applied an entry made since.
        let last = self.last().index;
        let is_owed = |&peer: &ReplicaId| {
            self.fences.admitted(peer).is_some()
                && self.follower(peer).is_some_and(|it| it.new_entry > last)
        };
        if self.peers.iter().any(is_owed) {
            self.append_command(Default::default());
        }
    }

    /// When a member of a full group will be late.
    pub(in crate::group) fn listing_wakeup(&self) -> Moment {
        let granted = self.granted();
        let is_watching = self.leadership.is_some() && granted.listings.latest().members.is_full();
        let lags = granted.watch.lags.iter().filter(|_| is_watching);
        let deadlines = lags.map(|lag| lag.since + self.tolerance()).filter(|&at| at > self.now);
        deadlines.fold(Moment::MAX, Moment::min)
    }

    /// A short group rests only while a member is in doubt. So does one with an order to carry out: its
    /// leader must have heard the others lately for that, and asleep it hears nobody.
    pub(in crate::group) fn are_members_at_rest(&self) -> bool {
        let (aim, members) = (&self.settings.aim, &self.granted().listings.latest().members);
        let has_a_doubt = |set: &ReplicaSet| set.iter().any(|&it| self.is_doubted(it));
        (members.is_full() || has_a_doubt(&members.replicas))
            && (aim.epoch <= members.epoch || has_a_doubt(&aim.wanted))
            && !self.is_leaving()
            && self.next_members().is_none()
    }

    /// These replicas with their admitted incarnations.
    pub(super) fn in_full(&self, epoch: u32, replicas: ReplicaSet) -> Option<Members> {
        let named = replicas.iter().map(|&it| self.incarnation_of(it)).collect::<Option<_>>()?;
        Some(Members { epoch, replicas, named })
    }

    fn watch_members(&mut self) {
        let (pace, now, granted) = (self.pace(), self.now, self.granted());
        let members = &granted.listings.latest().members;
        let lag_of = |&member: &ReplicaId| {
            let matched = self.matched(member);
            let known = granted.watch.lags.iter().find(|it| it.member == member);
            let new = (matched < pace).then_some(Lag { member, goal: pace, since: now });
            known.copied().filter(|it| matched < it.goal).or(new)
        };
        let lags = members.replicas.iter().filter_map(lag_of).collect();
        let (last, watch) = (self.last().index, &mut self.granted_mut().watch);
        watch.lags = lags;
        if watch.end.0 != last {
            watch.end = (last, now);
            watch.timed.get_or_insert(watch.end);
        }
        if let Some((_, since)) = watch.timed.take_if(|(index, _)| *index <= pace) {
            watch.round_trip = now.since(since);
        }

        let (aim, members) = (&self.settings.aim, &self.granted().listings.latest().members);
        // The replicas that a move has left can be dropped only under a full landmark.
        let is_drop_due = aim.epoch == members.epoch && aim.hosted != members.replicas;
        let keeps_up =
            |&it: &ReplicaId| self.may_be_named(it) && (is_drop_due || !self.is_late(it));
        if !members.is_full() && !members.replicas.iter().all(keeps_up) {
            self.granted_mut().watch.steady_since = now;
        }
    }

    /// An idle group is excused its relapses, since it could not sleep meanwhile.
    fn has_been_steady(&self) -> bool {
        let (wait, watch) = (self.settings.tuning.full_after, &self.granted().watch);
        let relapses = if self.now.since(watch.end.1) >= wait { 0 } else { watch.relapses };
        self.now.since(watch.steady_since) >= wait * (1 << relapses)
    }

    fn note_change_to(&mut self, next: &Members) {
        let (now, members) = (self.now, &self.granted().listings.latest().members);
        let (was_full, is_move) = (members.is_full(), members.replicas != next.replicas);
        let is_slow = |&it: &ReplicaId| self.is_named_and_well(it, members) && self.is_late(it);
        let has_slow_member = members.replicas.iter().any(is_slow);
        self.counters.moves_begun += u64::from(is_move);
        if next.is_full() && !was_full {
            self.counters.promotions_begun += 1;
            self.granted_mut().watch.went_full_at = Some(now);
        } else if was_full && !next.is_full() {
            self.counters.demotions_begun += 1;
            let watch = &mut self.granted_mut().watch;
            let is_soon = watch.went_full_at.is_some_and(|at| now.since(at) < RELAPSE_WITHIN);
            let is_relapse = has_slow_member && is_soon;
            watch.relapses = if is_relapse { RELAPSES_MAX.min(watch.relapses + 1) } else { 0 };
            watch.steady_since = now;
        }
    }

    fn next_members(&self) -> Option<Members> {
        let (aim, granted) = (&self.settings.aim, self.granted());
        let members = &granted.listings.latest().members;
        let is_move = aim.epoch > members.epoch && self.may_move(&members.replicas, &aim.wanted);
        let (epoch, replicas) =
            if is_move { (aim.epoch, aim.wanted) } else { (members.epoch, members.replicas) };
        // A leader that a full landmark omitted would be dropped before it could hand over.
        let is_full = replicas.contains(&self.settings.me)
            && (members.is_full() || self.has_been_steady())
            && replicas.iter().all(|&it| {
                match members.is_full() && members.replicas.contains(&it) {
                    // Without the directory a short group could commit nothing at all.
                    true => {
                        self.is_named_and_well(it, members)
                            && (self.is_hindered || !self.is_late(it))
                    }
                    false => self.may_be_named(it),
                }
            });
        if !is_move && is_full == members.is_full() {
            return None;
        }
        if is_full { self.in_full(epoch, replicas) } else { Some(Members::short(epoch, replicas)) }
    }

    /// A group that can commit waits for all its newcomers. One that cannot takes the first.
    fn may_move(&self, members: &ReplicaSet, wanted: &ReplicaSet) -> bool {
        let are_enough = |set: &ReplicaSet| {
            set.iter().filter(|&&it| self.keeps_up(it)).count() >= COPIES_WHEN_SHORT
        };
        are_enough(wanted)
            && (wanted.without(members).iter().all(|&it| self.keeps_up(it)) || !are_enough(members))
    }

    fn keeps_up(&self, replica: ReplicaId) -> bool {
        replica == self.settings.me
            || (self.has_heard_lately(replica)
                && !self.is_doubted(replica)
                && (self.progress(replica).state == ProgressState::Replicate
                    || self.matched(replica) == self.last().index)
                && self.condition_of(replica).is_some_and(|it| it.keeps_up))
    }

    /// A named replica's disk must say that its log is complete, or after a power cut no vote might
    /// be intact.
    fn may_be_named(&self, replica: ReplicaId) -> bool {
        if replica == self.settings.me {
            return self.intact_to().is_some();
        }
        self.keeps_up(replica)
            && !self.is_spared(replica)
            && self.condition_of(replica).is_some_and(|it| it.is_intact)
    }

    fn is_named_and_well(&self, member: ReplicaId, members: &Members) -> bool {
        let is_silent = self.follower(member).is_some_and(|it| !self.is_recent(it.alive_at));
        self.incarnation_of(member).is_some_and(|it| members.names(member, it))
            && !is_silent
            && !self.is_spared(member)
            && !self.is_doubted(member)
    }

    fn is_late(&self, member: ReplicaId) -> bool {
        let mut lags = self.granted().watch.lags.iter();
        lags.any(|it| it.member == member && self.now.since(it.since) >= self.tolerance())
    }

    /// A landmark takes a round trip and a half, so going short for less would only slow commits.
    /// A full members entry gets longer for its landmark, so that a distant member stops no move.
    fn tolerance(&self) -> Duration {
        let (tuning, granted) = (&self.settings.tuning, self.granted());
        let latest = granted.listings.latest();
        let is_new = granted.landmark_in(self.raft.term) < latest.position.index;
        let usual = (granted.watch.round_trip * 3 / 2)
            .clamp(tuning.late_after, tuning.late_after * STRETCH_MAX);
        if latest.members.is_full() && is_new { tuning.election_timeout } else { usual }
    }
}

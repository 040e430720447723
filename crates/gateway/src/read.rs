//! Reads from outside a transaction: pick a cut, and ask a replica of the owner.
//!
//! A scan names a range of keys, and not a controller. If splits have divided that range, its owners
//! are asked one after the other, so that whoever scans need know nothing of them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use hopwire_model::{
    Caller, ControllerId, HistoryId, Key, KeyRange, Moment, NodeId, REPLICAS, Shares, Time,
};
use hopwire_protocol::{
    Answer, Failure, Found, LeaderRequest, Message, Query, Read, Reader, SCAN_PAGE_BYTES, ToNode,
    ToReplica,
};
use hopwire_task::timing::{CLOSE_TIMESTAMP_EVERY, FUTURE_SLACK, TICK};
use hopwire_task::{Outputs, View};

use crate::Requester;
use crate::arrival::{Arrival, likely_date};
use crate::blame::Blame;
use crate::commit_wait::Final;
use crate::memory::Memory;
use crate::witnesses::Witnesses;

/// A leader names a silent participant only once it has asked it twice, which takes about this long.
const LITTLE_TIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Reads {
    open: BTreeMap<u64, OpenRead>,
    /// Those that only want a fresh cut count together.
    places: Shares<Option<Caller>>,
    /// The closed timestamp that each controller was last asked for.
    floors: BTreeMap<ControllerId, Time>,
    finals: Vec<Final>,
}

/// Where a read is to be made.
pub enum Cut {
    /// Once it has a date: at this cut, or else at that date.
    AfterDate(Option<HistoryId>),
    Undated(HistoryId),
}

struct OpenRead {
    requester: Requester,
    /// `None` if the client only wants a fresh cut.
    query: Option<(Query, Reader)>,
    /// Of a scan: the page so far. `query` is then for the rest of its range.
    found: Option<Found>,
    at: Option<HistoryId>,
    /// Until it has a date.
    arrival: Option<Arrival>,
    is_undated: bool,
    asked: Option<NodeId>,
    /// The next to be asked is another controller, so its nearest replica goes first.
    starts_afresh: bool,
    suspects: Suspects,
    /// How often a replica could not read the archive for it.
    archive_failures: u8,
    ask_at: Moment,
    deadline: Moment,
}

/// Whom to name if time runs out.
#[derive(Default)]
struct Suspects {
    held_up_by: Option<ControllerId>,
    /// Participants of attempts that the read has waited for, whose nodes have been hailed.
    hailed: BTreeSet<ControllerId>,
    answered: BTreeSet<NodeId>,
    damaged: BTreeSet<NodeId>,
}

impl Suspects {
    fn failure(&self, owner: ControllerId, blame: &Blame, view: &View) -> Failure {
        let nodes = |controller: ControllerId| view.placement().replicas(controller).nodes();
        if nodes(owner).all(|node| self.damaged.contains(&node)) {
            return Failure::Damaged(owner);
        }
        let silent =
            |&it: &ControllerId| nodes(it).filter(|it| !self.answered.contains(it)).count();
        let lost = self.hailed.iter().copied().filter(|it| 2 * silent(it) >= nodes(*it).count());
        blame.of(self.held_up_by.or_else(|| lost.max_by_key(silent)).unwrap_or(owner), view)
    }
}

impl Reads {
    pub fn begin(
        &mut self,
        requester: Requester,
        (query, cut): (Option<(Query, Reader)>, Cut),
        timeout: Duration,
        memory: &mut Memory,
        view: &View,
        out: &mut Outputs,
    ) {
        let (at, is_undated) = match cut {
            Cut::AfterDate(at) => (at, false),
            Cut::Undated(at) => (Some(at), true),
        };
        let caller = caller_of(&query);
        if !self.places.has_place_for(&caller, view.limits.reads) {
            let owner = query.map(|(query, _)| query.owner(view.placement()));
            return requester.fail(Failure::Overloaded(owner), view.now, out);
        }
        if let (Some((query, _)), None) = (&query, at) {
            self.ask_for_floor(query.owner(view.placement()), memory, view, out);
        }
        let serial = view.serial();
        let read = OpenRead {
            requester,
            query,
            found: None,
            at,
            arrival: (!is_undated).then(|| Arrival::new(serial, view)),
            is_undated,
            asked: None,
            starts_afresh: false,
            suspects: Suspects::default(),
            archive_failures: 0,
            ask_at: view.now,
            deadline: view.now + timeout,
        };
        self.places.add(&caller, 1);
        self.open.insert(serial, read);
        self.wake(serial..serial + 1, memory, view, out);
    }

    /// Has the owner close the time that a read is likely to be dated at, while the witnesses are asked.
    /// If that falls short, the replica that gets the read asks for more.
    fn ask_for_floor(
        &mut self,
        owner: ControllerId,
        memory: &Memory,
        view: &View,
        out: &mut Outputs,
    ) {
        let Some(date) = likely_date(&memory.witnesses, view) else { return };
        let (needed, asked) = (date + view.crossing() / 10, self.floors.entry(owner).or_default());
        if !(needed..=needed + CLOSE_TIMESTAMP_EVERY).contains(asked) {
            *asked = needed + CLOSE_TIMESTAMP_EVERY;
            out.tell_leader(
                owner,
                memory.address(view),
                LeaderRequest::CloseTimestamp(*asked),
                view,
            );
        }
    }

    pub fn handle_found(&mut self, serial: u64, found: Found, now: Moment) {
        // Until it has asked, this can only be meant for an earlier process.
        if let Some(read @ &mut OpenRead { at: Some(at), asked: Some(_), .. }) =
            self.open.get_mut(&serial)
            && let Some(found) = read.take(found, now)
        {
            self.finish(serial, Answer::Found { at, found });
        }
    }

    /// This node will soon hear of the split, if it has not by now.
    pub fn handle_misrouted(&mut self, serial: u64, now: Moment) {
        if let Some(read) = self.open.get_mut(&serial) {
            (read.starts_afresh, read.ask_at) = (true, now + 2 * TICK);
        }
    }

    pub fn handle_held_up(&mut self, serial: u64, by: ControllerId) {
        if let Some(read) = self.open.get_mut(&serial) {
            read.suspects.held_up_by = Some(by);
        }
    }

    pub fn handle_waits_for(
        &mut self,
        serial: u64,
        others: &[ControllerId],
        gateway: u8,
        view: &View,
        out: &mut Outputs,
    ) {
        let Some(read) = self.open.get_mut(&serial) else { return };
        for &other in others {
            if view.placement().has_controller(other) && read.suspects.hailed.insert(other) {
                for node in view.placement().replicas(other).nodes() {
                    out.send(node, Message::Node(ToNode::Hail { gateway, read: serial }));
                }
            }
        }
    }

    pub fn handle_hailed(&mut self, serial: u64, node: NodeId) {
        if let Some(read) = self.open.get_mut(&serial) {
            read.suspects.answered.insert(node);
        }
    }

    pub fn handle_damage(&mut self, serial: u64, node: NodeId) {
        if let Some(read) = self.open.get_mut(&serial) {
            read.suspects.damaged.insert(node);
        }
    }

    /// The next replica may still have the file, or reach the archive.
    pub fn handle_archive_failed(&mut self, serial: u64, now: Moment) {
        if let Some(read) = self.open.get_mut(&serial) {
            (read.archive_failures, read.ask_at) = (read.archive_failures.saturating_add(1), now);
        }
    }

    /// Goes on with those of them that are waiting for a date.
    pub fn wake(
        &mut self,
        serials: Range<u64>,
        memory: &mut Memory,
        view: &View,
        out: &mut Outputs,
    ) {
        self.pursue(serials, |read| read.arrival.is_some(), memory, view, out);
    }

    pub fn tick(&mut self, memory: &mut Memory, view: &View, out: &mut Outputs) {
        self.pursue(0..u64::MAX, |read| view.now >= read.ask_at, memory, view, out);
    }

    fn pursue(
        &mut self,
        serials: Range<u64>,
        is_due: impl Fn(&OpenRead) -> bool,
        memory: &mut Memory,
        view: &View,
        out: &mut Outputs,
    ) {
        let due = self.open.range_mut(serials).filter(|(_, read)| is_due(read));
        let answered = due
            .filter_map(|(&serial, read)| Some((serial, read.pursue(serial, memory, view, out)?)));
        for (serial, answer) in Vec::from_iter(answered) {
            self.finish(serial, answer);
        }
    }

    fn finish(&mut self, serial: u64, answer: Answer) {
        let OpenRead { requester, query, at, is_undated, deadline, .. } =
            self.open.remove(&serial).expect("it is open");
        self.places.remove(&caller_of(&query), 1);
        let after = at.filter(|_| !is_undated && !matches!(answer, Answer::Failed(_)));
        self.finals.push(Final { requester, answer, after, deadline });
    }

    pub fn take_final(&mut self) -> impl Iterator<Item = Final> {
        self.finals.drain(..)
    }

    pub fn count(&self) -> usize {
        self.open.len()
    }
}

impl OpenRead {
    /// Asks the next replica, or returns the answer.
    fn pursue(
        &mut self,
        serial: u64,
        memory: &mut Memory,
        view: &View,
        out: &mut Outputs,
    ) -> Option<Answer> {
        let is_overdue = view.now >= self.deadline;
        let at = match self.date(&mut memory.witnesses, view) {
            Ok(at) => at,
            Err(Failure::NoClock) if !is_overdue => return None,
            Err(failure) => return Some(Answer::Failed(failure)),
        };
        let Some((query, reader)) = &self.query else { return Some(Answer::Now(at)) };
        let owner = query.owner(view.placement());
        if self.archive_failures >= REPLICAS || (is_overdue && self.archive_failures > 0) {
            return Some(Answer::Failed(Failure::ArchiveUnavailable(owner)));
        }
        if is_overdue {
            return Some(Answer::Failed(self.suspects.failure(owner, &memory.blame, view)));
        }
        let next = match self.asked.filter(|_| !std::mem::take(&mut self.starts_afresh)) {
            None => view.nearest_alive(owner),
            Some(asked) => view.alive_after(owner, asked),
        }?;
        let mut query = query.clone();
        if let Query::Scan(keys, _) = &mut query {
            keys.last = keys.last.min(view.placement().range(owner).last);
        }
        let read = Read {
            node: view.me,
            gateway: memory.index,
            serial,
            query,
            at,
            reader: reader.clone(),
            has_little_time: self.deadline < view.now + LITTLE_TIME,
        };
        out.send(next, Message::Replica(owner.into(), ToReplica::Read(Box::new(read))));
        (self.asked, self.ask_at) = (Some(next), view.now + 2 * view.timing.resend_after);
        None
    }

    /// Returns the answer, once it is whole.
    fn take(&mut self, found: Found, now: Moment) -> Option<Found> {
        let (wanted, keys) = match (self.query.as_mut().map(|(query, _)| query), &found) {
            (
                Some(Query::Scan(wanted, _)),
                Found::Stretch { keys, .. } | Found::Kind { keys, .. },
            ) => (wanted, *keys),
            _ => return Some(found),
        };
        // Otherwise it answers a question that has been answered already.
        if keys.first != wanted.first || !wanted.includes(keys) {
            return None;
        }
        let found = match &self.found {
            Some(earlier) => join(earlier, found)?,
            None => found,
        };
        if keys.last == wanted.last {
            return Some(found);
        }
        wanted.first = Key(keys.last.0 + 1);
        (self.found, self.starts_afresh, self.ask_at) = (Some(found), true, now);
        None
    }

    /// Gives it its cut, once it has a date.
    fn date(&mut self, witnesses: &mut Witnesses, view: &View) -> Result<HistoryId, Failure> {
        if let Some(arrival) = &mut self.arrival {
            let date = arrival.date(witnesses, view).ok_or(Failure::NoClock)?;
            let at = *self.at.get_or_insert(HistoryId::cut_at(date));
            if at.time > date.max(view.fresh_time().unwrap_or(date)) + FUTURE_SLACK {
                return Err(Failure::FutureCut);
            }
            witnesses.want_said(at.time);
            self.arrival = None;
        }
        Ok(self.at.expect("it has been dated"))
    }
}

fn caller_of(query: &Option<(Query, Reader)>) -> Option<Caller> {
    query.as_ref().map(|(_, reader)| reader.caller.clone())
}

/// One page for two ranges that lie side by side. `None` if no replica can have sent them.
fn join(lower: &Found, upper: Found) -> Option<Found> {
    let span = |lower: &KeyRange, upper| KeyRange { first: lower.first, ..upper };
    match (lower, upper) {
        (
            Found::Stretch { keys: below, from: first, stretch: earlier, expired: gone },
            Found::Stretch { keys, from, stretch, expired },
        ) => Some(Found::Stretch {
            keys: span(below, keys),
            from: from.filter(|_| from == *first),
            stretch: earlier.join(&stretch, SCAN_PAGE_BYTES as usize).ok()?,
            expired: gone.join(expired),
        }),
        (
            Found::Kind { keys: below, living: earlier, stopped_at: first },
            Found::Kind { keys, mut living, stopped_at },
        ) => {
            let stopped_at = first.clone().into_iter().chain(stopped_at).min();
            living.extend_from_slice(earlier);
            living.retain(|(id, _)| stopped_at.as_ref().is_none_or(|last| id <= last));
            living.sort_unstable_by(|(a, _), (b, _)| a.cmp(b));
            Some(Found::Kind { keys: span(below, keys), living, stopped_at })
        }
        _ => None,
    }
}

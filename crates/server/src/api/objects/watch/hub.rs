//! Reads for all of a node's watchers together, while it has any, and deals the changes out.
//!
//! It waits for none of them. A watcher whose inbox is full is cut loose, and must catch up.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use compact_str::CompactString;
use hopwire_indexer::Changed;
use hopwire_model::{Caller, HistoryId};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use super::Interest;
use super::catch_up::CatchUp;
use super::round::{self, Round};
use crate::api::Api;
use crate::api::limits::memory::Reservation;
use crate::api::problem::{Code, Problem};

/// Each of them costs the node the work of writing every event.
const STREAMS_OF_MEMBER_MAX: usize = 16;
const ROUND_BYTES: usize = 16 << 20;
const ROUND_TAKES_AT_LEAST: Duration = Duration::from_millis(10);
const INBOX_BYTES_MAX: usize = 2 << 20;

#[derive(Default)]
pub struct Hub {
    door: Mutex<Door>,
    pub(super) catch_up: CatchUp,
    /// By caller, and by the member that is watched.
    streams: Arc<Mutex<HashMap<(Caller, CompactString), usize>>>,
}

#[derive(Default)]
struct Door {
    joining: Vec<Arc<Subscription>>,
    is_running: bool,
}

/// It counts as one of its caller's streams until it is dropped.
pub struct OpenStream {
    streams: Arc<Mutex<HashMap<(Caller, CompactString), usize>>>,
    of: (Caller, CompactString),
}

/// The hub forgets it once nobody else holds it.
pub struct Subscription {
    interest: Arc<Interest>,
    pub inbox: Mutex<Inbox>,
    pub has_news: Notify,
}

pub struct Inbox {
    /// It has been given every change after the first, up to the second. `None` until the hub begins.
    pub span: Option<(HistoryId, HistoryId)>,
    changes: Vec<Arc<Changed>>,
    /// Of those, and of those that were last taken.
    bytes: usize,
    memory: Reservation,
    /// Set when no more will come. With a problem, the stream must end.
    pub end: Option<Result<(), Problem>>,
}

impl Hub {
    pub(super) fn open(&self, caller: &Caller, member: &str) -> Result<OpenStream, Problem> {
        let (of, mut streams) =
            ((caller.clone(), CompactString::from(member)), self.streams.lock());
        let count = streams.entry(of.clone()).or_default();
        if *count >= STREAMS_OF_MEMBER_MAX {
            return Err(Code::Overloaded.because(format_args!(
                "you have {STREAMS_OF_MEMBER_MAX} streams of this member open on this node; close \
                 one, or name several kinds in each"
            )));
        }
        *count += 1;
        Ok(OpenStream { streams: self.streams.clone(), of })
    }

    /// `now` is a cut that has been dated lately. The hub starts there, unless it is running.
    pub(super) fn subscribe(
        api: &Arc<Api>,
        interest: Arc<Interest>,
        memory: Reservation,
        now: HistoryId,
    ) -> Arc<Subscription> {
        let inbox = Inbox { span: None, changes: Vec::new(), bytes: 0, memory, end: None };
        let subscription =
            Arc::new(Subscription { interest, inbox: inbox.into(), has_news: Notify::new() });
        let mut door = api.watchers.door.lock();
        door.joining.retain(|it| Arc::strong_count(it) > 1);
        door.joining.push(subscription.clone());
        if !std::mem::replace(&mut door.is_running, true) {
            tokio::spawn(run(api.clone(), now));
        }
        subscription
    }
}

type ByMember = HashMap<CompactString, Vec<Arc<Subscription>>>;

async fn run(api: Arc<Api>, mut place: HistoryId) {
    let mut subscribed = ByMember::new();
    while admit(&api, &mut subscribed, place) {
        let next = Instant::now() + ROUND_TAKES_AT_LEAST;
        let members = round::tags_of(subscribed.keys().map(CompactString::as_str));
        match round::fetch(&api, members, (place, None), ROUND_BYTES).await {
            Ok(round) => {
                place = round.through;
                deal_out(&round, &subscribed);
            }
            Err(problem) => {
                subscribed.values().flatten().for_each(|it| it.end(Err(problem.clone())));
                // Those who are behind need every controller too, and may be far from their turns.
                api.watchers.catch_up.end_all(&problem);
                // What follows may be unreadable, and must not hold up those who start later.
                place = place.max(HistoryId::cut_at(api.node.said_time()));
            }
        }
        sleep_until(next).await;
    }
}

/// Returns whether anybody is left.
fn admit(api: &Api, subscribed: &mut ByMember, place: HistoryId) -> bool {
    subscribed.retain(|_, own| {
        own.retain(|it| Arc::strong_count(it) > 1 && it.inbox.lock().end.is_none());
        !own.is_empty()
    });
    let mut door = api.watchers.door.lock();
    for subscription in door.joining.drain(..) {
        subscription.inbox.lock().span = Some((place, place));
        subscription.has_news.notify_one();
        subscribed.entry(subscription.interest.member.clone()).or_default().push(subscription);
    }
    api.metrics.watchers.set(subscribed.values().map(Vec::len).sum::<usize>() as i64);
    door.is_running = !subscribed.is_empty();
    door.is_running
}

fn deal_out(round @ Round { through, catalog, audiences, .. }: &Round, subscribed: &ByMember) {
    let mut by_member = round.by_member(subscribed);
    for (member, own) in subscribed {
        let changes = by_member.remove(member.as_str()).unwrap_or_default();
        for subscription in own {
            let Interest { kinds, .. } = &*subscription.interest;
            if !kinds.iter().all(|kind| audiences.has(kind)) {
                subscription.end(subscription.interest.check(catalog));
                continue;
            }
            let covered = changes.iter().filter(|it| subscription.interest.covers(it, catalog));
            subscription.give(covered.cloned().collect(), *through);
        }
    }
}

impl Subscription {
    fn give(&self, changes: Vec<Arc<Changed>>, through: HistoryId) {
        let mut inbox = self.inbox.lock();
        if !changes.is_empty() {
            self.has_news.notify_one();
            let bytes = inbox.bytes + changes.iter().map(|it| it.bytes()).sum::<usize>();
            let is_full = bytes > INBOX_BYTES_MAX && !inbox.changes.is_empty();
            if is_full || inbox.memory.make_room_for(bytes).is_err() {
                inbox.end = Some(Ok(()));
                return;
            }
            inbox.changes.extend(changes);
            inbox.bytes = bytes;
        }
        inbox.span = inbox.span.map(|(start, _)| (start, through));
    }

    fn end(&self, how: Result<(), Problem>) {
        self.inbox.lock().end = Some(how);
        self.has_news.notify_one();
    }
}

impl Inbox {
    /// They count against their caller's memory until this is called again.
    pub fn take(&mut self) -> Vec<Arc<Changed>> {
        self.bytes = self.changes.iter().map(|it| it.bytes()).sum();
        self.memory.shrink_to(self.bytes);
        std::mem::take(&mut self.changes)
    }
}

impl Drop for OpenStream {
    fn drop(&mut self) {
        let mut streams = self.streams.lock();
        match streams.get_mut(&self.of) {
            Some(count @ 2..) => *count -= 1,
            _ => drop(streams.remove(&self.of)),
        }
    }
}

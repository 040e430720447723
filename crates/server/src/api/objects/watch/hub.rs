//! Reads for all of a node's watchers together, while it has any, and deals the changes out.
//!
//! It waits for none of them. A watcher whose inbox is full is cut loose, and catches up by itself.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use compact_str::CompactString;
use hopwire_indexer::Changed;
use hopwire_model::schema::EVERY_READER;
use hopwire_model::{Caller, HistoryId};
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep_until};

use super::Interest;
use super::round::{self, Round};
use crate::api::Api;
use crate::api::limits::memory::Reservation;
use crate::api::problem::{Code, Problem};

/// Each of them costs the node the work of writing every event.
const STREAMS_OF_MEMBER_MAX: usize = 16;
const ROUND_BYTES: usize = 16 << 20;
const ROUND_TAKES_AT_LEAST: Duration = Duration::from_millis(10);
const INBOX_BYTES_MAX: usize = 2 << 20;
/// How many watchers fetch for themselves at once, and how many of one caller's.
const CATCHING_UP_MAX: usize = 32;
const CATCHING_UP_OF_CALLER_MAX: usize = 4;

pub struct Hub {
    door: Mutex<Door>,
    /// Entries stay: there are no more of them than tokens.
    lines: Mutex<HashMap<Caller, Arc<Semaphore>>>,
    catching_up: Arc<Semaphore>,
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

impl Default for Hub {
    fn default() -> Self {
        let (door, lines, streams) = Default::default();
        Self { door, lines, catching_up: Semaphore::new(CATCHING_UP_MAX).into(), streams }
    }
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

    pub(super) async fn turn_to_catch_up(&self, caller: &Caller) -> [OwnedSemaphorePermit; 2] {
        let new_line = || Semaphore::new(CATCHING_UP_OF_CALLER_MAX).into();
        let line = self.lines.lock().entry(caller.clone()).or_insert_with(new_line).clone();
        [line.acquire_owned().await, self.catching_up.clone().acquire_owned().await]
            .map(|permit| permit.expect("it is never closed"))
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
                deal_out(round, &subscribed);
            }
            Err(problem) => {
                subscribed.values().flatten().for_each(|it| it.end(Err(problem.clone())));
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

fn deal_out(Round { changes, through, catalog, audiences }: Round, subscribed: &ByMember) {
    let mut by_member = foldhash::HashMap::<&str, Vec<Arc<Changed>>>::default();
    for changed in changes.into_iter().map(Arc::new) {
        let mut file_under = |member| {
            let own = by_member.entry(CompactString::as_str(member)).or_default();
            // A member can be the owner, a reader, and one of everybody.
            if !own.last().is_some_and(|last| Arc::ptr_eq(last, &changed)) {
                own.push(changed.clone());
            }
        };
        for name in audiences.names_in(changed.object.kind(), &changed.state.plain) {
            if name == EVERY_READER {
                subscribed.keys().for_each(&mut file_under);
            } else if let Some((member, _)) = subscribed.get_key_value(name) {
                file_under(member);
            }
        }
    }
    for (member, own) in subscribed {
        let changes = by_member.remove(member.as_str()).unwrap_or_default();
        for subscription in own {
            let Interest { kinds, .. } = &*subscription.interest;
            if !kinds.iter().all(|kind| audiences.has(kind)) {
                subscription.end(subscription.interest.check(&catalog));
                continue;
            }
            let covered = changes.iter().filter(|it| subscription.interest.covers(it, &catalog));
            subscription.give(covered.cloned().collect(), through);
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

//! Reads for the watchers whose places are behind the hub's.
//!
//! A round may need a replay of every controller's history, and rounds that compete for replays all
//! finish late. So watchers wait in lines, and each line runs one round at a time, from the place of
//! the watcher that has waited longest. The round serves every watcher in the line whose place it
//! passes. Those watchers are then at one place, and share their later rounds.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use compact_str::CompactString;
use hopwire_indexer::Changed;
use hopwire_model::HistoryId;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::Interest;
use super::round::{self, Round};
use crate::api::Api;
use crate::api::limits::memory::Reservation;
use crate::api::problem::Problem;

const WATCHER_BYTES: usize = 1 << 20;
const ROUND_BYTES: usize = 4 << 20;
/// The ages of places that divide the lines. Nodes keep the latest changes in memory, so a watcher
/// that is a little behind has little to read, and must not wait for those who have much.
const AGES: [Duration; 3] =
    [Duration::from_secs(15), Duration::from_mins(4), Duration::from_hours(1)];
/// The watchers of one round come back at slightly different moments, and should stay together.
const GATHER_FOR: Duration = Duration::from_millis(10);

/// A watcher's next changes, and the place that they bring it to.
pub type Fetched = Result<(Vec<Arc<Changed>>, HistoryId), Problem>;

#[derive(Default)]
pub struct CatchUp([Mutex<Line>; AGES.len() + 1]);

#[derive(Default)]
struct Line {
    /// In order of arrival. A request stays here until a round has served it.
    requests: Vec<Request>,
    is_running: bool,
}

struct Request {
    interest: Arc<Interest>,
    place: HistoryId,
    until: HistoryId,
    memory: Reservation,
    reply: oneshot::Sender<Fetched>,
}

/// Asks for some of what follows `place`, up to the dated cut `until`. The changes are charged to
/// `memory` when they arrive.
pub fn request(
    api: &Arc<Api>,
    interest: Arc<Interest>,
    (place, until): (HistoryId, HistoryId),
    memory: Reservation,
) -> oneshot::Receiver<Fetched> {
    let (reply, fetched) = oneshot::channel();
    let age = api.node.said_time().since(place.time);
    let number = AGES.partition_point(|&it| it <= age);
    let mut line = api.watchers.catch_up.0[number].lock();
    line.requests.retain(|it| !it.reply.is_closed());
    line.requests.push(Request { interest, place, until, memory, reply });
    if !std::mem::replace(&mut line.is_running, true) {
        tokio::spawn(run(api.clone(), number));
    }
    fetched
}

impl CatchUp {
    pub(super) fn end_all(&self, problem: &Problem) {
        for request in self.0.iter().flat_map(|line| std::mem::take(&mut line.lock().requests)) {
            drop(request.reply.send(Err(problem.clone())));
        }
    }
}

impl Line {
    /// Where the next round starts, unless nobody is left.
    fn next_place(&mut self) -> Option<HistoryId> {
        self.requests.retain(|it| !it.reply.is_closed());
        self.is_running = !self.requests.is_empty();
        self.requests.first().map(|it| it.place)
    }
}

async fn run(api: Arc<Api>, number: usize) {
    let line = &api.watchers.catch_up.0[number];
    loop {
        sleep(GATHER_FOR).await;
        let Some(after) = line.lock().next_place() else { return };
        serve_from(&api, line, after).await;
    }
}

async fn serve_from(api: &Api, line: &Mutex<Line>, after: HistoryId) {
    // How far the round will get is not known, so it reads for everybody who is not behind it.
    let (mut members, mut until, mut bytes) = (HashMap::<CompactString, ()>::new(), after, 0);
    for request in line.lock().requests.iter().filter(|it| it.place >= after) {
        members.insert(request.interest.member.clone(), ());
        (until, bytes) = (until.max(request.until), ROUND_BYTES.min(bytes + request.bytes()));
    }
    let tags = round::tags_of(members.keys().map(CompactString::as_str));
    let round = round::fetch(api, tags, (after, Some(until)), bytes).await;
    let passed = after..round.as_ref().map_or(after, |round| round.through);
    let is_served = |it: &mut Request| {
        (it.place == after || passed.contains(&it.place))
            && members.contains_key(&it.interest.member)
    };
    let served = Vec::from_iter(line.lock().requests.extract_if(.., is_served));
    let by_member = round.as_ref().map(|round| round.by_member(&members)).unwrap_or_default();
    for request in served {
        let own = by_member.get(request.interest.member.as_str()).map_or(&[][..], Vec::as_slice);
        let fetched = round.as_ref().map_err(Problem::clone).and_then(|it| request.part(it, own));
        drop(request.reply.send(fetched));
    }
}

impl Request {
    fn bytes(&self) -> usize {
        WATCHER_BYTES.min(self.memory.loading_bytes())
    }

    /// It has whole transactions, and ends with the one that brings it to [`Self::bytes`].
    fn part(&self, round: &Round, of_member: &[Arc<Changed>]) -> Fetched {
        self.interest.check(&round.catalog)?;
        let (mut changes, mut bytes, mut through) = (Vec::new(), 0, round.through.min(self.until));
        for changed in of_member {
            if self.place < changed.id
                && changed.id <= through
                && self.interest.covers(changed, &round.catalog)
            {
                changes.push(changed.clone());
                bytes += changed.bytes();
                if bytes >= self.bytes() {
                    through = changed.id;
                }
            }
        }
        self.memory.make_room_for_answer(bytes)?;
        Ok((changes, through))
    }
}

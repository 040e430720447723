//! Puts a question to the nearest indexers that cover some keys, and to others if those fail.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hopwire_indexer::{Cover, Part, Question, Refusal, Wanted};
use hopwire_model::{ControllerId, HistoryId, KeyRange, NodeId};
use hopwire_task::View;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use super::answering::PATIENCE;
use super::{Indexing, send};
use crate::host::Host;
use hopwire_machine::clock;

const LOOK_EVERY: Duration = Duration::from_millis(50);
/// On shorter links a date comes too soon for a guess at it to pay.
const CROSSING_WORTH_A_GUESS: Duration = Duration::from_millis(4);

#[derive(Clone)]
pub struct Indexers(pub Arc<Host>);

/// No replica of this controller gave its part.
pub struct Uncovered(pub ControllerId, pub Refusal);

/// Forgets a question that nobody waits for any more.
struct Awaited<'a>(&'a Host, (NodeId, u64));

impl Indexers {
    /// Has the shards read up to where a request that comes now will probably be dated, while the
    /// witnesses are being asked.
    pub fn get_ready(&self, keys: KeyRange) {
        let view = self.0.node.view(clock::now);
        let times = view.fresh_time().zip(view.passed_time());
        let Some((fresh, passed)) = times.filter(|_| view.crossing() >= CROSSING_WORTH_A_GUESS)
        else {
            return;
        };
        // A fresh time can be far ahead, and everything else would wait behind that read.
        let likely = fresh.min(passed + 3 * view.crossing()) + view.crossing() / 10;
        let wanted = Arc::new(Wanted::Readiness(HistoryId::cut_at(likely)));
        for (node, ranges) in choose(&mut Cover::new(keys), &view) {
            send(&self.0, node, Indexing::Question(0, Question { ranges, wanted: wanted.clone() }));
        }
    }

    /// One part for each controller that has any of `keys`.
    ///
    /// For changes, `time` counts from the latest part. Replays run a few at a time, and giving up
    /// while they are getting through the controllers would waste those that are done.
    pub async fn ask(
        &self,
        keys: KeyRange,
        wanted: Wanted,
        time: Duration,
    ) -> Result<Vec<Part>, Uncovered> {
        let (wanted, mut deadline) = (Arc::new(wanted), Instant::now() + time);
        let (mut cover, mut open) = (Cover::new(keys), FuturesUnordered::new());
        while let Some(chosen) = self.next_to_ask(&mut cover, Instant::now() >= deadline)? {
            for (node, ranges) in chosen {
                open.push(self.ask_one(node, Question { ranges, wanted: wanted.clone() }));
            }
            tokio::select! {
                Some(parts) = open.next() => {
                    if parts.iter().any(|(_, part)| matches!(part, Ok(Part::Changes(_)))) {
                        deadline = Instant::now() + time;
                    }
                    parts.into_iter().for_each(|(from, part)| cover.take(from, part, clock::now()));
                }
                () = sleep(LOOK_EVERY) => {}
            }
        }
        Ok(cover.into_parts())
    }

    /// `None` once nothing is lacking.
    fn next_to_ask(
        &self,
        cover: &mut Cover,
        is_overdue: bool,
    ) -> Result<Option<BTreeMap<NodeId, Vec<KeyRange>>>, Uncovered> {
        let view = self.0.node.view(clock::now);
        let lacking = cover.lacking(view.placement());
        for &(controller, range) in &lacking {
            let (refusal, lasts) = cover.refusal(range, &candidates(controller, &view));
            if lasts || is_overdue {
                return Err(Uncovered(controller, refusal));
            }
        }
        Ok((!lacking.is_empty()).then(|| choose(cover, &view)))
    }

    async fn ask_one(
        &self,
        node: NodeId,
        question: Question,
    ) -> Vec<((KeyRange, NodeId), Result<Part, Refusal>)> {
        let (number, (asker, reply)) = (rand::random(), oneshot::channel());
        self.0.index_mail.awaited.lock().insert((node, number), asker);
        let _awaited = Awaited(&self.0, (node, number));
        let ranges = question.ranges.clone();
        send(&self.0, node, Indexing::Question(number, question));
        let reply = timeout(3 * PATIENCE, reply).await.ok().and_then(Result::ok);
        let parts = reply.into_iter().flat_map(|reply| reply.0);
        let parts = parts.chain(std::iter::repeat_with(|| Err(Refusal::Behind)));
        ranges.into_iter().map(|range| (range, node)).zip(parts).collect()
    }
}

fn choose(cover: &mut Cover, view: &View) -> BTreeMap<NodeId, Vec<KeyRange>> {
    let mut chosen = BTreeMap::<_, Vec<_>>::new();
    for (controller, range) in cover.lacking(view.placement()) {
        if let Some(node) = cover.choose(range, &candidates(controller, view), view.now) {
            chosen.entry(node).or_default().push(range);
        }
    }
    chosen
}

/// The nearest first, and any behind a broken link last.
fn candidates(controller: ControllerId, view: &View) -> Vec<NodeId> {
    let nearest = view.nearest_alive(controller).unwrap_or_else(|| view.nearest(controller));
    let nodes = view.placement().replicas(controller).starting_at(nearest);
    let mut nodes = Vec::from_iter(nodes.filter(|&node| !view.peers.is_suspect(node)));
    nodes.sort_by_key(|&node| matches!(view.peers.reach(node), hopwire_task::Reach::Via(_)));
    nodes
}

impl Drop for Awaited<'_> {
    fn drop(&mut self) {
        self.0.index_mail.awaited.lock().remove(&self.1);
    }
}

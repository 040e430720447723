//! Gets a store what it needs to repair itself: its peers' copies of the history, and a log that
//! is written afresh. Any replica gives copies, whether or not it is ready or has a leader.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use hopwire_consensus::{Descent, Group};
use hopwire_model::{
    Health, HistoryCopy, Moment, NodeId, Part, REPLICAS, Repairs, Shared, StoreResult,
};

use crate::api::Counter;
use crate::context::Context;
use crate::message::Message;

/// How often the store is looked at while it has damage.
const POLL_EVERY: Duration = Duration::from_millis(10);
const ASK_EVERY: Duration = Duration::from_millis(500);

pub struct Repairer {
    /// Damage to the archive that was known at the start. It may be what ended the last life, and
    /// would end this one too, so nothing is applied until it has been repaired.
    awaited: Vec<Part>,
    /// What the peers have been asked for, and when to ask again.
    asked: Vec<(Range<u64>, Moment)>,
    ask_for_keys_at: Moment,
    /// The log has been written afresh since damage was found in this segment.
    rewritten_for: Option<u64>,
    next_poll: Moment,
}

impl Repairer {
    pub fn new(store: &impl Repairs, group: &mut Group) -> Self {
        let parts = store.health().repairs.into_iter().map(|repair| repair.damage.part);
        let awaited: Vec<_> = parts.filter(|part| !matches!(part, Part::Log(_))).collect();
        group.set_suspended(!awaited.is_empty());
        Self {
            awaited,
            asked: Vec::new(),
            ask_for_keys_at: Moment::default(),
            rewritten_for: None,
            next_poll: Moment::MAX,
        }
    }

    pub fn advance(
        &mut self,
        store: &mut impl Repairs,
        group: &mut Group,
        cx: &mut Context,
    ) -> StoreResult<()> {
        store.poll_repairs()?;
        let health = store.health();
        self.next_poll = if health.repairs.is_empty() { Moment::MAX } else { cx.now + POLL_EVERY };
        self.awaited.retain(|&part| health.is_damaged(part));
        group.set_suspended(!self.awaited.is_empty());
        for repair in &health.repairs {
            if let Part::Log(segment) = repair.damage.part
                && Some(segment) > self.rewritten_for
            {
                self.rewritten_for = Some(segment);
                group.rewrite_log();
            }
        }
        if !health.repairs.is_empty() && cx.now >= self.ask_for_keys_at {
            self.ask_for_keys_at = cx.now + ASK_EVERY;
            store
                .questions()
                .into_iter()
                .for_each(|it| tell_peers(|| Message::AskKeys(it.clone()), cx));
        }
        self.ask_peers(health, cx);
        Ok(())
    }

    pub fn next_wakeup(&self) -> Moment {
        self.next_poll
    }

    fn ask_peers(&mut self, health: Health, cx: &mut Context) {
        self.asked.retain(|(_, again_at)| cx.now < *again_at);
        for range in health.repairs.into_iter().filter_map(|repair| repair.wanted) {
            if self.asked.iter().all(|(asked, _)| *asked != range) {
                cx.count(Counter::CopyAskedFor);
                tell_peers(|| Message::AskCopy(range.clone()), cx);
                self.asked.push((range, cx.now + ASK_EVERY));
            }
        }
    }
}

pub fn give_copy(
    to: NodeId,
    range: Range<u64>,
    (store, group): (&mut impl Repairs, &mut Group),
    cx: &mut Context,
) {
    if is_peer(to, cx) {
        let copy = Box::new((store.copy(range.clone()), group.descent()));
        cx.send(to, Message::Copy { range, copy });
    }
}

pub fn take_copy(
    from: NodeId,
    range: Range<u64>,
    (copy, descent): (HistoryCopy, Descent),
    (store, group): (&mut impl Repairs, &mut Group),
    cx: &Context,
) -> StoreResult<()> {
    if !is_peer(from, cx) {
        return Ok(());
    }
    store.take_copy(from.replica(), range, copy, group.descent().shared_with(&descent))
}

pub fn give_keys(
    to: NodeId,
    question: &[u8],
    (store, group): (&mut impl Repairs, &mut Group),
    cx: &mut Context,
) -> StoreResult<()> {
    if is_peer(to, cx)
        && let Some(answer) = store.answer(question)?
    {
        cx.send(to, Message::Keys(Box::new((answer, group.descent()))));
    }
    Ok(())
}

pub fn take_keys(
    from: NodeId,
    (answer, descent): (Bytes, Descent),
    (store, group): (&mut impl Repairs, &mut Group),
    cx: &Context,
) -> StoreResult<()> {
    let is_heeded = is_peer(from, cx) && group.descent().shared_with(&descent) != Shared::Nothing;
    if is_heeded { store.take_answer(&answer) } else { Ok(()) }
}

fn tell_peers(message: impl Fn() -> Message, cx: &mut Context) {
    for step in 1..REPLICAS {
        cx.send(cx.me.sibling((cx.me.replica() + step) % REPLICAS), message());
    }
}

fn is_peer(node: NodeId, cx: &Context) -> bool {
    node != cx.me && node.controller() == cx.me.controller()
}

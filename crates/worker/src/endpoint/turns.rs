//! Which call is made next, when an endpoint has more calls waiting than it may be sent at once.
//!
//! The caller with the fewest open requests goes first. That alone would leave a newcomer to wait for
//! a slow request's timeout, so some places are kept for callers that have no request open.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use tokio::time::Instant;

/// A call must then be listed again, so that none is made long after an operator has ended it.
const LISTING_LASTS: Duration = Duration::from_secs(2);
/// One place in this many is kept.
const KEPT_PART: usize = 8;

pub struct Turns<T> {
    places: usize,
    open: usize,
    turns_taken: u64,
    callers: HashMap<String, Line<T>>,
}

/// One caller's calls.
struct Line<T> {
    /// By when each fell due, and its id. Each has the time at which it was last listed.
    waiting: BTreeMap<(Instant, String), (T, Instant)>,
    open: usize,
    last_turn: u64,
}

pub struct Turn<T> {
    pub caller: String,
    pub id: String,
    pub call: T,
}

impl<T> Turns<T> {
    pub fn new(places: usize) -> Self {
        Self { places, open: 0, turns_taken: 0, callers: HashMap::new() }
    }

    /// A call that is offered again with the same `due` keeps its place in its line.
    pub fn offer(&mut self, Turn { caller, id, call }: Turn<T>, due: Instant, listed: Instant) {
        let new_line = || Line { waiting: BTreeMap::new(), open: 0, last_turn: 0 };
        self.callers
            .entry(caller)
            .or_insert_with(new_line)
            .waiting
            .insert((due, id), (call, listed));
    }

    /// The call has a place until [`Self::end`].
    pub fn take(&mut self) -> Option<Turn<T>> {
        while self.open < self.places {
            let lines = self.callers.iter_mut().filter(|(_, line)| !line.waiting.is_empty());
            let (caller, line) = lines.min_by_key(|(_, line)| (line.open, line.last_turn))?;
            if line.open > 0 && self.places - self.open <= self.places / KEPT_PART {
                return None;
            }
            let ((_, id), (call, listed)) = line.waiting.pop_first()?;
            if listed.elapsed() <= LISTING_LASTS {
                (self.open, self.turns_taken) = (self.open + 1, self.turns_taken + 1);
                (line.open, line.last_turn) = (line.open + 1, self.turns_taken);
                return Some(Turn { caller: caller.clone(), id, call });
            }
        }
        None
    }

    pub fn open(&self) -> usize {
        self.open
    }

    pub fn end(&mut self, caller: &str) {
        self.open -= 1;
        self.callers.get_mut(caller).expect("it has a request open").open -= 1;
    }

    /// This bounds the memory, however many calls are waiting in the cluster.
    pub fn forget_old_listings(&mut self) {
        let now = Instant::now();
        self.callers.retain(|_, line| {
            line.waiting.retain(|_, (_, listed)| now - *listed <= LISTING_LASTS);
            line.open > 0 || !line.waiting.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    fn offer(turns: &mut Turns<()>, caller: &str, count: usize, due: Instant) {
        for number in 0..count {
            let turn = Turn { caller: caller.into(), id: format!("{caller}{number}"), call: () };
            turns.offer(turn, due, Instant::now());
        }
    }

    fn take_all(turns: &mut Turns<()>) -> Vec<String> {
        std::iter::from_fn(|| turns.take()).map(|turn| turn.id).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn a_caller_whose_requests_hang_leaves_places_for_others() {
        let (mut turns, due) = (Turns::new(32), Instant::now());
        offer(&mut turns, "acme", 100, due);
        assert_eq!(take_all(&mut turns).len(), 28);
        offer(&mut turns, "bolt", 9, due);
        assert_eq!(take_all(&mut turns), ["bolt0"]);
        turns.end("bolt");
        assert_eq!(take_all(&mut turns), ["bolt1"]);
        (0..4).for_each(|_| turns.end("acme"));
        assert_eq!(take_all(&mut turns), ["bolt2", "bolt3", "bolt4"]);
    }

    #[tokio::test(start_paused = true)]
    async fn callers_take_turns_at_a_single_place() {
        let (mut turns, due) = (Turns::new(1), Instant::now());
        offer(&mut turns, "acme", 3, due);
        assert_eq!(take_all(&mut turns), ["acme0"]);
        offer(&mut turns, "bolt", 2, due);
        for (ended, next) in [("acme", "bolt0"), ("bolt", "acme1"), ("acme", "bolt1")] {
            turns.end(ended);
            assert_eq!(take_all(&mut turns), [next]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_is_made_only_while_it_is_still_listed_and_only_once() {
        let (mut turns, due) = (Turns::new(32), Instant::now());
        offer(&mut turns, "acme", 3, due);
        advance(LISTING_LASTS * 2).await;
        offer(&mut turns, "acme", 2, due);
        offer(&mut turns, "acme", 2, due);
        assert_eq!(take_all(&mut turns), ["acme0", "acme1"]);
    }
}

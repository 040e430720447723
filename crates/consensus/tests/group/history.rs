//! The replicated state, and the judge of what replicas do with it.

use std::collections::BTreeMap;

use bytes::Bytes;

/// Stands for the whole sequence of values applied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct State {
    pub count: u64,
    hash: u64,
}

impl State {
    pub fn apply(&mut self, value: u64) {
        self.count += 1;
        self.hash = (self.hash ^ value).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29);
    }

    pub fn encode(self) -> Bytes {
        postcard::to_stdvec(&(self.count, self.hash)).unwrap().into()
    }

    pub fn decode(bytes: &[u8]) -> Self {
        let (count, hash) =
            if bytes.is_empty() { (0, 0) } else { postcard::from_bytes(bytes).unwrap() };
        Self { count, hash }
    }
}

/// Remembers everything that any incarnation of any replica has applied.
#[derive(Default)]
pub struct History {
    states: Vec<State>,
    leaders: BTreeMap<u64, (u8, u64)>,
}

impl History {
    pub fn count(&self) -> u64 {
        self.states.len() as u64
    }

    pub fn check_state(&mut self, state: State) {
        if state.count == self.count() + 1 {
            self.states.push(state);
        } else if state.count > 0 {
            assert_eq!(state, self.states[state.count as usize - 1], "applied sequences differ");
        }
    }

    pub fn check_leader(&mut self, term: u64, node: u8, incarnation: u64) {
        let first = *self.leaders.entry(term).or_insert((node, incarnation));
        assert_eq!(first, (node, incarnation), "term {term} has two leaders");
    }
}

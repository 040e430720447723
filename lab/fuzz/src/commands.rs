//! The commands inside a log entry, from their decoder to the state machine, the archive and a checkpoint.

use std::cell::Cell;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;
use std::time::Duration;

use hopwire_controller::replay;
use hopwire_model::{ControllerId, EntryKind, NodeId};
use hopwire_sim::CheckedStore;

use crate::Target;
use crate::peers::{busy_world, make_requests, named_call, send};

const SETTLING: Duration = Duration::from_secs(1);

/// A leader is trusted not to lie, so a replica whose log contradicts itself is right to stop. It
/// must stop at one of these, which say what was wrong, and not at an index or an overflow.
const CONTRADICTIONS: [&str; 9] = [
    "only a Yes is sealed",
    "only a Yes is committed",
    "an attempt gets one vote",
    "identifiers rise in a history",
    "nothing is appended to a destroyed object",
    "only a living object's tallies are added to",
    "the vote ruled out overflow",
    "a request was settled twice",
    "a record has the key of its call",
];

thread_local! {
    static IS_REPLAYING: Cell<bool> = const { Cell::new(false) };
}

/// The first byte picks an entry of a real log, and the rest takes its place.
pub struct Commands {
    log: Vec<Vec<u8>>,
}

impl Commands {
    pub fn new() -> Self {
        let mut world = busy_world();
        let call = named_call("cell:a", "run", &["post cell:b 0 append cell:b"], "post");
        world.request(NodeId(3), send(call));
        for key in ["second", "third"] {
            make_requests(&mut world, key);
            world.run_for(SETTLING);
        }
        let entries = world
            .log(NodeId(3), ControllerId(0).into())
            .entries
            .into_iter()
            .filter(|entry| entry.kind == EntryKind::Command)
            .map(|entry| entry.data.to_vec());
        Self { log: entries.filter(|data| !data.is_empty()).collect() }
    }
}

impl Target for Commands {
    fn seeds(&mut self) -> Vec<Vec<u8>> {
        (0..=u8::MAX).zip(&self.log).map(|(place, entry)| [&[place], &entry[..]].concat()).collect()
    }

    fn feed(&mut self, input: &[u8]) {
        let [place, forged @ ..] = input else { return };
        let mut log: Vec<&[u8]> = self.log.iter().map(Vec::as_slice).collect();
        let honest = std::mem::replace(&mut log[usize::from(*place) % self.log.len()], forged);
        let has_replayed = unless_contradicted(|| replay(log, &mut CheckedStore::alone()));
        assert!(forged != honest || has_replayed.is_some_and(|result| result.is_ok()));
    }
}

/// The fuzzer's own hook aborts at any panic, so it is kept from seeing those that are meant.
fn unless_contradicted<T>(work: impl FnOnce() -> T) -> Option<T> {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let report = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            if !(IS_REPLAYING.get() && is_contradiction(panic.payload())) {
                report(panic);
            }
        }));
    });
    IS_REPLAYING.set(true);
    let outcome = panic::catch_unwind(AssertUnwindSafe(work));
    IS_REPLAYING.set(false);
    match outcome {
        Err(payload) if !is_contradiction(&*payload) => panic::resume_unwind(payload),
        _ => outcome.ok(),
    }
}

fn is_contradiction(payload: &dyn std::any::Any) -> bool {
    let message = payload.downcast_ref::<String>().map(String::as_str);
    let message = message.or(payload.downcast_ref::<&str>().copied()).unwrap_or_default();
    CONTRADICTIONS.iter().any(|known| message.starts_with(known))
}

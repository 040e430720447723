//! What the compiler has been asked for, and what it has failed at.
//!
//! Every program that waits for its code asks again at each tick, for as long as that takes. And a
//! module in the catalog is valid, so a failure is the engine's, which may do better next time.

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_model::{Digest, Moment};

const RETRY_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Compilations(BTreeMap<Digest, Compilation>);

#[derive(Default)]
struct Compilation {
    is_queued: bool,
    failed_at: Option<Moment>,
}

impl Compilations {
    /// Returns whether the compiler should be told. If so, it must [`Self::finish`].
    pub fn ask(&mut self, program: Digest, now: Moment) -> bool {
        let it = self.0.entry(program).or_default();
        it.failed_at.is_none_or(|at| now >= at + RETRY_AFTER)
            && !std::mem::replace(&mut it.is_queued, true)
    }

    pub fn finish(&mut self, program: Digest, failed_at: Option<Moment>) {
        match failed_at {
            Some(_) => self.0.insert(program, Compilation { is_queued: false, failed_at }),
            None => self.0.remove(&program),
        };
    }

    pub fn has_failed(&self, program: Digest) -> bool {
        self.0.get(&program).is_some_and(|it| it.failed_at.is_some())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_program_is_queued_once_at_a_time_and_tried_again_a_while_after_a_failure() {
        let (mut all, program, now) = (Compilations::default(), Digest::of(b"program"), Moment(0));
        assert_eq!([0, 1].map(|_| all.ask(program, now)), [true, false]);
        all.finish(program, Some(now));
        assert_eq!([now, now + RETRY_AFTER].map(|at| all.ask(program, at)), [false, true]);
        all.finish(program, None);
        assert!(!all.has_failed(program));
    }
}

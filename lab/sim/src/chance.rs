//! The draws that the simulator makes all the time.

use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{Rng, RngCore};

pub const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

pub const fn us(microseconds: u64) -> Duration {
    Duration::from_micros(microseconds)
}

pub trait Chance: RngCore + Sized {
    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(self).expect("there is a choice").clone()
    }

    fn up_to(&mut self, longest: Duration) -> Duration {
        Duration::from_nanos(self.random_range(0..=longest.as_nanos() as u64))
    }

    /// Picks a scale first, so that short spans are as well explored as long ones.
    fn span(&mut self, scales_ms: &[u64]) -> Duration {
        let scale = ms(self.pick(scales_ms));
        scale / 2 + self.up_to(scale / 2)
    }
}

impl<R: RngCore> Chance for R {}

//! How long something has usually taken of late.

use std::sync::Mutex;
use std::time::Duration;

const READINGS: usize = 5;

/// The median of the last few readings, so that a stall does not move it. Zero at first.
#[derive(Default)]
pub struct Usual(Mutex<[Duration; READINGS]>);

impl Usual {
    pub fn observe(&self, took: Duration) {
        let mut readings = self.0.lock().expect("nothing panics while holding it");
        readings.rotate_right(1);
        readings[0] = took;
    }

    pub fn get(&self) -> Duration {
        let mut readings = *self.0.lock().expect("nothing panics while holding it");
        *readings.select_nth_unstable(READINGS / 2).1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_ignores_a_stall_and_follows_a_lasting_change() {
        let usual = Usual::default();
        let after = [1, 1, 1, 900, 1, 1, 60, 60, 60].map(|milliseconds| {
            usual.observe(Duration::from_millis(milliseconds));
            usual.get().as_millis()
        });
        assert_eq!(after, [0, 0, 1, 1, 1, 1, 1, 60, 60]);
    }
}

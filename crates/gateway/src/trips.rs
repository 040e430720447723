//! How long programs are taking to come home, so that one that is only queueing is not taken for lost.
//!
//! A program queues at every hop. With dozens of hops, queues that admission thinks short outlast
//! any fixed timeout, and each second launch would then lengthen them.

use std::time::Duration;

use hopwire_model::Moment;

/// The usual trip is the mean of about so many, so that a few slow programs delay no other's rescue.
const TRIPS_REMEMBERED: u32 = 32;
/// So that one long chain does not pass for the usual.
const HOPS_COUNTED_MAX: u16 = 64;
const OVERDUE_AFTER_TRIPS: u32 = 3;
/// If none has come home for this long, there is no moving queue to wait in.
const BELIEVED_FOR: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Trips {
    usual: Duration,
    usual_hops: f32,
    believed_until: Moment,
}

impl Trips {
    pub fn note(&mut self, trip: Duration, hops: u16, now: Moment) {
        let hops = f32::from(hops.min(HOPS_COUNTED_MAX));
        self.usual_hops += (hops - self.usual_hops) / TRIPS_REMEMBERED as f32;
        self.usual = (self.usual * (TRIPS_REMEMBERED - 1) + trip) / TRIPS_REMEMBERED;
        self.believed_until = now + BELIEVED_FOR;
    }

    pub fn usual_hops(&self) -> u16 {
        self.usual_hops as u16
    }

    /// Until when a program that `left` then is probably just in the same queues as the others.
    pub fn excuse_until(&self, left: Moment) -> Moment {
        self.believed_until.min(left + OVERDUE_AFTER_TRIPS * self.usual)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn a_program_is_excused_only_while_many_come_home_as_slowly() {
        let (mut trips, left) = (Trips::default(), Moment(0));
        let now = left + SECOND;
        trips.note(SECOND, 1, now);
        assert!(trips.excuse_until(left) < now);
        (0..TRIPS_REMEMBERED).for_each(|_| trips.note(SECOND, 1, now));
        assert_eq!(trips.excuse_until(left), now + BELIEVED_FOR);
    }
}

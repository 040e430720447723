//! How long messages are queueing, here and at the replica that this one's votes depend on.
//!
//! A probe to a sibling waits in the same queues as real work, on both nodes, so its round trip
//! less the shortest is their lag. A follower probes its leader, which is how an
//! overloaded leader slows every region. A dead sibling gives no reading, and so causes no alarm.
//!
//! A node that is far behind gets no readings either, so it also times its own turns. And no probe
//! waits for a disk, or behind entries that a leader has yet to send. So a leader also times its
//! commits, and tells its followers by how much they are overdue: its **arrears**.

use std::time::Duration;

use hopwire_model::{Moment, REPLICAS};

use crate::timing::TICK;

const PROBE_WHEN_BUSY: Duration = Duration::from_millis(25);
const PROBE_WHEN_QUIET: Duration = Duration::from_millis(1_000);
/// What a commit may take beyond its round trip. It leaves room for slow disks and a distant
/// follower, and yet a vote that takes this long is not withdrawn.
const COMMIT_SLACK: Duration = Duration::from_millis(200);
/// Commits that are so long overdue are not merely slow.
const STUCK_AFTER: Duration = Duration::from_millis(3_000);
const READING_LIFE: Duration = Duration::from_millis(500);
/// A round trip that is shorter than all before by more than this must be seen twice.
const SURPRISE: Duration = Duration::from_millis(4);
/// Lag that outlasts so much time with next to no work is not a queue. The link has got longer, or
/// our clock ran slow when the shortest round trip was measured.
const IDLE_LAG_LASTS: Duration = Duration::from_millis(1_500);

#[derive(Default)]
pub struct Lag {
    siblings: [Option<Sibling>; REPLICAS as usize],
    probed_at: Option<Moment>,
    /// Since when it has been probing often. Other probes serve only to find the shortest round
    /// trip: a late one may have sat out a fault, and no newer one would soon correct it.
    watching_since: Option<Moment>,
    /// How late the last two ticks were.
    lateness: [Duration; 2],
    arrears: Duration,
    /// Whether this node admits next to no work, for lack of any or because it refuses it.
    is_idle: bool,
}

#[derive(Clone, Copy)]
struct Sibling {
    shortest: Duration,
    /// A far shorter one that has yet to be seen again, and when it ended.
    surprise: Option<(Duration, Moment)>,
    /// The least round trip since one was too long though we were idle, and how long we were idle since.
    longer: Option<(Duration, Duration)>,
    /// Two, so that one hiccup is not taken for a queue.
    latest: [Duration; 2],
    heard_at: Moment,
    /// How late its own turns are.
    lateness: Duration,
    arrears: Duration,
}

impl Lag {
    pub fn watch_closely(&mut self, is_worth_it: bool, now: Moment) {
        self.watching_since = is_worth_it.then(|| self.watching_since.unwrap_or(now));
    }

    pub fn note_idle(&mut self, is_idle: bool) {
        self.is_idle = is_idle;
    }

    /// Whether to send probes now.
    pub fn probe_is_due(&mut self, now: Moment) -> bool {
        let interval =
            if self.watching_since.is_some() { PROBE_WHEN_BUSY } else { PROBE_WHEN_QUIET };
        let is_due = self.probed_at.is_none_or(|last| now >= last + interval);
        if is_due {
            self.probed_at = Some(now);
        }
        is_due
    }

    pub fn note_tick(&mut self, lateness: Duration) {
        self.lateness = [self.lateness[1], lateness];
    }

    pub fn note_commit_wait(&mut self, wait: Duration) {
        self.arrears = wait.saturating_sub(self.shortest_round_trip() + COMMIT_SLACK);
    }

    pub fn handle_echo(
        &mut self,
        replica: u8,
        sent: Moment,
        lateness: Duration,
        arrears: Duration,
        now: Moment,
    ) {
        let round_trip = now.since(sent);
        let first = Sibling {
            shortest: round_trip,
            surprise: None,
            longer: None,
            latest: [round_trip; 2],
            heard_at: now,
            lateness,
            arrears,
        };
        // A node that runs late has work, even if none of it came through this gate.
        let is_idle = self.is_idle && self.lateness().max(lateness) <= TICK;
        let sibling = self.siblings[usize::from(replica)].get_or_insert(first);
        sibling.note_round_trip(sent, now);
        sibling.note_longer(round_trip, is_idle, now);
        (sibling.latest, sibling.arrears) = match self.watching_since {
            Some(since) if sent >= since => ([sibling.latest[1], round_trip], arrears),
            _ => ([sibling.shortest; 2], Duration::ZERO),
        };
        (sibling.heard_at, sibling.lateness) = (now, lateness);
    }

    /// A leader needs only the quicker of its followers.
    pub fn current(&self, now: Moment) -> Duration {
        let heard = || self.siblings.iter().flatten().filter(|sibling| sibling.is_fresh(now));
        let queueing = heard().map(Sibling::lag).min().unwrap_or_default();
        let arrears = heard().map(|sibling| sibling.arrears).fold(self.arrears, Duration::max);
        queueing.max(self.lateness()).max(arrears)
    }

    /// For a leader that has heard no follower for `silence`: whether its commits are overdue though one
    /// has answered since they became so. They are overdue as well if it has just lost its majority.
    pub fn is_slow(&self, silence: Duration) -> bool {
        silence < self.arrears && self.arrears < STUCK_AFTER
    }

    pub fn arrears(&self) -> Duration {
        self.arrears
    }

    /// To the nearer sibling, or zero until one has answered.
    pub fn shortest_round_trip(&self) -> Duration {
        self.siblings.iter().flatten().map(|sibling| sibling.shortest).min().unwrap_or_default()
    }

    pub fn lateness(&self) -> Duration {
        self.lateness[0].min(self.lateness[1])
    }

    /// The siblings whose turns are far less late than this replica's.
    pub fn quicker_by(&self, margin: Duration, now: Moment) -> impl Iterator<Item = u8> {
        let is_quicker = move |sibling: Sibling| {
            sibling.is_fresh(now) && sibling.lateness + margin <= self.lateness()
        };
        (0..REPLICAS)
            .filter(move |&replica| self.siblings[usize::from(replica)].is_some_and(is_quicker))
    }
}

impl Sibling {
    /// If our machine was paused together with its clock, the probes that were out seem to have
    /// taken no time, and every later one would look late. So only a later probe bears one out.
    fn note_round_trip(&mut self, sent: Moment, now: Moment) {
        let round_trip = now.since(sent);
        let earlier = self.surprise.take_if(|(_, ended)| sent >= *ended);
        if round_trip + SURPRISE >= self.shortest {
            self.shortest = self.shortest.min(round_trip);
        } else if let Some((earlier, _)) = earlier {
            self.shortest = self.shortest.min(earlier.max(round_trip));
        } else {
            self.surprise.get_or_insert((round_trip, now));
        }
    }

    /// A plain moving minimum would adopt the queue of a lasting overload. This one moves only
    /// while the node is idle. If it errs it errs long, and the next two probes correct that.
    fn note_longer(&mut self, round_trip: Duration, is_idle: bool, now: Moment) {
        let first = is_idle.then_some((round_trip, Duration::ZERO));
        let Some((least, idle_for)) = self.longer.take().or(first) else { return };
        let least = least.min(round_trip);
        let idle_for = idle_for + if is_idle { now.since(self.heard_at) } else { Duration::ZERO };
        if least <= self.shortest + SURPRISE {
            return;
        }
        if idle_for >= IDLE_LAG_LASTS {
            self.shortest = least;
        } else {
            self.longer = Some((least, idle_for));
        }
    }

    fn is_fresh(&self, now: Moment) -> bool {
        now < self.heard_at + READING_LIFE
    }

    fn lag(&self) -> Duration {
        self.latest[0].min(self.latest[1]).saturating_sub(self.shortest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ARREARS: Duration = Duration::from_millis(300);

    fn at(milliseconds: u64) -> Moment {
        Moment(0) + Duration::from_millis(milliseconds)
    }

    #[test]
    fn a_leaders_arrears_count_only_while_the_next_probe_would_soon_correct_them() {
        let mut lag = Lag::default();
        lag.handle_echo(0, at(0), Duration::ZERO, ARREARS, at(60));
        assert_eq!(lag.current(at(60)), Duration::ZERO);

        lag.watch_closely(true, at(100));
        lag.handle_echo(0, at(90), Duration::ZERO, ARREARS, at(150));
        assert_eq!(lag.current(at(150)), Duration::ZERO);
        lag.handle_echo(0, at(100), Duration::ZERO, ARREARS, at(160));
        assert_eq!(lag.current(at(160)), ARREARS);
    }

    /// After round trips of 60 ms, those of 180 for ten seconds.
    fn after_longer_round_trips(is_idle: bool, probe_every: usize) -> Lag {
        let mut lag = Lag::default();
        lag.note_idle(is_idle);
        lag.watch_closely(true, at(0));
        lag.handle_echo(0, at(0), Duration::ZERO, Duration::ZERO, at(60));
        for sent in (100..10_000).step_by(probe_every) {
            lag.handle_echo(0, at(sent), Duration::ZERO, Duration::ZERO, at(sent + 180));
        }
        lag
    }

    #[test]
    fn a_link_that_is_longer_while_there_is_no_work_has_no_queue() {
        for probe_every in [25, 1_000] {
            let lag = after_longer_round_trips(true, probe_every);
            assert_eq!(lag.shortest_round_trip().as_millis(), 180);
        }
    }

    #[test]
    fn the_queue_of_a_lasting_overload_is_not_taken_for_the_link() {
        assert_eq!(after_longer_round_trips(false, 25).current(at(10_200)).as_millis(), 120);
    }

    #[test]
    fn probes_that_were_out_while_the_clock_stood_still_do_not_make_later_ones_look_late() {
        let mut lag = Lag::default();
        lag.watch_closely(true, at(0));
        let mut echo = |sent, heard| {
            lag.handle_echo(0, at(sent), Duration::ZERO, Duration::ZERO, at(heard));
            (lag.shortest_round_trip().as_millis(), lag.current(at(heard)).as_millis())
        };
        for (sent, heard) in [(0, 60), (75, 126), (100, 126), (125, 126), (150, 210), (175, 235)] {
            assert_eq!(echo(sent, heard), (60, 0));
        }
        // A link that has really got shorter.
        assert_eq!([echo(300, 320), echo(325, 345)], [(60, 0), (20, 0)]);
    }
}

//! The one rule by which a node batches: do a thing at once, unless it has been done since the last
//! tick, and otherwise at the next.
//!
//! A write or a wake-up costs far more than the message that it carries. Under this rule a quiet
//! node waits for nothing, and a busy one pays for each link once a tick, however much passes. All
//! of a node's throttles share its ticks, so one wake-up serves them all.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::Duration;

use hopwire_model::Moment;
use prometheus_client::metrics::counter::Counter;

/// Longer ticks save CPU and cost time, about ten intervals a transaction. That pays only once CPU
/// is short, and sooner beside a long link, where it hardly shows.
struct Pace {
    /// Each interval that a node can have is a multiple of the shorter, so their ticks coincide.
    calm: Duration,
    /// The interval doubles above each of these shares of the workers' time.
    busy_percents: &'static [u64],
}

const NEAR: Pace = Pace { calm: Duration::from_micros(500), busy_percents: &[50] };
const FAR: Pace = Pace { calm: Duration::from_millis(1), busy_percents: &[25, 40, 60] };
const FAR_WHILE_HOLDING_BACK: Duration = Duration::from_millis(16);
const LONG_ROUND_TRIP: Duration = Duration::from_millis(20);

/// A doubling lasts down to this part of its share. The gap is wider than what it saves, so a steady
/// load keeps one interval.
const LASTS_DOWN_TO_PERCENT: u64 = 70;
const REVIEW_EVERY: Duration = Duration::from_millis(200);
/// Beside a long link the interval also doubles above so many writes a second, until they are a third of
/// it. With many peers, packets fill a machine whose workers have little to do.
const WRITES_PER_SECOND_MAX: u64 = 6_000;
/// One endless program is no reason to make everyone else wait.
const WORK_COUNTED_MAX: Duration = Duration::from_millis(5);

/// How often a node ticks: less often beside a long link, and less often when it is busy.
pub struct Cadence {
    /// Nodes that share a clock would otherwise tick together, and each just miss the others.
    phase: u64,
    is_far: AtomicBool,
    doublings: AtomicUsize,
    doublings_for_writes: AtomicUsize,
    is_holding_back: AtomicBool,
    /// To peers' sockets.
    writes: Counter,
    review: Review,
}

/// Every worker writes it, so it shares no cache line with what they only read.
#[derive(Default)]
#[repr(align(128))]
struct Review {
    since: AtomicU64,
    worked_nanos: AtomicU64,
    writes_before: AtomicU64,
}

#[derive(Clone, Copy)]
pub struct Interval {
    nanos: u64,
    phase: u64,
}

impl Default for Cadence {
    fn default() -> Self {
        let (is_far, doublings, doublings_for_writes, writes, review) = Default::default();
        Self {
            phase: rand::random::<u32>().into(),
            is_far,
            doublings,
            doublings_for_writes,
            is_holding_back: false.into(),
            writes,
            review,
        }
    }
}

impl Cadence {
    pub fn new(writes: Counter) -> Self {
        Self { writes, ..Self::default() }
    }

    /// Takes the time to another region and back.
    pub fn follow(&self, round_trip: Duration) {
        self.is_far.store(round_trip >= LONG_ROUND_TRIP, Relaxed);
    }

    /// Requests are held back, since this node or a peer lags. Both pay for each packet between them,
    /// so beside a long link the interval is then the longest of all, however little this node has to do.
    pub fn note_admission(&self, is_holding_back: bool) {
        if self.is_holding_back.load(Relaxed) != is_holding_back {
            self.is_holding_back.store(is_holding_back, Relaxed);
        }
    }

    /// One of `threads` has been at work since `began`. That includes any time that it waited for
    /// a core, so a node whose machine is short of them is busy too.
    pub fn note_work(&self, threads: usize, began: Moment, now: Moment) {
        let Review { since, worked_nanos, writes_before } = &self.review;
        worked_nanos.fetch_add(now.since(began).min(WORK_COUNTED_MAX).as_nanos() as u64, Relaxed);
        let is_due = |since| (now >= Moment(since) + REVIEW_EVERY).then_some(now.0);
        if let Ok(since) = since.fetch_update(Relaxed, Relaxed, is_due) {
            let percent = 100 * worked_nanos.swap(0, Relaxed) / threads as u64 / (now.0 - since);
            let before = self.doublings.load(Relaxed);
            let is_passed = |&(step, &line): &(usize, &u64)| {
                100 * percent > line * if step < before { LASTS_DOWN_TO_PERCENT } else { 100 }
            };
            let passed = self.pace().busy_percents.iter().enumerate().take_while(is_passed);
            self.doublings.store(passed.count(), Relaxed);
            let writes = self.writes.get();
            let writes = writes.saturating_sub(writes_before.swap(writes, Relaxed));
            self.follow_writes(writes * 1_000_000_000 / (now.0 - since));
        }
    }

    fn follow_writes(&self, per_second: u64) {
        let before = self.doublings_for_writes.load(Relaxed);
        let doublings = match per_second {
            _ if !self.is_far.load(Relaxed) => 0,
            WRITES_PER_SECOND_MAX.. => FAR.busy_percents.len().min(before + 1),
            _ if 3 * per_second < WRITES_PER_SECOND_MAX => before.saturating_sub(1),
            _ => before,
        };
        self.doublings_for_writes.store(doublings, Relaxed);
    }

    pub fn interval(&self) -> Interval {
        if self.is_far() && self.is_holding_back.load(Relaxed) {
            return Interval { nanos: FAR_WHILE_HOLDING_BACK.as_nanos() as u64, phase: self.phase };
        }
        let calm = self.pace().calm.as_nanos() as u64;
        let doublings = self.doublings.load(Relaxed).max(self.doublings_for_writes.load(Relaxed));
        Interval { nanos: calm << doublings, phase: self.phase }
    }

    pub fn is_far(&self) -> bool {
        self.is_far.load(Relaxed)
    }

    pub fn is_busy(&self) -> bool {
        self.doublings.load(Relaxed) > 0
    }

    fn pace(&self) -> &'static Pace {
        if self.is_far() { &FAR } else { &NEAR }
    }
}

impl Interval {
    pub fn span(self) -> Duration {
        Duration::from_nanos(self.nanos)
    }

    /// The first tick at or after `moment`.
    pub fn tick(self, moment: Moment) -> Moment {
        let since_tick = (moment.0 % self.nanos + self.phase) % self.nanos;
        Moment(moment.0.saturating_add((self.nanos - since_tick) % self.nanos))
    }

    pub fn tick_after(self, moment: Moment) -> Moment {
        self.tick(moment + Duration::from_nanos(1))
    }

    /// Twice as often, and an eighth later, by when the workers have handed over a tick's answers.
    pub fn for_clients(self) -> Self {
        Self { nanos: self.nanos / 2, phase: self.phase + self.nanos - self.nanos / 8 }
    }
}

#[derive(Default)]
pub struct Throttle {
    last: Moment,
}

impl Throttle {
    /// When the batch leaves that something joins now.
    pub fn departure(&mut self, interval: Interval, now: Moment) -> Moment {
        if self.last < now {
            self.last = interval.tick_after(self.last).max(now);
        }
        self.last
    }
}

/// When something next needs attention, for any thread to read without a lock.
pub struct Deadline(AtomicU64);

impl Default for Deadline {
    fn default() -> Self {
        Self(AtomicU64::new(Moment::MAX.0))
    }
}

impl Deadline {
    pub fn get(&self) -> Moment {
        Moment(self.0.load(SeqCst))
    }

    pub fn lower_to(&self, moment: Moment) {
        // Mostly it is low enough, and reading leaves its cache line shared.
        if moment < self.get() {
            self.0.fetch_min(moment.0, SeqCst);
        }
    }

    /// Clears it if it has come. Of several threads, one is told so, and must then attend to it.
    pub fn take_if_due(&self, now: Moment) -> bool {
        self.0.fetch_update(SeqCst, SeqCst, |due| (due <= now.0).then_some(Moment::MAX.0)).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn arrivals(gap: Duration) -> impl Iterator<Item = Moment> {
        (0..1000).map(move |count| Moment::default() + Duration::from_secs(1) + gap * count)
    }

    #[test]
    fn what_comes_seldom_leaves_at_once() {
        let (mut throttle, interval) = (Throttle::default(), Cadence::default().interval());
        let mut arrivals = arrivals(interval.span() * 11 / 10);
        assert!(arrivals.all(|now| throttle.departure(interval, now) == now));
    }

    #[test]
    fn what_comes_often_leaves_once_an_interval_and_waits_no_longer() {
        let (mut throttle, interval) = (Throttle::default(), Cadence::default().interval());
        let mut departures = BTreeSet::new();
        for now in arrivals(interval.span() / 10) {
            let departure = throttle.departure(interval, now);
            assert!((now..now + interval.span()).contains(&departure));
            departures.insert(departure);
        }
        assert!((100..=102).contains(&departures.len()), "{}", departures.len());
    }

    /// The interval in µs, after each of four threads has worked so many ms of every `period`.
    fn interval_after(cadence: &Cadence, now: &mut Moment, (worked, period): (u64, u64)) -> u128 {
        for _ in 0..1000 / period {
            *now = *now + Duration::from_millis(period);
            (0..4).for_each(|_| cadence.note_work(4, Moment(now.0 - worked * 1_000_000), *now));
        }
        cadence.interval().span().as_micros()
    }

    #[test]
    fn the_interval_doubles_beside_a_long_link_and_again_while_the_node_is_busy() {
        let (cadence, mut now) = (Cadence::default(), Moment::default());
        assert_eq!(interval_after(&cadence, &mut now, (1, 10)), 500);
        assert_eq!(interval_after(&cadence, &mut now, (3, 4)), 1000);
        assert_eq!(interval_after(&cadence, &mut now, (1, 10)), 500);
        cadence.follow(Duration::from_millis(60));
        // The same loads give a longer interval on the way down than on the way up.
        for (worked, micros) in [(2, 1000), (3, 2000), (5, 4000), (3, 4000), (2, 2000), (1, 1000)] {
            assert_eq!(interval_after(&cadence, &mut now, (worked, 10)), micros, "{worked}");
        }
        assert_eq!(interval_after(&cadence, &mut now, (3, 4)), 8000);
        assert_eq!(interval_after(&cadence, &mut now, (4, 10)), 4000);
    }

    #[test]
    fn a_node_that_writes_to_many_peers_at_every_tick_ticks_less_often() {
        let (cadence, mut now) = (Cadence::default(), Moment::default());
        cadence.follow(Duration::from_millis(60));
        for (peers, millis) in [(5, 1), (10, 2), (30, 8), (1, 1)] {
            let end = now + Duration::from_secs(2);
            while now < end {
                now = now + cadence.interval().span();
                cadence.writes.inc_by(peers);
                cadence.note_work(4, now, now);
            }
            assert_eq!(cadence.interval().span().as_millis(), millis, "{peers}");
        }
    }

    #[test]
    fn beside_a_long_link_ticks_are_longest_while_requests_are_held_back() {
        let cadence = Cadence::default();
        let micros = |is_holding_back| {
            cadence.note_admission(is_holding_back);
            cadence.interval().span().as_micros()
        };
        assert_eq!(micros(true), 500);
        cadence.follow(Duration::from_millis(60));
        assert_eq!([true, false].map(micros), [16_000, 1_000]);
    }

    #[test]
    fn long_turns_do_not_make_a_node_busy() {
        let (cadence, mut now) = (Cadence::default(), Moment::default());
        assert_eq!(interval_after(&cadence, &mut now, (100, 100)), 500);
    }
}

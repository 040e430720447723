//! The governor in front of a model of a node.

use std::collections::VecDeque;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::*;

const STEPS_PER_PERIOD: u32 = 10;
const STEP: Duration = PERIOD.checked_div(STEPS_PER_PERIOD).unwrap();
/// In a step.
const CAPACITY: usize = 50;
/// From a request's leaving the queue until its answer, and until the lag that it met is known.
const DELAY_STEPS: usize = 20;

struct Node {
    governor: Governor,
    random: ChaCha8Rng,
    /// Of callers' numbers.
    queue: VecDeque<usize>,
    under_way: VecDeque<(Vec<usize>, Duration)>,
    open: [usize; 3],
    worst_lag: Duration,
    now: Moment,
}

impl Node {
    fn new() -> Self {
        Self {
            governor: Governor::new(Tolerance::default()),
            random: ChaCha8Rng::seed_from_u64(1),
            queue: VecDeque::new(),
            under_way: vec![Default::default(); DELAY_STEPS].into(),
            open: [0; 3],
            worst_lag: Duration::ZERO,
            now: Moment(0),
        }
    }

    /// Returns how many of each caller's requests were admitted in an average step.
    fn offer<const N: usize>(&mut self, offered: [usize; N], periods: u32) -> [usize; N] {
        let (mut admitted, steps) = ([0; N], (periods * STEPS_PER_PERIOD) as usize);
        self.worst_lag = Duration::ZERO;
        for _ in 0..steps {
            for (caller, &count) in offered.iter().enumerate() {
                admitted[caller] += (0..count).filter(|_| self.admit(caller)).count();
            }
            self.work();
        }
        admitted.map(|total| total / steps)
    }

    fn admit(&mut self, caller: usize) -> bool {
        let is_admitted =
            self.governor.admits(Priority::behind(self.open[caller], &mut self.random));
        if is_admitted {
            self.open[caller] += 1;
            self.queue.push_back(caller);
        }
        is_admitted
    }

    fn work(&mut self) {
        let begun = self.queue.drain(..CAPACITY.min(self.queue.len())).collect();
        self.under_way.push_back((begun, STEP * (self.queue.len() / CAPACITY) as u32));
        let (answered, lag) = self.under_way.pop_front().unwrap();
        answered.into_iter().for_each(|caller| self.open[caller] -= 1);
        self.worst_lag = self.worst_lag.max(lag);
        self.now = self.now + STEP;
        self.governor.tick(lag, self.now);
    }
}

#[test]
fn nothing_is_refused_below_capacity() {
    assert_eq!(Node::new().offer([CAPACITY - 1], 100), [CAPACITY - 1]);
}

#[test]
fn at_three_times_capacity_the_node_stays_busy_and_its_queue_short() {
    let mut node = Node::new();
    node.offer([3 * CAPACITY], 40);
    assert!(node.worst_lag < Duration::from_millis(500), "{:?}", node.worst_lag);
    let [admitted] = node.offer([3 * CAPACITY], 200);
    assert!(admitted >= CAPACITY * 95 / 100, "{admitted}");
    assert!(node.worst_lag < 2 * Tolerance::default().lag, "{:?}", node.worst_lag);
}

#[test]
fn a_flood_slows_the_flooder_and_not_the_others() {
    let mut node = Node::new();
    node.offer([500, 10, 5], 100);
    let [flooder, large, small] = node.offer([500, 10, 5], 200);
    assert_eq!((large, small), (10, 5));
    assert!(flooder < CAPACITY, "{flooder}");
}

#[test]
fn the_bar_is_lifted_within_two_seconds_of_a_floods_end() {
    let mut node = Node::new();
    node.offer([3 * CAPACITY], 100);
    node.offer([CAPACITY * 9 / 10], 40);
    assert_eq!(node.governor.threshold(), None);
}

#[test]
fn lag_that_a_trickle_of_requests_cannot_have_caused_bars_nothing() {
    let mut governor = Governor::new(Tolerance::default());
    for period in 1..100 {
        assert!(governor.admits(Priority::threshold_at(period as usize)));
        governor.tick(Duration::from_secs(1), Moment(0) + PERIOD * period);
    }
}

#[test]
fn a_few_programs_of_many_hops_are_no_trickle() {
    let threshold = |hops| {
        let mut governor = Governor::new(Tolerance::default());
        governor.weigh(hops);
        for period in 1..10 {
            (100..105).for_each(|open| _ = governor.admits(Priority::threshold_at(open)));
            governor.tick(Duration::from_millis(200), Moment(0) + PERIOD * period);
        }
        governor.threshold()
    };
    assert!(threshold(4).is_none() && threshold(24).is_some());
}

#[test]
fn one_long_hiccup_costs_the_largest_caller_only_half_of_its_window() {
    let mut governor = Governor::new(Tolerance::default());
    for open in [[1; 80].as_slice(), &[200; 20]].concat() {
        governor.admits(Priority::threshold_at(open));
    }
    governor.tick(Duration::from_millis(400), Moment(0) + PERIOD);
    assert_eq!(governor.threshold(), Some(Priority::threshold_at(100)));
}

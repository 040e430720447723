//! Timeouts, limits and retention drawn at random, as FoundationDB's `BUGGIFY` does, so that what a
//! real cluster does once a month is common.

use std::time::Duration;

use hopwire_node::{Limits, Timing};
use hopwire_task::timing::DATED_AHEAD_MAX;
use rand::Rng;

use crate::chance::{Chance, ms};
use crate::plan::{Plan, Stream};

pub(crate) const SMALL_LANE: u64 = 200_000;

impl Plan {
    /// Each of the three is drawn by itself, and a quarter of the seeds keep all the defaults.
    pub(crate) fn with_knobs_turned(mut self) -> Self {
        let random = &mut self.random(Stream::Knobs);
        if random.random_bool(0.25) {
            return self;
        }
        if random.random_bool(0.6) {
            self.timing = draw_timing(self.slowest_vote(), random);
            self.has_drawn_timing = true;
            self.has_mixed_timing = random.random_bool(0.3);
        }
        if random.random_bool(0.6) {
            self.limits = draw_limits(self.cluster.controllers.into(), random);
            // A replica's share must last for one snapshot, or its peer needs another for ever.
            let shares = u64::from(self.cluster.controllers + 1) * 10_000;
            self.log_memory_bytes = random.pick(&[shares, self.log_memory_bytes]);
        }
        if random.random_bool(0.6) {
            let retention = ms(random.pick(&[3_000, 3_000, 6_000, 20_000]));
            self.timing.receipt_retention = retention;
            self.timing.vote_cutoff = self.timing.vote_cutoff.min(retention / 2);
        }
        self
    }

    /// Whether a lane may give up on an object that one transaction holds until its date. The usual
    /// patience is never excused.
    pub(crate) fn has_impatient_lanes(&self) -> bool {
        let usual = Timing::default().lane.patience;
        self.timing.lane.patience < usual.min(DATED_AHEAD_MAX + self.slowest_vote())
    }

    /// To a leader and back, to its followers and back, and two syncs, when nothing is wrong.
    pub(crate) fn slowest_vote(&self) -> Duration {
        4 * (self.link_delay + self.wake_delay) + 20 * self.turn_cost + 6 * self.sync_delay + ms(30)
    }
}

/// Keeps to the relations that [`Timing`] names, since a healed cluster must make progress.
fn draw_timing(vote: Duration, random: &mut impl Rng) -> Timing {
    let mut vary = |usual: Duration, least: Duration| {
        usual.mul_f64(random.pick(&[0.05, 0.3, 1.0, 1.0, 2.0])).max(least)
    };
    let usual = Timing::default();
    let withdraw_after = vary(usual.withdraw_after, vote);
    let inquire_after = vary(usual.inquire_after, withdraw_after + ms(10));
    let ahead_within = vary(usual.ahead_within, ms(1));
    let relaunch_after = vary(usual.relaunch_after, ahead_within + ms(10));
    let lane = hopwire_lane::Timing {
        renew_every: vary(usual.lane.renew_every, vote / 4),
        keep_copies: vary(usual.lane.keep_copies, vote),
        patience: vary(usual.lane.patience, 2 * vote),
        grant_patience: vary(usual.lane.grant_patience, ms(1)),
    };
    let timing = Timing {
        ping_every: vary(usual.ping_every, vote / 2),
        watch_for: vary(usual.watch_for, ms(1)),
        probe_every: vary(usual.probe_every, ms(1)),
        resend_after: vary(usual.resend_after, vote / 4),
        relaunch_after,
        ahead_within,
        run_patience: vary(usual.run_patience, 2 * vote),
        election_patience: vary(usual.election_patience, ms(1)),
        withdraw_after,
        inquire_after,
        reservation_life: vary(usual.reservation_life, lane.renew_every + vote),
        lane_timeout: vary(usual.lane_timeout, 2 * lane.patience + vote),
        avoid_lane_for: vary(usual.avoid_lane_for, ms(1)),
        mark_life: vary(usual.mark_life, ms(1)).min(usual.mark_life),
        lane,
        give_up_after: vary(usual.give_up_after, 4 * vote),
        survey_timeout: vary(usual.survey_timeout, ms(1)),
        delivery_timeout: vary(usual.delivery_timeout, 4 * vote),
        vote_cutoff: vary(usual.vote_cutoff, inquire_after + vote).min(usual.vote_cutoff),
        forget_every: vary(usual.forget_every, ms(10)),
        ask_copy_every: vary(usual.ask_copy_every, ms(10)),
        archive_retry_after: (2 * inquire_after).min(usual.archive_retry_after),
        ..usual
    };
    // The shortest of these waits leave no time for a detour, once the cluster is healed.
    let votes =
        [withdraw_after, lane.patience / 2, timing.run_patience / 2, timing.give_up_after / 4];
    let allows_detours = votes.into_iter().all(|allowed| allowed >= 2 * vote);
    if allows_detours { timing } else { Timing { avoid_link_for: Duration::ZERO, ..timing } }
}

fn draw_limits(controllers: usize, random: &mut impl Rng) -> Limits {
    let usual = Limits::default();
    let deliveries = random.pick(&[1, 2, usual.deliveries]);
    let earned_deliveries = [0, 4].get(deliveries - 1).copied().unwrap_or(usual.earned_deliveries);
    let limits = Limits {
        // Letters alone must not fill a gateway, or a healed cluster could turn a call away.
        transactions: (deliveries * controllers + earned_deliveries) * controllers
            + random.pick(&[1, 4, usual.transactions]),
        reads: random.pick(&[2, 4, usual.reads]),
        early_reports: random.pick(&[1, usual.early_reports]),
        waiters: random.pick(&[2, 8, usual.waiters]),
        stranded_requests: random.pick(&[1, 4, usual.stranded_requests]),
        requests_per_turn: usual.requests_per_turn,
        waiting_bytes: usual.waiting_bytes,
        backlog_bytes: random.pick(&[1, 4_000, usual.backlog_bytes]),
        deliveries,
        spare_deliveries: if deliveries == usual.deliveries { usual.spare_deliveries } else { 0 },
        earned_deliveries,
        long_line: usual.long_line,
        inquiries_per_tick: random.pick(&[1, usual.inquiries_per_tick]),
        inquiries_per_round: usual.inquiries_per_round,
        copy_bytes: usual.copy_bytes,
        votes_without_time: random.pick(&[1, 4, usual.votes_without_time]),
        entry_bytes: random.pick(&[1, 1_000, usual.entry_bytes]),
        reads_between_turns: random.pick(&[0, 2, usual.reads_between_turns]),
        unbroken_fuel: None,
        letters: usual.letters,
        lane_fuel_per_turn: random.pick(&[1, 80_000, 200_000, usual.lane_fuel_per_turn]),
        lane: hopwire_lane::Limits {
            capacity: random.pick(&[SMALL_LANE, usual.lane.capacity, usual.lane.capacity]),
            batch_transactions: random.pick(&[1, 3, usual.lane.batch_transactions]),
            batch_bytes: random.pick(&[500, usual.lane.batch_bytes]),
            crowd: usual.lane.crowd,
        },
        lease: usual.lease,
    };
    // In one seed of six, two transactions crowd a lane, and six have it look for side lanes.
    let is_crowded = limits.inquiries_per_tick == 1 && limits.reads_between_turns == 0;
    let crowd = if is_crowded { 2 } else { usual.lane.crowd };
    // Where eight may wait at each replica, a payer has room for twelve on the whole node.
    Limits {
        waiting_bytes: if limits.waiters == 8 { 200_000 } else { usual.waiting_bytes },
        long_line: if limits.inquiries_per_tick == 1 { 0 } else { usual.long_line },
        unbroken_fuel: (limits.early_reports == 1).then_some(10_000),
        lane: hopwire_lane::Limits { crowd, ..limits.lane },
        ..limits
    }
}

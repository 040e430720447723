//! What is leased, what that saves, and what it costs a writer. [`crate::lease_rules`] has the races.

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_check::probe;
use hopwire_directory::{Command, Switch};
use hopwire_model::{ControllerId, NodeId, Record};
use hopwire_node::Request;
use hopwire_protocol::{Answer, Counter, Receipt, Ticket};
use hopwire_sim::world::{Death, FOUNDER, Notice, Sign, World};
use hopwire_sim::{Plan, await_drained};
use serde_json::json;

use crate::shares::{by, stage_post};
use crate::stage::*;

pub const OWNER: ControllerId = ControllerId(0);

/// A cell on each controller, of which many read the first.
pub struct Play {
    pub world: World,
    pub cells: [String; 3],
    /// Where the readers' requests go, in turn.
    pub gateways: Vec<NodeId>,
    pub gap: Duration,
    asked: BTreeMap<Ticket, Duration>,
    answers: BTreeMap<Ticket, (Answer, Duration)>,
}

/// It leases whatever it once sees read, and keeps that leased.
pub fn eager(mut plan: Plan) -> Plan {
    (plan.limits.lease.reads, plan.limits.lease.reads_per_append) = (1, 0);
    (plan.timing.lease.appends_apart, plan.timing.lease.unread_for) = (ms(0), ms(5_000));
    plan
}

pub fn usual() -> Plan {
    Plan::ordinary(1, 3)
}

impl Play {
    pub fn new(plan: Plan) -> Self {
        let mut world = stage_planned(plan);
        let (cells, (asked, answers)) = (open_cells(&mut world), Default::default());
        Self { world, cells, gateways: DIRECTORY.into(), gap: ms(2), asked, answers }
    }

    /// With its first cell leased.
    pub fn leased(plan: Plan) -> Self {
        let mut play = Self::new(plan);
        play.read_until(|play| play.times(Counter::CommittedUnderLease) > 20);
        play
    }

    /// A transaction that is addressed to the cell of controller `home`. `$0` is the first cell.
    pub fn request(&self, home: usize, steps: &[&str]) -> Request {
        let name = |step: &&str| {
            (0..3).fold(step.to_string(), |it, n| it.replace(&format!("${n}"), &self.cells[n]))
        };
        let key = self.asked.len().to_string();
        send(&self.cells[home], probe::RUN, &Vec::from_iter(steps.iter().map(name)), &key)
    }

    pub fn begin(&mut self, gateway: NodeId, home: usize, steps: &[&str]) -> Ticket {
        let ticket = self.world.request(gateway, self.request(home, steps)).expect("it is up");
        self.asked.insert(ticket, self.world.now());
        ticket
    }

    pub fn wait(&mut self, span: Duration) {
        let deadline = self.world.now() + span;
        while let Some(notice) = self.world.run_until(deadline) {
            if let Notice::Answered(ticket, answer) = notice
                && let Some(asked_at) = self.asked.get(&ticket)
            {
                self.answers.insert(ticket, (answer, self.world.now() - *asked_at));
            }
        }
    }

    /// Keeps sending transactions with these steps to the second cell.
    pub fn stream(&mut self, steps: &[&str], span: Duration) -> Vec<Ticket> {
        let count = span.div_duration_f64(self.gap).ceil() as usize;
        let send = |_| {
            let ticket =
                self.begin(self.gateways[self.asked.len() % self.gateways.len()], 1, steps);
            self.wait(self.gap);
            ticket
        };
        (0..count).map(send).collect()
    }

    pub fn read_for(&mut self, span: Duration) -> Vec<Ticket> {
        self.stream(&["read $0"], span)
    }

    #[track_caller]
    pub fn read_until(&mut self, is_over: impl Fn(&Self) -> bool) {
        let deadline = self.world.now() + ms(10_000);
        while !is_over(self) {
            assert!(self.world.now() < deadline, "it never came to that");
            self.read_for(ms(10));
        }
    }

    pub fn times(&self, counter: Counter) -> u64 {
        self.world.coverage().times(counter)
    }

    pub fn is_answered(&self, ticket: Ticket) -> bool {
        self.answers.contains_key(&ticket)
    }

    /// With how long it took.
    #[track_caller]
    pub fn receipt(&mut self, ticket: Ticket) -> (Receipt, Duration) {
        while !self.is_answered(ticket) {
            self.wait(ms(1));
        }
        match &self.answers[&ticket] {
            (Answer::Settled { receipt, .. }, took) => (Receipt::clone(receipt), *took),
            (other, took) => panic!("after {took:?}: {other:?}"),
        }
    }

    pub fn records(&mut self, tickets: &[Ticket]) -> Vec<Record> {
        tickets.iter().map(|&ticket| self.receipt(ticket).0.record).collect()
    }

    pub fn slowest(&mut self, tickets: &[Ticket]) -> Duration {
        tickets.iter().map(|&ticket| self.receipt(ticket).1).max().unwrap_or_default()
    }

    pub fn share_leased(&mut self, tickets: &[Ticket]) -> f64 {
        let leased = self.records(tickets).iter().filter(|it| !it.leased.is_empty()).count();
        leased as f64 / tickets.len() as f64
    }

    /// What it appends to, it then learns to be leased only from a vote.
    pub fn deafen(&mut self, node: NodeId) {
        self.world.network.deaf_to.extend([(node, Sign::LeaseTable), (node, Sign::LeaseRenewal)]);
    }

    pub fn switch(&mut self, is_on: bool) {
        let command = Command::SetSwitch { switch: Switch::Leases, is_on };
        self.world.request(GATEWAY, Request::Command(command, FOUNDER));
    }

    /// Demands that every read under a lease was true, and that nothing is left of any.
    pub fn end(mut self) {
        self.wind_down();
    }

    /// And that the race which was meant took place.
    #[track_caller]
    pub fn end_having_seen(mut self, counter: Counter) {
        self.wind_down();
        assert!(self.times(counter) > 0, "it never came to {counter:?}");
    }

    fn wind_down(&mut self) {
        let calm_at = self.world.heal();
        self.wait(calm_at.saturating_sub(self.world.now()) + ms(5_000));
        await_drained(&mut self.world);
        self.world.demand_a_whole_record();
    }
}

#[test]
fn a_new_object_that_hundreds_read_each_second_is_leased_and_its_owner_seldom_votes() {
    let mut play = Play::new(usual());
    play.read_for(ms(4_000));
    let votes_before = play.times(Counter::VotedYes);
    let readers = play.read_for(ms(2_000));
    assert!((0.96..1.0).contains(&play.share_leased(&readers)));
    assert!(play.times(Counter::VotedYes) - votes_before < 1_100);
    for record in play.records(&readers).iter().filter(|record| !record.leased.is_empty()) {
        assert_eq!((record.hops, record.attempts, record.leased[0].seq.0), (0, 1, 1));
    }
    play.end();
}

#[test]
fn what_few_read_or_is_often_appended_to_or_is_only_addressed_is_not_leased() {
    let mut play = Play::new(usual());
    play.stream(&["read $1"], ms(4_000));
    play.gap = ms(20);
    play.read_for(ms(20_000));
    play.gap = ms(2);
    for _ in 0..3 {
        play.begin(GATEWAY, 2, &["force $2 $0 1"]);
        play.wait(ms(200));
        play.read_for(ms(5_000));
    }
    assert_eq!(play.times(Counter::LeaseGranted), 0);
    // It is, once it has been read some ten thousand times since.
    play.read_for(ms(30_000));
    assert_eq!(play.times(Counter::LeaseGranted), 1);
}

#[test]
fn an_owner_goes_to_sleep_once_its_leases_are_no_longer_read() {
    let mut play = Play::leased(usual());
    play.wait(ms(20_000));
    for node in play.world.replicas(OWNER) {
        let replica = play.world.replica(node, OWNER).unwrap();
        assert!(replica.consensus.asleep && replica.leases == 0, "{replica:?}");
    }
}

#[test]
fn readers_wait_through_a_rare_write_and_stay_away_from_the_owner() {
    for (home, writers) in [(0, 1), (2, 1), (0, 2)] {
        for offset in [0, 80, 160] {
            let mut play = Play::leased(eager(usual()));
            play.read_for(ms(1_000 + offset));
            let begin = |gateway| play.begin(gateway, home, &["append $0"]);
            let writers = Vec::from_iter(DIRECTORY[..writers].iter().copied().map(begin));
            let readers = play.read_for(ms(2_500));
            let (writing, reading) = (play.slowest(&writers), play.slowest(&readers));
            println!("{} writers: {writing:?}, and the slowest reader {reading:?}", writers.len());
            assert!(writing < ms(1_600) && reading < ms(800));
            assert!(play.share_leased(&readers) > 0.95);
            assert_eq!(play.times(Counter::LeaseResumed), 1);
            play.end();
        }
    }
}

#[test]
fn a_write_takes_under_a_second_wherever_in_the_term_it_comes() {
    for offset in [0, 50, 100] {
        let mut play = Play::leased(eager(usual()));
        play.read_for(ms(1_000 + offset));
        let writer = play.begin(GATEWAY, 2, &["append $0"]);
        play.read_for(ms(1_000));
        assert!(play.is_answered(writer));
        play.end();
    }
}

#[test]
fn a_write_that_is_not_rare_ends_the_lease() {
    let mut play = Play::leased(usual());
    let first = play.begin(GATEWAY, 0, &["append $0"]);
    let readers = play.read_for(ms(2_000));
    assert!(play.slowest(&[first]) < ms(1_400) && play.slowest(&readers) < ms(800));
    let second = play.begin(GATEWAY, 0, &["append $0"]);
    let readers = play.read_for(ms(1_000));
    assert!(play.slowest(&[second]) < ms(500) && play.share_leased(&readers) == 0.0);
    play.end();
}

#[test]
fn a_writer_that_never_comes_back_costs_the_readers_one_wait() {
    let mut play = Play::leased(eager(usual()));
    let gateway = near(&play.world, 2);
    play.begin(gateway, 0, &["append $0"]);
    play.read_until(|play| play.times(Counter::LeaseRecalled) == 1);
    play.world.crash(gateway, Death::Killed, ms(100));
    let during = play.read_for(ms(3_500));
    let after = play.read_for(ms(500));
    let (slowest, share) = (play.slowest(&during), play.share_leased(&after));
    assert!(slowest < ms(1_000) + DATING + 2 * BACKING && share > 0.95, "{slowest:?} {share}");
    play.end();
}

#[test]
fn a_reader_does_not_wait_on_for_renewals_that_all_come_too_late() {
    let mut plan = eager(usual());
    plan.timing.lease.term = plan.timing.lease.margin;
    let mut play = Play::new(plan);
    play.read_until(|play| play.times(Counter::ReaderAwaitedLease) > 0);
    let readers = play.read_for(ms(1_000));
    let slowest = play.slowest(&readers);
    assert!(slowest < ms(450) + DATING + 2 * BACKING, "{slowest:?}");
    play.end();
}

/// Each write to it would then wait for the lease to end.
#[test]
fn one_member_cannot_get_anothers_object_leased_by_reading_it_but_many_can() {
    for (members, is_leased) in [(1, false), (8, true)] {
        let mut plan = eager(usual());
        (plan.limits.lease.sample, plan.limits.lease.reads) = (2, 100);
        let (mut world, [quiet, own, _]) = stage_post(plan);
        for key in 0..1_000 {
            // It writes what is there already, which is to read it.
            let (firm, arguments) =
                (format!("f{}", key % members), json!({"boxes": [quiet], "bytes": 0}));
            world.request(GATEWAY, by(&firm, &own, "write", arguments, &key.to_string()));
            world.run_for(ms(2));
        }
        assert_eq!(
            world.coverage().times(Counter::LeaseGranted) > 0,
            is_leased,
            "{members} members"
        );
    }
}

#[test]
fn an_operator_can_switch_leases_off_and_on() {
    let mut play = Play::leased(eager(usual()));
    play.switch(false);
    let during = play.read_for(ms(2_000));
    let writer = play.begin(GATEWAY, 2, &["force $2 $0 1"]);
    let after = play.read_for(ms(1_000));
    let slowest = [play.slowest(&during), play.slowest(&[writer])];
    assert!(slowest.iter().all(|&it| it < ms(150) + DATING + 2 * BACKING), "{slowest:?}");
    assert_eq!(play.share_leased(&after), 0.0);
    play.switch(true);
    play.read_for(ms(2_000));
    let again = play.read_for(ms(500));
    assert!(play.share_leased(&again) > 0.95);
    play.end();
}

#[test]
fn a_region_keeps_its_leases_when_it_loses_the_owners_follower() {
    let mut play = Play::leased(eager(usual()));
    let follower = near(&play.world, 0);
    assert_ne!(follower, leader(&play.world, 0));
    play.gateways = vec![GATEWAY];
    play.world.crash(follower, Death::PowerCut, ms(6_000));
    play.read_for(ms(3_000));
    let readers = play.read_for(ms(1_000));
    let is_at_home = |record: &&Record| !record.leased.is_empty() && record.hops == 0;
    assert!(play.records(&readers).iter().filter(is_at_home).count() > 475);
    let slowest = play.slowest(&readers);
    // Those in the sample go to the owner, whose vote and seal each wait for the directory's log.
    assert!(slowest < DATING + ms(200) + SEALING + 2 * ms(90), "{slowest:?}");
    play.end();
}

/// Whether its gateway knows of the lease, or it learns from the fall of its batch.
#[test]
fn a_lane_reads_under_no_lease_and_its_writer_waits_outside() {
    for knows in [true, false] {
        let mut play = Play::new(eager(usual()));
        let gateway = near(&play.world, 2);
        if !knows {
            play.deafen(gateway);
        }
        play.read_until(|play| play.times(Counter::CommittedUnderLease) > 20);
        let contend = ["read $0", "append $1"];
        play.stream(&contend, ms(1_000));
        let writer = play.begin(gateway, 1, &["append $1", "append $0"]);
        let others = play.stream(&contend, ms(2_000));
        let (writer, slowest) = (play.slowest(&[writer]), play.slowest(&others));
        let limit = ms(500) + 3 * (SEALING + 2 * BACKING);
        assert!(writer < ms(2_000) && slowest < limit, "{writer:?} {slowest:?}");
        assert_eq!(play.share_leased(&others), 0.0);
        assert_eq!(play.times(Counter::BatchFell), u64::from(!knows));
        play.end();
    }
}

#[test]
fn a_snapshot_transaction_reads_under_a_lease_only_at_a_cut_that_it_covers() {
    let mut play = Play::leased(eager(usual()));
    let mut queries = Vec::new();
    for turn in 0..300 {
        if turn == 20 {
            play.begin(GATEWAY, 0, &["append $0"]);
        }
        queries.push(play.begin(DIRECTORY[turn % 3], 1, &["read $0", "balance $2"]));
        play.stream(&["read $0", "force $1 $2 1"], ms(10));
    }
    assert!(play.share_leased(&queries) > 0.8 && play.times(Counter::RanAtSnapshot) > 250);
    play.end();
}

#[test]
fn a_letter_is_delivered_under_a_lease_or_waits_for_it_to_end() {
    let mut play = Play::leased(eager(usual()));
    play.wait(ms(300));
    let before = play.times(Counter::CommittedUnderLease);
    play.begin(GATEWAY, 1, &["post $2 now read $0", "post $2 now append $0"]);
    play.wait(ms(2_000));
    assert_eq!(play.times(Counter::CommittedUnderLease) - before, 1);
    assert_eq!(play.times(Counter::WriterAwaitedLease), 1);
    assert_eq!(history(&mut play.world, &play.cells[0]).len(), 2);
    play.end();
}

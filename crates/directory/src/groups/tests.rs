use std::time::Duration;

use hopwire_consensus::{Claimant, Incarnation, Landmark, Members, TermRequest};
use hopwire_model::{LogPosition, Moment, Reason, ReplicaSet};

use super::*;

const CONTROLLER: ControllerId = ControllerId(0);

struct Stage {
    catalog: Catalog,
    records: Records,
}

fn landmark(term: u64, index: u64, members: Members, is_awaited: bool) -> GroupRequest {
    let landmark = Landmark { position: LogPosition { term, index }, members };
    GroupRequest::Landmark { landmark, is_awaited }
}

fn any_landmark(index: u64, is_awaited: bool) -> GroupRequest {
    landmark(2, index, Members::default(), is_awaited)
}

fn full(epoch: u32, replicas: ReplicaSet) -> Members {
    Members { epoch, replicas, named: vec![Incarnation(7); 3] }
}

fn at(millis: u64) -> Moment {
    Moment(1_000_000_000) + Duration::from_millis(millis)
}

impl Stage {
    /// The controller's first replica leads term 10.
    fn new() -> Self {
        let mut stage = Self { catalog: Catalog::example(), records: Records::default() };
        stage.records.found(stage.catalog.placement());
        let replicas = stage.replicas().hosted;
        let by = Claimant { replica: replicas[0], incarnation: full(1, replicas).named[0] };
        let last = stage.records.get(CONTROLLER).unwrap().landmark.position;
        stage.submit(GroupRequest::Claim(TermRequest { term: 10, by, last, votes: Vec::new() }));
        stage
    }

    fn replicas(&self) -> hopwire_model::Replicas {
        *self.catalog.placement().replicas(CONTROLLER)
    }

    fn submit(&mut self, request: GroupRequest) -> LogPosition {
        let submission = Submission { controller: CONTROLLER, node: NodeId(0), request };
        self.records.apply(&submission, &mut self.catalog);
        self.records.get(CONTROLLER).unwrap().landmark.position
    }
}

#[test]
fn the_newcomer_of_an_overtaken_order_is_dropped_unless_a_landmark_has_listed_it() {
    for is_listed in [false, true] {
        let mut stage = Stage::new();
        let (old, group, reason) = (stage.replicas().hosted, CONTROLLER.into(), Reason::Dead);
        let free = stage.catalog.placement().nodes().filter(|&it| old.on(it).is_none());
        let mut wanted = Vec::new();
        for (after, heir) in Vec::from_iter((1..3).zip(free)) {
            let nodes = vec![old[0].node, old[1].node, heir];
            let order = Step::Order { group, after, nodes, leader: heir, reason };
            stage.catalog.take_step(order).unwrap();
            wanted.push(stage.replicas().wanted);
        }
        if is_listed {
            stage.submit(landmark(10, 5, Members::short(2, wanted[0]), true));
        }
        stage.records.drop_abandoned(&mut stage.catalog);
        assert_eq!(stage.replicas().hosted.len(), if is_listed { 5 } else { 4 });
        let late = stage.submit(landmark(10, 6, Members::short(2, wanted[0]), true));
        assert_eq!(late.index == 6, is_listed);
    }
}

#[test]
fn a_move_redirects_at_any_landmark_and_drops_a_replica_only_at_a_full_one() {
    let mut stage = Stage::new();
    let old = stage.replicas().hosted;
    let newcomer = stage.catalog.placement().nodes().find(|&it| old.on(it).is_none()).unwrap();
    let (nodes, group) = (vec![old[0].node, old[1].node, newcomer], CONTROLLER.into());
    let order = Step::Order { group, after: 1, leader: nodes[0], nodes, reason: Reason::Load };
    stage.catalog.take_step(order).unwrap();
    let new = stage.replicas().wanted;

    stage.submit(landmark(10, 5, full(1, old), true));
    assert_eq!((stage.replicas().serving, stage.replicas().hosted), (old, old.union(new)));
    stage.submit(landmark(10, 6, Members::short(2, new), true));
    assert_eq!((stage.replicas().serving, stage.replicas().hosted), (new, old.union(new)));
    stage.submit(landmark(10, 7, full(2, new), true));
    assert_eq!((stage.replicas().hosted, stage.replicas().is_moving()), (new, false));
    assert_eq!(
        stage.submit(landmark(10, 8, full(1, old), true)).index,
        7,
        "it lists a dropped one"
    );
}

#[test]
fn a_child_has_a_record_from_its_order_on() {
    let mut stage = Stage::new();
    let child = ControllerId(stage.catalog.placement().controller_ids().len() as u16);
    assert!(stage.records.reply(child, &stage.catalog).is_none());
    stage.catalog.take_step(stage.catalog.placement().split_step(CONTROLLER, None)).unwrap();
    stage.records.found(stage.catalog.placement());
    let record = stage.records.reply(child, &stage.catalog).unwrap().record;
    assert_eq!((record.leader, record.landmark.members.replicas), (None, stage.replicas().hosted));
    assert_eq!(stage.records.get(CONTROLLER).unwrap().term, 10, "the parent's is as it was");
}

/// A replica that has not yet applied a claim must pass on that term's landmarks.
#[test]
fn only_what_can_never_be_granted_is_answered_without_the_log() {
    let mut stage = Stage::new();
    let members = Members::short(1, stage.replicas().hosted);
    stage.submit(landmark(10, 5, members.clone(), true));
    let is_moot = |term, index| {
        stage.records.is_moot(CONTROLLER, &landmark(term, index, members.clone(), true))
    };
    assert_eq!(
        [is_moot(9, 9), is_moot(10, 5), is_moot(10, 6), is_moot(11, 1)],
        [true, true, false, false]
    );
}

#[test]
fn a_node_sends_what_is_awaited_at_once_and_the_rest_four_times_a_second() {
    let (mut outbox, mut sent) = (Outbox::default(), [0; 2]);
    for millis in 0..1_000 {
        outbox.add(ControllerId(0), any_landmark(millis, true));
        outbox.add(ControllerId(1), any_landmark(millis, false));
        outbox.take_due(9, at(millis)).iter().for_each(|(of, _)| sent[usize::from(of.0)] += 1);
    }
    assert_eq!(sent, [1_000, 4]);
    assert_eq!(outbox.next_wakeup(9), at(750) + outbox::ROUTINE_EVERY);
}

#[test]
fn a_slow_log_is_given_few_entries_and_each_has_the_latest_landmark() {
    let (mut intake, mut proposed) = (Intake::default(), Vec::new());
    for millis in 0..900 {
        let request = any_landmark(millis, true);
        intake.add(Submission { controller: CONTROLLER, node: NodeId(0), request }, at(millis));
        proposed.extend(intake.take_due(at(millis)));
    }
    assert_eq!(proposed.len(), intake::IN_FLIGHT_MAX);
    intake.note_applied(1, at(900));
    let (_, next) = intake.take_due(at(900)).expect("there is room for another");
    assert_eq!(next[0].request, any_landmark(899, true));
}

#[test]
fn entries_that_an_earlier_leader_dropped_do_not_hold_up_the_next() {
    let mut intake = Intake::default();
    let submit = |intake: &mut Intake, millis| {
        let request = any_landmark(millis, true);
        intake.add(Submission { controller: CONTROLLER, node: NodeId(0), request }, at(millis));
        intake.take_due(at(millis)).is_some()
    };
    intake.note_applied_term(3);
    assert!((0..intake::IN_FLIGHT_MAX as u64).all(|millis| submit(&mut intake, millis)));
    intake.note_applied_term(3);
    assert!(!submit(&mut intake, 100));
    intake.note_applied_term(4);
    assert!(submit(&mut intake, 101));
}

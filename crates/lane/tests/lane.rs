//! A lane by itself, with the test for its gateways, its leaders and its clock.

use std::time::Duration;

use hopwire_directory::CatalogVersion;
use hopwire_lane::{
    Grant, Grants, HandOver, HandOverId, Intake, Lane, LaneId, Limits, Output, ProgramId, Reply,
    Reservation, Return, Runner, Setback, Timing,
};
use hopwire_model::{
    Call, Caller, Claim, ControllerId, Moment, NodeId, ObjectId, Placement, Revision, Role, SendId,
    Sent, State, Subject, TallyClaim, Time, Verdict, Version, Write,
};
use hopwire_vm::{Finished, Invocation, Need, Step, World};

const NOW: Moment = Moment(0);

fn at(milliseconds: u64) -> Time {
    Time::from_millisecond(milliseconds)
}

fn lane() -> Lane {
    lane_among(1)
}

fn lane_among(controllers: u16) -> Lane {
    let id = LaneId { program: ProgramId::named("test"), host: ControllerId(0), node: NodeId(2) };
    let placement = Placement::even(3, 3, controllers, Default::default()).unwrap();
    Lane::new(id, placement.into(), Timing::default(), Limits::default(), at(0))
}

/// It was sent at `time`, and adds to the object that it addresses.
fn request(number: u64, firm: &str, object: &str, time: Time) -> HandOver {
    let caller = Caller { role: Role::Member, name: firm.into() };
    let object: ObjectId = object.parse().unwrap();
    let call = Call {
        object: object.clone(),
        message: "add".into(),
        arguments: Default::default(),
        caller: caller.clone(),
        key: number.to_string().into(),
    };
    let subjects = [Subject::Object(object.clone()), Subject::Receipt(call.receipt_key())];
    let deadline = time + Duration::from_secs(2);
    HandOver {
        id: HandOverId {
            deadline,
            gateway: NodeId(0),
            gateway_index: 0,
            transaction: number,
            launch: 1,
        },
        sent: time,
        wanted_until: Time::MAX,
        program: ProgramId::named("test"),
        invocation: Invocation {
            call,
            program: Default::default(),
            time,
            now: time,
            dated_id_window: hopwire_model::DATED_ID_WINDOW_DEFAULT,
            eras: Default::default(),
        },
        payer: caller,
        cause: object,
        needs: subjects.map(|subject| (subject, Reservation::Exclusive)).into(),
        copies: Vec::new(),
        fuel: 50_000,
        dates: Sent::first(time),
        send: SendId::default(),
        deployment: Default::default(),
        holds_up_others: false,
        attempts: 0,
        hops: 0,
    }
}

/// Its program adds one to a tally, and calls `now()` if it has arguments.
struct Adder;

impl Runner for Adder {
    fn has_time(&self) -> bool {
        true
    }

    fn has_time_for(&self, _: &HandOver) -> bool {
        true
    }

    fn run(&mut self, request: &HandOver, world: &mut impl World) -> Step {
        let Call { object, arguments, .. } = &request.invocation.call;
        let need = Need { object: object.clone(), at: None };
        let version = world.read(&need).expect("it was granted");
        let tallies = [TallyClaim { index: 0, min: 0, max: i64::MAX - 1, delta: 1 }].into();
        let claim =
            Claim { object: object.clone(), revision: version.revision, tallies, write: None };
        Step::Finished(Finished {
            not_after: None,
            refused_cut: None,
            entry_bytes: 0,
            verdict: Verdict::Returned(Default::default()),
            claims: vec![claim],
            unmade: Vec::new(),
            reads: vec![(need, version)],
            saw_tallies: Vec::new(),
            called_now: !arguments.is_empty(),
            ignored_arguments: false,
        })
    }
}

fn grants_for(request: &HandOver, object_bytes: usize) -> Grants {
    let state = State { plain: vec![0; object_bytes].as_slice().into(), ..State::default() };
    let version = Version { revision: Revision::new(Time(1), 1), state: Some(state) };
    let grant = |(subject, reservation)| Grant {
        subject,
        reservation,
        version: version.clone(),
        after: None,
    };
    let (program, grants) = (request.program, request.needs.iter().cloned().map(grant).collect());
    Grants { program, heard: 0, grants, settled: Vec::new() }
}

/// Hands it over with all its grants, for an object of this size, and runs what can be run at `time`.
fn run(lane: &mut Lane, request: HandOver, object_bytes: usize, time: Time) {
    let grants = grants_for(&request, object_bytes);
    lane.handle_hand_over(request, NOW);
    lane.handle_grants(ControllerId(0), grants, NOW);
    lane.run(&mut Adder, time, NOW);
}

fn asking_the_time(mut request: HandOver) -> HandOver {
    request.invocation.call.arguments = "now".into();
    request
}

fn returned(lane: &mut Lane) -> Vec<(u64, Return)> {
    let returned = std::iter::from_fn(|| lane.poll_output()).filter_map(|output| match output {
        Output::Reply(id, Reply::Returned(reason)) => Some((id.transaction, reason)),
        _ => None,
    });
    returned.collect()
}

#[test]
fn one_firms_heaviest_programs_leave_room_for_another_firms_rush() {
    let mut lane = lane();
    for number in 0..10 {
        let heavy = request(number, "greedy", &format!("cell:{number}"), at(1));
        lane.handle_hand_over(HandOver { fuel: hopwire_vm::limits::FUEL_MAX, ..heavy }, NOW);
    }
    assert!(returned(&mut lane).len() < 10);
    for number in 10..110 {
        lane.handle_hand_over(request(number, "modest", "cell:hot", at(1)), NOW);
    }
    assert_eq!(returned(&mut lane), []);
}

fn sweep(number: u64, firm: &str, accounts: usize) -> HandOver {
    let mut sweep = request(number, firm, &format!("cell:{firm}"), at(1));
    let account = |it| Subject::Object(format!("account:{firm}{it}").parse().unwrap());
    sweep.needs.extend((0..accounts).map(|it| (account(it), Reservation::Exclusive)));
    sweep
}

/// Each is run at once, so none of them ever waits.
#[test]
fn a_firm_cannot_fill_the_batches_that_others_share_with_very_large_transactions() {
    let mut lane = lane();
    for number in 0..10 {
        run(&mut lane, sweep(number, "modest", 600), 0, at(1));
    }
    for number in 10..13 {
        run(&mut lane, sweep(number, "greedy", 10_000), 0, at(1));
    }
    run(&mut lane, sweep(13, "modest", 600), 0, at(1));
    run(&mut lane, sweep(14, "third", 10_000), 0, at(1));
    let shed = returned(&mut lane);
    assert!(matches!(shed[..], [(11, Return::Shed(_)), (12, Return::Shed(_))]), "{shed:?}");

    // A deployment sends them all back, and so frees their room.
    let later = |request| HandOver { deployment: CatalogVersion(1), ..request };
    run(&mut lane, later(sweep(15, "modest", 600)), 0, at(1));
    assert_eq!(returned(&mut lane).len(), 13);
    run(&mut lane, later(sweep(16, "greedy", 10_000)), 0, at(1));
    assert_eq!(returned(&mut lane), []);
}

#[test]
fn a_firm_that_has_the_lane_to_itself_may() {
    let mut lane = lane();
    (0..3).for_each(|number| run(&mut lane, sweep(number, "greedy", 10_000), 0, at(1)));
    assert_eq!(returned(&mut lane), []);
}

/// Each add copies its object into the history, and a replica applies a batch in one turn.
#[test]
fn a_batch_of_adds_to_a_large_object_stores_only_so_much() {
    const OBJECT_BYTES: usize = hopwire_vm::limits::OBJECT_BYTES_MAX;
    let mut lane = lane();
    for number in 0..500 {
        run(&mut lane, request(number, "firm", "cell:large", at(1)), OBJECT_BYTES, at(1));
    }
    let (batch, _) = lane.next_batch(at(2), NOW).unwrap();
    let stored = batch.transactions.len() * OBJECT_BYTES;
    assert!(stored <= 17 << 20, "it stores {stored} bytes");
}

#[test]
fn a_transaction_whose_deadline_passes_in_the_open_batch_is_returned_and_left_out() {
    let mut lane = lane();
    run(&mut lane, request(1, "firm", "cell:hot", at(1)), 0, at(1));
    run(&mut lane, request(2, "firm", "cell:hot", at(900)), 0, at(900));
    assert!(lane.next_batch(at(2_500), NOW).is_none());
    assert!(matches!(returned(&mut lane)[..], [(1, Return::Blocked(_))]));
    lane.run(&mut Adder, at(2_500), NOW);
    let (batch, _) = lane.next_batch(at(2_500), NOW).unwrap();
    assert!(matches!(&batch.transactions[..], [only] if only.invocation.call.key == "2"));
}

/// As when the lane's clock has stood still.
#[test]
fn a_batch_is_dated_above_its_requests_whatever_the_lanes_clock_says() {
    let late = || request(1, "firm", "cell:hot", at(700));
    for request in [late(), asking_the_time(late())] {
        let mut lane = lane();
        run(&mut lane, request, 0, at(1));
        assert!(lane.next_batch(at(2), NOW).unwrap().1 > at(700));
    }
}

#[test]
fn a_batch_has_one_time_and_no_request_from_after_it() {
    let mut lane = lane();
    run(&mut lane, asking_the_time(request(1, "firm", "cell:hot", at(1))), 0, at(5));
    run(&mut lane, asking_the_time(request(2, "firm", "cell:hot", at(2))), 0, at(9));
    run(&mut lane, request(3, "firm", "cell:hot", at(8)), 0, at(9));
    let (batch, date) = lane.next_batch(at(10), NOW).unwrap();
    let told = Vec::from_iter(batch.transactions.iter().map(|run| run.invocation.now));
    assert_eq!((told, batch.now, date), (vec![at(5); 2], Some(at(5)), at(5)));
}

#[test]
fn a_lane_that_ends_returns_only_what_was_never_put_to_the_vote() {
    let mut lane = lane();
    run(&mut lane, request(1, "firm", "cell:hot", at(1)), 0, at(1));
    lane.next_batch(at(2), NOW).unwrap();
    run(&mut lane, request(2, "firm", "cell:hot", at(1)), 0, at(3));
    let replies = Vec::from_iter(lane.end(None).filter_map(|output| match output {
        Output::Reply(id, reply) => Some((id.transaction, reply)),
        _ => None,
    }));
    assert!(matches!(replies[..], [(1, Reply::Unknown), (2, Reply::Returned(_))]), "{replies:?}");
}

#[test]
fn a_node_that_has_lost_the_time_still_forgets_hand_overs_and_takes_none_twice() {
    let mut intake = Intake::default();
    intake.tell_time(Some(at(0)), Some(at(0)), NOW);
    intake.tell_time(Some(at(0)), None, NOW);
    let hand_over = |second| request(second, "firm", "cell:hot", at(1_000 * second));
    assert!((1..100).all(|second| intake.admits(&hand_over(second), NOW)));
    assert!(intake.remembered() <= 3, "it remembers {}", intake.remembered());
    intake.tell_time(Some(at(0)), None, NOW + Duration::from_secs(10));
    assert_eq!(intake.remembered(), 0);
    assert!((1..100).all(|second| !intake.admits(&hand_over(second), NOW)));
}

#[test]
fn a_transaction_that_was_returned_does_not_run_when_its_grants_come() {
    let (mut lane, request) = (lane(), request(1, "firm", "cell:hot", at(1)));
    let grants = grants_for(&request, 0);
    lane.handle_hand_over(request, NOW);
    let later = NOW + Timing::default().patience;
    lane.advance(later);
    assert!(matches!(returned(&mut lane)[..], [(1, Return::Blocked(_))]));
    lane.handle_grants(ControllerId(0), Grants { heard: u64::MAX, ..grants }, later);
    lane.run(&mut Adder, at(501), later);
    assert!(lane.next_batch(at(501), later).is_none());
}

#[test]
fn a_lane_that_ends_releases_what_it_had_kept_for_later() {
    let (mut lane, awaited) = (lane(), request(1, "firm", "cell:hot", at(1)));
    lane.handle_grants(ControllerId(0), grants_for(&awaited, 0), NOW);
    let asks = lane.end(None).flat_map(|output| match output {
        Output::Reserve(_, reserve) => reserve.asks,
        _ => Vec::new(),
    });
    let released = asks.filter(|ask| ask.wanted.is_none()).count();
    assert_eq!(released, awaited.needs.len());
}

/// A leader ignores a message that a later one has overtaken.
#[test]
fn a_lane_that_ends_releases_everything_in_its_last_message() {
    let (mut lane, awaited) = (lane(), request(1, "firm", "cell:hot", at(1)));
    lane.handle_grants(ControllerId(0), grants_for(&awaited, 0), NOW);
    lane.handle_hand_over(request(2, "firm", "cell:other", at(1)), NOW);
    lane.advance(NOW);
    let last = lane.end(None).filter_map(|output| match output {
        Output::Reserve(_, reserve) => Some(reserve.asks),
        _ => None,
    });
    assert_eq!(last.last().unwrap().iter().filter(|ask| ask.wanted.is_none()).count(), 4);
}

#[test]
fn a_deployment_returns_all_from_before_it_that_are_not_in_the_vote() {
    let mut lane = lane();
    run(&mut lane, request(1, "firm", "cell:hot", at(1)), 0, at(1));
    lane.next_batch(at(2), NOW).unwrap();
    run(&mut lane, request(2, "firm", "cell:hot", at(1)), 0, at(3));
    lane.handle_hand_over(request(3, "firm", "cell:other", at(1)), NOW);
    let deployment = CatalogVersion(1);
    run(&mut lane, HandOver { deployment, ..request(4, "firm", "cell:hot", at(1)) }, 0, at(3));
    lane.handle_hand_over(request(5, "firm", "cell:hot", at(1)), NOW);
    assert_eq!(returned(&mut lane), [2, 3, 5].map(|number| (number, Return::Refused)));
    lane.handle_abort(Default::default());
    assert_eq!(returned(&mut lane), [(1, Return::Refused)]);
    lane.run(&mut Adder, at(4), NOW);
    let (batch, _) = lane.next_batch(at(4), NOW).unwrap();
    assert!(matches!(&batch.transactions[..], [only] if only.invocation.call.key == "4"));
}

#[test]
fn a_batch_that_was_only_late_keeps_no_newcomer_out_of_the_next() {
    let mut lane = lane();
    run(&mut lane, request(1, "firm", "cell:hot", at(1)), 0, at(1));
    lane.next_batch(at(2), NOW).unwrap();
    lane.handle_abort(Setback { was_late: true, ..Setback::default() });
    run(&mut lane, request(2, "firm", "cell:other", at(1)), 0, at(3));
    assert_eq!(lane.next_batch(at(4), NOW).unwrap().0.transactions.len(), 2);
}

/// Its program also sends a letter.
struct Poster;

impl Runner for Poster {
    fn has_time(&self) -> bool {
        true
    }

    fn has_time_for(&self, _: &HandOver) -> bool {
        true
    }

    fn run(&mut self, request: &HandOver, world: &mut impl World) -> Step {
        let Step::Finished(mut run) = Adder.run(request, world) else { unreachable!() };
        let (object, write) =
            (letter_of(request), Write::Put(Revision::new(Time(2), 2), "".into()));
        run.reads.push((Need { object: object.clone(), at: None }, Version::default()));
        let (revision, tallies) = (Revision::UNBORN, Default::default());
        run.claims.push(Claim { object, revision, tallies, write: Some(write) });
        Step::Finished(run)
    }
}

fn letter_of(request: &HandOver) -> ObjectId {
    format!("letter:{}", request.id.transaction).parse().unwrap()
}

fn post(lane: &mut Lane, number: u64) {
    let mut request = request(number, "firm", &format!("cell:{number}"), at(1));
    request.needs.push((Subject::Object(letter_of(&request)), Reservation::Exclusive));
    let grants = grants_for(&request, 0);
    lane.handle_hand_over(request, NOW);
    lane.handle_grants(ControllerId(0), grants, NOW);
    lane.run(&mut Poster, at(1), NOW);
}

#[test]
fn a_firm_is_taken_to_lack_room_for_letters_only_by_noes_that_may_mean_that() {
    for (too_old, is_barred) in [(vec![], true), (vec![0, 1], false)] {
        let mut lane = lane();
        (0..2).for_each(|number| post(&mut lane, number));
        lane.next_batch(at(2), NOW).unwrap();
        let losers = vec![(0, None), (1, None)];
        lane.handle_abort(Setback { losers, too_old, ..Setback::default() });
        assert_eq!(returned(&mut lane).len(), 2);
        run(&mut lane, request(9, "neighbour", "cell:hot", at(1)), 0, at(1));
        post(&mut lane, 2);
        assert_eq!(returned(&mut lane) == [(2, Return::Refused)], is_barred);
    }
}

/// It has time for one run in each pause.
struct Pausing(bool);

impl Runner for Pausing {
    fn has_time(&self) -> bool {
        true
    }

    fn has_time_for(&self, _: &HandOver) -> bool {
        self.0
    }

    fn run(&mut self, request: &HandOver, world: &mut impl World) -> Step {
        self.0 = false;
        Adder.run(request, world)
    }
}

#[test]
fn firms_take_turns_at_the_time_that_is_left_for_heavy_work() {
    let mut lane = lane();
    for (number, firm) in (0..).zip(["greedy", "greedy", "greedy", "greedy", "modest", "modest"]) {
        let request = request(number, firm, &format!("cell:{number}"), at(1));
        let request =
            HandOver { fuel: request.fuel * if firm == "greedy" { 3 } else { 1 }, ..request };
        let grants = grants_for(&request, 0);
        lane.handle_hand_over(request, NOW);
        lane.handle_grants(ControllerId(0), grants, NOW);
    }
    lane.run(&mut Pausing(false), at(1), NOW);
    (0..4).for_each(|_| lane.run(&mut Pausing(true), at(1), NOW));
    let (batch, _) = lane.next_batch(at(2), NOW).unwrap();
    let keys = Vec::from_iter(batch.transactions.iter().map(|run| &*run.invocation.call.key));
    assert_eq!(keys, ["0", "4", "5", "1"]);
}

#[test]
fn a_transaction_whose_request_has_timed_out_is_not_begun() {
    let mut lane = lane();
    for (number, wanted_until) in [(1, at(99)), (2, at(100))] {
        let request = HandOver { wanted_until, ..request(number, "firm", "cell:hot", at(1)) };
        run(&mut lane, request, 0, at(100));
    }
    assert_eq!(returned(&mut lane), [(1, Return::Blocked("cell:hot".parse().unwrap()))]);
    assert_eq!(lane.next_batch(at(100), NOW).unwrap().0.transactions.len(), 1);
}

/// Its program is refused for a read at this time.
struct Foreseeing(Time);

impl Runner for Foreseeing {
    fn has_time(&self) -> bool {
        true
    }

    fn has_time_for(&self, _: &HandOver) -> bool {
        true
    }

    fn run(&mut self, request: &HandOver, world: &mut impl World) -> Step {
        let Step::Finished(run) = Adder.run(request, world) else { unreachable!() };
        Step::Finished(Finished { refused_cut: Some(self.0), ..run })
    }
}

#[test]
fn a_cut_is_refused_as_future_only_in_a_batch_that_is_dated_before_it() {
    let [mut passed, mut future] = [at(50), at(5_000)].map(|cut| {
        let (mut lane, request) = (lane(), request(1, "firm", "cell:hot", at(1)));
        let grants = grants_for(&request, 0);
        lane.handle_hand_over(request, NOW);
        lane.handle_grants(ControllerId(0), grants, NOW);
        lane.run(&mut Foreseeing(cut), at(100), NOW);
        lane
    });
    assert_eq!(returned(&mut passed), [(1, Return::Blocked("cell:hot".parse().unwrap()))]);
    let (batch, _) = future.next_batch(at(100), NOW).unwrap();
    assert!(batch.now.is_some_and(|now| now < at(5_000)));
}

#[test]
fn a_lane_without_the_clusters_time_releases_what_nobody_waits_for() {
    let mut lane = lane();
    for (number, object) in [(1, "cell:voting"), (2, "cell:open")] {
        let request = request(number, "firm", object, at(1));
        run(&mut lane, HandOver { wanted_until: request.id.deadline, ..request }, 0, at(1));
        assert_eq!(lane.next_batch(at(2), NOW).is_some(), number == 1);
    }
    let mut released_after = |seconds| {
        lane.advance(NOW + Duration::from_secs(seconds));
        let asks = std::iter::from_fn(|| lane.poll_output()).flat_map(|output| match output {
            Output::Reserve(_, reserve) => reserve.asks,
            _ => Vec::new(),
        });
        asks.filter(|ask| ask.wanted.is_none() && ask.subject.object().is_some()).count()
    };
    assert_eq!([released_after(1), released_after(3)], [0, 2]);
}

/// Its batch would commit without a seal.
#[test]
fn a_guess_that_needs_only_the_lanes_own_controller_is_returned() {
    let (mut lane, guess) = (lane(), request(1, "firm", "cell:hot", at(1)));
    let grants = grants_for(&guess, 0);
    lane.handle_guess(guess, 0, at(1), NOW);
    lane.handle_grants(ControllerId(0), grants, NOW);
    lane.run(&mut Adder, at(1), NOW);
    assert!(matches!(returned(&mut lane)[..], [(1, Return::Blocked(_))]));
}

/// Its date may be later than the cut, and yet in the millisecond of its batch.
#[test]
fn a_guess_that_is_refused_for_a_future_cut_is_returned() {
    let placement = Placement::even(3, 3, 2, Default::default()).unwrap();
    let mut objects = (0..).map(|it| format!("cell:{it}"));
    let far = objects.find(|it| placement.owner(&it.parse().unwrap()) == ControllerId(1)).unwrap();
    let [mut accepted, mut refused] = [(); 2].map(|()| {
        let (mut lane, guess) = (lane_among(2), request(1, "firm", &far, at(1)));
        let grants = grants_for(&guess, 0);
        lane.handle_guess(guess, 0, at(1), NOW);
        lane.handle_grants(ControllerId(1), grants, NOW);
        lane
    });
    accepted.run(&mut Adder, at(2), NOW);
    assert!(accepted.next_batch(at(2), NOW).is_some());
    refused.run(&mut Foreseeing(at(2).next()), at(2), NOW);
    assert!(refused.next_batch(at(2), NOW).is_none());
    assert_eq!(returned(&mut refused), [(1, Return::Blocked(far.parse().unwrap()))]);
}

#[test]
fn a_follower_that_falls_is_run_again_on_what_the_batch_ahead_leaves() {
    let mut lane = lane();
    lane.allow_followers(true);
    let after = |milliseconds| NOW + Duration::from_millis(milliseconds);
    for (number, now) in [(1, NOW), (2, after(10)), (3, after(20))] {
        run(&mut lane, request(number, "firm", "cell:hot", at(1)), 0, at(1));
        assert!(number == 1 || lane.next_batch(at(2), after(10 * number - 11)).is_none());
        lane.next_batch(at(2), now).unwrap();
    }
    lane.handle_abort(Setback { ahead: 1, losers: vec![(0, None)], ..Setback::default() });
    assert_eq!(returned(&mut lane), [(2, Return::Refused)]);
    lane.run(&mut Teller, at(3), after(30));
    let (batch, _) = lane.next_batch(at(3), after(30)).unwrap();
    assert!(matches!(&batch.transactions[..], [third] if third.claims[0].tallies[0].min == 1));
}

/// Its program also reads the tally that it adds to.
struct Teller;

impl Runner for Teller {
    fn has_time(&self) -> bool {
        true
    }

    fn has_time_for(&self, _: &HandOver) -> bool {
        true
    }

    fn run(&mut self, request: &HandOver, world: &mut impl World) -> Step {
        let Step::Finished(mut run) = Adder.run(request, world) else { unreachable!() };
        let (value, tally) = (run.reads[0].1.tally(0), &mut run.claims[0].tallies[0]);
        (tally.min, tally.max) = (value, value);
        Step::Finished(run)
    }
}

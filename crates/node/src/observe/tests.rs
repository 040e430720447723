use hopwire_controller::trace::{Event, Mark, Vote};
use hopwire_controller::{Answer, Failure};
use hopwire_model::{Caller, ControllerId, ObjectId, Placement, Role, Topology};

use super::*;

const HEADER: &str = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01";

fn book() -> ObjectId {
    "book:gilts".parse().unwrap()
}

fn call() -> Call {
    let caller = Caller { role: Role::Member, name: "acme".into() };
    let (message, key) = ("record".into(), "k".into());
    Call { object: book(), message, arguments: Default::default(), caller, key }
}

/// The spans of a story whose events are at these microseconds, through gateway c0-a.
fn spans(events: Vec<(u64, Event)>, ended: u64) -> Vec<String> {
    let events = events.into_iter().map(|(micros, event)| (Moment(micros * 1000), event)).collect();
    let (ended, answer) = (Moment(ended * 1000), Answer::Failed(Failure::Unknown));
    let story = trace::Trace { began: Moment(0), events, ended, answer };
    let topology = Topology { controllers: 3, placement: Placement::Spread };
    let sampled = Sampled { call: call(), parent: None, wall: Time(0) };
    let spans = Trace::assemble(NodeId(3), topology, &Default::default(), sampled, &story)
        .spans
        .into_iter();
    let mark = |failed| if failed { "!" } else { "" };
    spans.map(|s| format!("{}{} {}-{}", s.name, mark(s.failed), s.start_us, s.end_us)).collect()
}

fn mark(node: u16, micros: u64, waits: bool) -> Mark {
    Mark { node: NodeId(node), nanos: micros * 1000, waits_for: waits.then(book) }
}

#[test]
fn a_wait_keeps_its_length_and_hops_share_the_rest_whatever_the_clocks_read() {
    let marks =
        vec![mark(6, 9_000_000, false), mark(9, 5, false), mark(9, 5, true), mark(9, 705, false)];
    let events = vec![(0, Event::Launched(1)), (1000, Event::CameHome { launch: 1, marks })];
    let expected =
        ["run 1 0-1000", "start on c1-a 0-100", "hop to c2-a 100-200", "wait on c2-a 200-900"];
    assert_eq!(spans(events, 1000), expected);
}

#[test]
fn a_run_that_is_launched_again_is_told_by_its_number() {
    let home = Event::CameHome { launch: 2, marks: Vec::new() };
    let spans = spans(vec![(0, Event::Launched(1)), (10, Event::Launched(2)), (30, home)], 30);
    assert_eq!(spans, ["run 1! 0-10", "run 2 10-30"]);
}

#[test]
fn marks_that_claim_more_time_than_the_run_took_stay_inside_it() {
    let marks = vec![mark(6, 0, true), mark(6, u64::MAX / 1000, false)];
    let events = vec![(0, Event::Launched(1)), (10, Event::CameHome { launch: 1, marks })];
    assert_eq!(spans(events, 10)[2], "wait on c1-a 0-10");
}

#[test]
fn a_lost_run_a_lost_vote_and_a_hand_over_are_told_as_such() {
    let (c1, c2) = (ControllerId(1), ControllerId(2));
    let handed_over =
        Event::HandedOver { lane: c2.replicas()[0], cause: book(), changes: Vec::new() };
    let events = vec![
        (0, Event::Launched(1)),
        (10, Event::Asked { changes: Vec::new() }),
        (20, Event::Heard(c1, Vote::No(Some(book())))),
        (20, Event::Rested(Failure::Contended(book()))),
        (30, handed_over),
        (50, Event::Settled),
    ];
    let expected = [
        "run 1! 0-10",
        "attempt 1! 10-20",
        "c1 votes No! 10-20",
        "pause: contended 20-30",
        "in the lane on c2-a 30-50",
        "hold the answer 50-60",
    ];
    assert_eq!(spans(events, 60), expected);
}

#[test]
fn a_traceparent_is_taken_only_in_the_standard_form() {
    assert!(Parent::parse(HEADER).unwrap().is_sampled);
    assert!(!Parent::parse(&HEADER.replace("-01", "-00")).unwrap().is_sampled);
    assert!(Parent::parse(&format!("01{}-more", &HEADER[2..])).is_some());
    for bad in [
        String::new(),
        HEADER.to_uppercase(),
        format!("{HEADER}-more"),
        format!("ff{}", &HEADER[2..]),
        HEADER.replace("b7ad6b7169203331", "0000000000000000"),
        HEADER.replace("b7ad", "é"),
    ] {
        assert_eq!(Parent::parse(&bad), None, "{bad}");
    }
}

#[test]
fn sampling_is_rationed_and_obeys_the_callers_choice() {
    let sampled_in_ten_seconds = |per_second, header: &str| {
        let config = Arc::new(crate::config::tests::example());
        let options = TraceOptions { per_second, endpoint: None };
        let mut observer = Observer::start(NodeId(3), config, &options, Arc::default());
        let mut samples =
            |n| observer.samples(Ticket(n), &call(), Parent::parse(header), Moment(n * 1_000_000));
        (0..10_000).filter(|&millis| samples(millis)).count()
    };
    assert_eq!(sampled_in_ten_seconds(5.0, ""), 50);
    assert_eq!(sampled_in_ten_seconds(0.0, ""), 0);
    assert_eq!(sampled_in_ten_seconds(0.0, HEADER), 1000);
    assert_eq!(sampled_in_ten_seconds(5.0, &HEADER.replace("-01", "-00")), 0);
}

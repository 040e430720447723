use hopwire_model::{Caller, ControllerId, Layout, ObjectId, Role};
use hopwire_protocol::Failure;
use hopwire_protocol::trace::{Event, Mark, Vote};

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

/// The spans of a story whose events are at these microseconds, through the gateway on east-2.
fn spans(events: Vec<(u64, Event)>, ended: u64) -> Vec<String> {
    let events = events.into_iter().map(|(micros, event)| (Moment(micros * 1000), event)).collect();
    let (ended, answer) = (Moment(ended * 1000), Answer::Failed(Failure::Unknown));
    let story = trace::Trace { began: Moment(0), events, ended };
    let placement = hopwire_model::Placement::even(12, 3, 3, Layout::Spread).unwrap();
    let sampled = Sampled { call: call(), parent: None, wall: Time(0) };
    let catalog = hopwire_directory::Catalog::new(placement.into());
    let spans = Trace::assemble(NodeId(3), &catalog, sampled, &story, &answer).spans.into_iter();
    let mark = |failed| if failed { "!" } else { "" };
    spans.map(|s| format!("{}{} {}-{}", s.name, mark(s.failed), s.start_us, s.end_us)).collect()
}

fn mark(node: u16, micros: u64, waits: bool) -> Mark {
    let controller = ControllerId(node / 3 - 1);
    Mark { node: NodeId(node), controller, nanos: micros * 1000, waits_for: waits.then(book) }
}

#[test]
fn a_wait_keeps_its_length_and_hops_share_the_rest_whatever_the_clocks_read() {
    let marks =
        vec![mark(6, 9_000_000, false), mark(9, 5, false), mark(9, 5, true), mark(9, 705, false)];
    let events = vec![(0, Event::Launched(1)), (1000, Event::CameHome { launch: 1, marks })];
    let expected = [
        "run 1 0-1000",
        "start at c1 on east-3 0-100",
        "hop to c2 on east-4 100-200",
        "wait at c2 on east-4 200-900",
    ];
    assert_eq!(spans(events, 1000), expected);
}

#[test]
fn marks_that_claim_more_time_than_the_run_took_stay_inside_it() {
    let marks = vec![mark(6, 0, true), mark(6, u64::MAX / 1000, false)];
    let events = vec![(0, Event::Launched(1)), (10, Event::CameHome { launch: 1, marks })];
    assert_eq!(spans(events, 10)[2], "wait at c1 on east-3 0-10");
}

#[test]
fn a_lost_run_a_lost_vote_and_a_hand_over_are_told_as_such() {
    let c1 = ControllerId(1);
    let handed_over = Event::HandedOver { lane: NodeId(9), cause: book(), changes: Vec::new() };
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
        "in the lane on east-4 30-50",
        "hold the answer 50-60",
    ];
    assert_eq!(spans(events, 60), expected);
}

#[test]
fn each_run_of_a_program_has_its_number() {
    let events = vec![
        (0, Event::Launched(1)),
        (10, Event::Launched(2)),
        (30, Event::Asked { changes: Vec::new() }),
    ];
    assert_eq!(spans(events, 40)[..2], ["run 1! 0-10", "run 2! 10-30"]);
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
fn sampling_is_limited_and_obeys_the_callers_choice() {
    let sampled_in_ten_seconds = |per_second, header: &str| {
        let config = Arc::new(hopwire_machine::config::example());
        let options = TraceOptions { per_second, endpoint: None };
        let observer = Observer::start(NodeId(3), config, &options, Arc::default());
        let samples = |n: u64| {
            observer.sample(&call(), Parent::parse(header), Moment(n * 1_000_000)).is_some()
        };
        (0..10_000).filter(|&millis| samples(millis)).count()
    };
    assert_eq!(sampled_in_ten_seconds(5.0, ""), 50);
    assert_eq!(sampled_in_ten_seconds(0.0, ""), 0);
    assert_eq!(sampled_in_ten_seconds(0.0, HEADER), 1000);
    assert_eq!(sampled_in_ten_seconds(5.0, &HEADER.replace("-01", "-00")), 0);
}

use super::*;
use crate::Catalog;

const NOW: Moment = Moment(1_000_000_000);

/// A request numbered 10 has come, and all five keepers were asked question 11.
fn asked() -> Register {
    let mut register = Register::default();
    register.follow(Catalog::example().placement());
    assert_eq!(ask(&mut register, 11, NOW), SEATS);
    register
}

/// Returns how many keepers were asked.
fn ask(register: &mut Register, question: u64, now: Moment) -> usize {
    let mut asked = 0;
    register.want_date(10, now);
    register.ask(|| question, &Clock::new(0), now, |_, _| asked += 1);
    asked
}

fn testify(
    register: &mut Register,
    keeper: usize,
    seats: &[usize],
    (question, moves, shown): (u64, u64, u64),
) {
    let keeps = std::array::from_fn(|seat| seats.contains(&seat));
    let testimony = Testimony { moves, keeps, shown: keeps.map(|it| it.then_some(Time(shown))) };
    let from = *register.keepers.keys().nth(keeper).unwrap();
    register.hear(from, question, Word { testimony, version: CatalogVersion(shown) }, NOW);
}

fn hear(register: &mut Register, seat: usize, question: u64, shown: u64) {
    testify(register, seat, &[seat], (question, 0, shown));
}

/// With the time that is said.
fn date(register: &Register, request: u64) -> (Option<u64>, u64) {
    let (date, progress) = (register.date(request), register.progress());
    assert_eq!(date.is_some(), request < progress.dated_below);
    assert!(date.is_none_or(|date| date.version.0 == date.time.0));
    (date.map(|date| date.time.0), progress.said.0)
}

#[test]
fn of_two_replies_the_higher_dates_a_request_and_the_lower_is_said() {
    let mut register = asked();
    testify(&mut register, 0, &[0, 3], (11, 0, 500));
    testify(&mut register, 0, &[0, 3], (11, 0, 500));
    assert_eq!(date(&register, 10), (None, 0));
    testify(&mut register, 1, &[1, 4], (11, 0, 100));
    assert_eq!(date(&register, 10), (Some(500), 100));
    hear(&mut register, 2, 11, 200);
    assert_eq!(date(&register, 10), (Some(200), 200));
}

#[test]
fn a_reply_dates_no_request_that_came_after_its_question_left() {
    let mut register = asked();
    (0..SEATS).for_each(|seat| hear(&mut register, seat, 11, 100));
    assert_eq!(date(&register, 12).0, None);
}

#[test]
fn nor_does_one_to_a_question_of_an_earlier_process() {
    for question in [5, 99] {
        let mut register = asked();
        (0..SEATS).for_each(|seat| hear(&mut register, seat, question, 100));
        assert_eq!(date(&register, 10).0, None);
    }
}

/// The first seat's old keeper was only paused, and shows a time that a majority has since passed.
/// So do two keepers that lag. But one of those has acknowledged the move, or the seat's new keeper
/// could not have spoken.
#[test]
fn the_reply_of_a_replaced_witness_dates_nothing() {
    let mut register = asked();
    testify(&mut register, 0, &[0], (11, 0, 100));
    testify(&mut register, 1, &[1], (11, 0, 100));
    testify(&mut register, 2, &[2], (11, 1, 100));
    assert_eq!(date(&register, 10).0, None);
    testify(&mut register, 3, &[0, 3], (11, 1, 900));
    assert_eq!(date(&register, 10).0, Some(900));
}

#[test]
fn keepers_that_answered_before_a_move_are_soon_asked_again() {
    let mut register = asked();
    for (seat, moves) in [(0, 0), (1, 0), (2, 1), (3, 1)] {
        testify(&mut register, seat, &[seat], (11, moves, 100));
    }
    assert_eq!(ask(&mut register, 12, NOW + Duration::from_millis(10)), 2);
    testify(&mut register, 1, &[1], (12, 1, 200));
    assert_eq!(date(&register, 10).0, Some(200));
}

#[test]
fn a_seat_that_its_keeper_does_not_answer_for_says_nothing() {
    let mut said = Said::default();
    for (keeps, expected) in [([true, true, false, false, false], 0), ([true; SEATS], 7)] {
        let testimony = Testimony { keeps, ..Testimony::default() };
        said.note(&Word { testimony, version: CatalogVersion(7) });
        assert_eq!(said.version(), CatalogVersion(expected));
    }
}

#[test]
fn a_seat_that_was_silent_in_the_first_reply_counts_once_it_speaks() {
    let mut register = asked();
    let keeps = [true, false, false, true, false];
    let testimony = Testimony { moves: 0, keeps, shown: [Some(Time(100)), None, None, None, None] };
    let from = *register.keepers.keys().next().unwrap();
    register.hear(from, 11, Word { testimony, version: CatalogVersion(100) }, NOW);
    hear(&mut register, 1, 11, 100);
    assert_eq!(ask(&mut register, 12, NOW + Duration::from_millis(100)), SEATS);
    testify(&mut register, 0, &[0, 3], (12, 0, 200));
    assert_eq!(date(&register, 10).0, Some(200));
}

#[test]
fn a_request_whose_date_has_gone_with_a_keeper_is_asked_for_again() {
    let mut register = asked();
    (0..3).for_each(|seat| hear(&mut register, seat, 11, 100));
    (3..SEATS).for_each(|keeper| testify(&mut register, keeper, &[], (11, 0, 100)));
    register.keepers.pop_first();
    assert!(register.date(10).is_none());
    assert_eq!(ask(&mut register, 12, NOW + Duration::from_millis(100)), SEATS - 1);
}

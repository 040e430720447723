//! Transports of different builds.

use hopwire_machine::PROTOCOL;

use super::*;

const NEXT: u32 = PROTOCOL + 1;

/// The first is of the next release.
fn mixed_pair() -> (End, End) {
    let mut config = example();
    let (a, b) = (listen(&mut config, A), listen(&mut config, B));
    let next = Protocols { oldest: PROTOCOL, newest: NEXT };
    (End::start_build(&config, (A, next), None, a), End::start(&config, B, b))
}

#[tokio::test]
async fn two_releases_talk_until_the_newer_is_required_and_the_older_is_then_told_to_stop() {
    let (mut new, mut old) = mixed_pair();
    new.say(B, "before");
    assert_eq!(old.next().await, message(A, "before"));
    old.say(A, "before");
    assert_eq!(new.next().await, message(B, "before"));

    new.require(NEXT);
    assert_eq!(new.connections(B), 0);
    assert_eq!(old.next().await, Event::Down(A));
    old.say(A, "after");
    assert_eq!(tokio::time::timeout(PATIENCE, old.await_outdating()).await, Ok(NEXT));
    assert!(new.received.is_empty());
}

#[tokio::test]
async fn an_outdated_build_that_answers_a_dial_is_sent_nothing() {
    let (mut new, old) = mixed_pair();
    new.require(NEXT);
    new.say(B, "after");
    assert_eq!(new.next().await, Event::Down(B));
    assert!(old.received.is_empty());
}

#[tokio::test]
async fn only_a_current_catalog_shuts_out_a_build_that_skips_a_protocol() {
    let (new, _old) = mixed_pair();
    let skipping = ProcessId { serial: 1, speaks: Protocols { oldest: NEXT, newest: NEXT + 1 } };
    assert_eq!(new.check_build(skipping), Ok(()));
    new.trust_catalog(true);
    assert_eq!(new.check_build(skipping), Err(Refusal::Requires(PROTOCOL)));
}

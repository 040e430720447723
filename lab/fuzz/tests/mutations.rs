//! Each target, on its seeds and on a fixed run of mutations of them.

use std::cell::Cell;
use std::sync::Once;
use std::sync::atomic::{AtomicBool, Ordering};

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// A runtime swallows the panic of a task, where a released node would abort.
static HAS_A_NODE_PANICKED: AtomicBool = AtomicBool::new(false);

thread_local! {
    static IS_A_TEST: Cell<bool> = const { Cell::new(false) };
}

fn watch_for_panics() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        HAS_A_NODE_PANICKED.fetch_or(!IS_A_TEST.get(), Ordering::Relaxed);
        report(panic);
    }));
}

fn mutate(mut bytes: Vec<u8>, random: &mut impl Rng) -> Vec<u8> {
    for _ in 0..random.random_range(1..4) {
        // Lengths, tags and headers come first.
        let reach = if random.random() { bytes.len() } else { bytes.len().min(400) };
        let start = random.random_range(0..=reach);
        let next = bytes.len().min(start + 1);
        let (end, inserted) = match random.random_range(0..8) {
            0 => (bytes.len(), vec![]),
            1 => (next, vec![]),
            2 => (start, vec![random.random()]),
            3 => (next, [vec![0xff; random.random_range(1..10)], vec![1]].concat()),
            4 => (next, vec![random.random_range(0..4)]),
            _ => (next, vec![random.random()]),
        };
        bytes.splice(start..end, inserted);
    }
    bytes
}

fn assert_survives(name: &str, mutations: usize) {
    static WATCH: Once = Once::new();
    WATCH.call_once(watch_for_panics);
    IS_A_TEST.set(true);
    let (mut target, mut random) = (hopwire_fuzz::target(name), ChaCha8Rng::seed_from_u64(0));
    let seeds = target.seeds();
    seeds.iter().for_each(|seed| target.feed(seed));
    for _ in 0..mutations {
        target.feed(&mutate(seeds.choose(&mut random).unwrap().clone(), &mut random));
    }
    assert!(!HAS_A_NODE_PANICKED.load(Ordering::Relaxed));
}

#[test]
fn no_bytes_at_the_http_port_harm_a_node() {
    assert_survives("http", 4_000);
}

#[test]
fn no_stranger_at_the_peer_port_harms_a_node() {
    assert_survives("handshake", 200);
}

#[test]
fn no_stranger_gets_through_tls_or_harms_a_node_by_trying() {
    assert_survives("tls", 600);
}

#[test]
fn a_forged_command_stops_a_replica_only_at_a_named_contradiction() {
    assert_survives("commands", 20_000);
}

#[test]
fn no_malformed_message_harms_a_replica() {
    assert_survives("message", 50_000);
}

#[test]
fn no_malformed_message_to_or_from_a_lane_harms_a_replica() {
    assert_survives("lane", 50_000);
}

#[test]
fn a_module_that_is_accepted_can_be_run_and_resumed() {
    assert_survives("module", 1_000);
}

#[test]
fn arguments_that_are_accepted_survive_their_encoding() {
    assert_survives("arguments", 20_000);
}

#[test]
fn no_continuation_disturbs_the_next_transaction() {
    assert_survives("continuation", 10_000);
}

#[test]
fn nonsense_behind_a_good_checksum_is_at_worst_damage() {
    assert_survives("files", 500);
    assert_survives("chunks", 50);
    assert_survives("log", 5_000);
}

#[test]
fn a_catalog_that_decodes_can_be_used() {
    assert_survives("catalog", 20_000);
}

#[test]
fn a_configuration_that_loads_can_be_saved() {
    assert_survives("config", 1_000);
}

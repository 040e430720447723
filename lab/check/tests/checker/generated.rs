//! Generated programs must reach what they are meant to, and show the flaws that lie there.

use std::collections::BTreeSet;

use hopwire_check::{Pattern, Programs, Promise, Record, Reply, Shape, check};

use crate::reference::{Flaw, record_of};

const SEEDS: u64 = 12;

/// Without the programs that send letters, which the reference does not carry.
fn record(mut programs: Programs, seed: u64, flaw: Flaw) -> Record {
    programs.programs.retain(|program| !program.text.contains("| post "));
    record_of(Shape { programs: Some(programs), ..Shape::default() }, seed, 800, flaw)
}

/// Each flaw needs its occasion, which not every seed's programs give.
#[track_caller]
fn assert_caught(pattern: Pattern, flaw: Flaw, promise: Promise) {
    let report = |seed, flaw| check(&record(Programs::of(seed, &[pattern]), seed, flaw));
    let seed = (0..10 * SEEDS).find(|&seed| report(seed, flaw).breaks(promise));
    let flawless = report(seed.expect("no seed shows the flaw"), Flaw::None);
    assert!(flawless.is_clean(), "{flawless}");
}

#[test]
fn a_sequential_cluster_passes_and_meets_every_way_to_end() {
    let mut codes = BTreeSet::new();
    for seed in 0..10 * SEEDS {
        let record = record(Programs::draw(seed), seed, Flaw::None);
        let report = check(&record);
        assert!(report.is_clean(), "seed {seed}:\n{report}");
        for exchange in record.exchanges.iter().filter(|e| e.call.path().contains("/gen_")) {
            if let Reply::Http { status: 422, body } = &exchange.reply {
                codes.insert(body["code"].as_str().unwrap().to_owned());
            }
        }
    }
    let all = "already_exists asked_to created_and_destroyed destroyed not_found overflow too_large trapped";
    assert_eq!(Vec::from_iter(codes).join(" "), all);
}

/// A program that is stuck refusing passes every check, and tests nothing. But a race for a name
/// has several losers.
#[test]
fn every_pattern_keeps_committing() {
    for pattern in Pattern::ALL {
        let counts = |seed| check(&record(Programs::of(seed, &[pattern]), seed, Flaw::None)).counts;
        let counts: Vec<_> = (0..SEEDS).map(counts).collect();
        let live = counts.iter().filter(|counts| 3 * counts.committed > counts.refused).count();
        assert!(2 * live > counts.len(), "{pattern:?}: {counts:?}");
    }
}

#[test]
fn a_long_run_goes_on_to_other_programs_on_new_objects() {
    let shape = Shape { programs: Some(Programs::draw(1)), ..Shape::default() };
    let record = record_of(shape, 1, 4_000, Flaw::None);
    let paths = record.exchanges.iter().map(|exchange| exchange.call.path());
    let labels: BTreeSet<_> = paths
        .filter_map(|path| Some(path.split_once("-by-")?.0.split_once(':')?.1.to_owned()))
        .collect();
    assert_eq!(Vec::from_iter(labels), ["p", "p-1000", "p-2000", "p-3000"]);
}

#[test]
fn a_lost_update_is_caught_even_if_every_answer_is_right() {
    for pattern in [Pattern::Count, Pattern::Exchange, Pattern::Queue, Pattern::Chase] {
        assert_caught(pattern, Flaw::LosesUpdates, Promise::Serializable);
    }
}

#[test]
fn a_stale_answer_is_caught_whatever_the_pattern() {
    for pattern in Pattern::ALL {
        assert_caught(pattern, Flaw::SkipsValidation, Promise::Serializable);
    }
}

#[test]
fn an_ignored_overflow_is_caught() {
    assert_caught(Pattern::Overflow, Flaw::IgnoresOverflow, Promise::Serializable);
}

#[test]
fn writes_that_survive_a_trap_are_caught() {
    assert_caught(Pattern::Count, Flaw::AppliesTraps, Promise::NoTraceOfFailures);
}

#[test]
fn a_name_that_lives_twice_is_caught() {
    assert_caught(Pattern::Lifecycle, Flaw::RevivesNames, Promise::CreatedOnce);
}

#[test]
fn an_object_that_should_have_another_computed_name_is_caught() {
    assert_caught(Pattern::Invoice, Flaw::MisnamesCreations, Promise::Atomic);
}

#[test]
fn an_object_that_no_script_named_is_caught() {
    assert_caught(Pattern::Invoice, Flaw::InventsAnObject, Promise::Serializable);
}

#[test]
fn a_shortened_text_is_caught() {
    assert_caught(Pattern::Text, Flaw::ShortensTexts, Promise::Serializable);
}

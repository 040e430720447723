//! The checker must pass a cluster that keeps the promises, and name the one that another breaks.

mod feed;
mod generated;
mod reference;

use hopwire_check::{Call, Edition, Exchange, Promise, Record, Reply, check, elle};
use reference::{Flaw, record};
use serde_json::{Value, json};

const CALLS: usize = 3_000;

#[track_caller]
fn assert_breaks(record: &Record, promises: &[Promise]) {
    let report = check(record);
    for &promise in promises {
        assert!(report.breaks(promise), "{promise:?} should be broken:\n{report}");
    }
}

#[track_caller]
fn assert_caught(flaw: Flaw, promises: &[Promise]) {
    assert_breaks(&record(1, CALLS, flaw), promises);
}

/// A valid record, except that `corrupt` has changed the first audited page that it would.
fn with_corrupt_page(mut corrupt: impl FnMut(&mut Vec<Value>) -> bool) -> Record {
    let mut record = record(1, CALLS, Flaw::None);
    let changed = record.exchanges.iter_mut().filter(|exchange| exchange.audit).any(|exchange| {
        let Reply::Http { body, .. } = &mut exchange.reply else { return false };
        let entries = body.get_mut("entries").and_then(Value::as_array_mut);
        entries.is_some_and(|entries| entries.len() > 3 && corrupt(entries))
    });
    assert!(changed);
    record
}

#[test]
fn a_sequential_cluster_behind_a_bad_network_passes() {
    for seed in 0..20 {
        let report = check(&record(seed, CALLS, Flaw::None));
        assert!(report.is_clean(), "seed {seed}:\n{report}");
        let counts = &report.counts;
        assert!(counts.committed > CALLS / 3 && counts.refused > 50, "seed {seed}:\n{report}");
        assert!(counts.abandoned > 0 && counts.decided_unheard > 0, "seed {seed}:\n{report}");
    }
}

#[test]
fn a_seed_gives_the_same_record_again() {
    assert!(record(7, 500, Flaw::None) == record(7, 500, Flaw::None));
    assert!(record(7, 500, Flaw::None) != record(8, 500, Flaw::None));
}

#[test]
fn a_record_survives_being_written_and_read() {
    let original = record(1, 500, Flaw::None);
    let mut bytes = Vec::new();
    original.write(&mut bytes).unwrap();
    assert!(Record::read(bytes.as_slice()).unwrap() == original);
}

#[test]
fn lists_stay_short_in_a_long_run() {
    let lengths = record(1, 30_000, Flaw::None).exchanges.into_iter().filter_map(|exchange| {
        let Reply::Http { body, .. } = exchange.reply else { return None };
        Some(body["fields"]["list"].as_array()?.len())
    });
    assert!(lengths.max().unwrap() < 40);
}

#[test]
fn unvalidated_reads_are_caught_with_and_without_identifiers() {
    assert_caught(Flaw::SkipsValidation, &[Promise::Serializable, Promise::NoDependencyCycle]);
}

#[test]
fn a_refusal_on_a_stale_state_is_caught() {
    assert_caught(Flaw::RefusesUnvalidated, &[Promise::RightfulRefusals]);
}

#[test]
fn half_a_transaction_is_caught() {
    assert_caught(Flaw::DropsOneAppend, &[Promise::Atomic, Promise::MoneyConserved]);
}

#[test]
fn a_lost_commit_is_caught() {
    assert_caught(Flaw::LosesACommit, &[Promise::Durable]);
}

#[test]
fn a_resend_that_runs_again_is_caught() {
    assert_caught(Flaw::ForgetsReceipts, &[Promise::ExactlyOnce]);
}

#[test]
fn a_key_accepted_with_other_arguments_is_caught() {
    assert_caught(Flaw::IgnoresArguments, &[Promise::ExactlyOnce]);
}

#[test]
fn a_commit_reported_as_aborted_is_caught() {
    assert_caught(Flaw::CommitsButSaysAborted, &[Promise::NoTraceOfFailures]);
}

#[test]
fn appends_of_a_refused_request_are_caught() {
    assert_caught(Flaw::AppliesRefusals, &[Promise::NoTraceOfFailures]);
}

#[test]
fn disorder_between_transactions_that_share_no_object_is_caught() {
    assert_caught(Flaw::BackdatesLoners, &[Promise::RealTimeOrder]);
}

#[test]
fn a_stale_object_is_caught_with_and_without_identifiers() {
    assert_caught(Flaw::ServesStaleObjects, &[Promise::FreshReads, Promise::NoDependencyCycle]);
}

#[test]
fn every_other_kind_of_stale_read_is_caught() {
    use Flaw::{HidesReceipts, ServesStaleAbsences, ServesStaleNow, ServesStalePages};
    for flaw in [ServesStaleAbsences, ServesStalePages, ServesStaleNow, HidesReceipts] {
        assert_breaks(&record(1, 4 * CALLS, flaw), &[Promise::FreshReads]);
    }
}

#[test]
fn a_pinned_read_of_the_present_is_caught() {
    assert_caught(Flaw::IgnoresPins, &[Promise::ConsistentCuts]);
}

#[test]
fn a_transaction_that_the_feed_leaves_out_is_caught() {
    assert_caught(Flaw::OmitsFromTheFeed, &[Promise::Durable]);
}

#[test]
fn a_version_that_was_not_the_latest_under_its_lease_is_caught() {
    let mut record = record(1, CALLS, Flaw::None);
    let pages = record.exchanges.iter_mut().filter_map(|exchange| match &mut exchange.reply {
        Reply::Http { body, .. } => body.get_mut("transactions")?.as_array_mut(),
        _ => None,
    });
    for transaction in pages.flatten() {
        transaction["leased"] = json!([{"object": transaction["entries"][0]["object"].as_str().unwrap_or("cell:none"), "seq": 1}]);
    }
    assert_breaks(&record, &[Promise::LeasedReadsAreLatest]);
}

#[test]
fn a_gap_in_a_history_is_caught() {
    let record = with_corrupt_page(|entries| !entries.remove(1).is_null());
    assert_breaks(&record, &[Promise::Gapless]);
}

#[test]
fn life_after_destruction_is_caught() {
    let record = with_corrupt_page(|entries| !entries[1]["fields"].take().is_null());
    assert_breaks(&record, &[Promise::CreatedOnce]);
}

#[test]
fn an_altered_balance_is_caught() {
    let record = with_corrupt_page(|entries| {
        entries[1]["fields"]["balance"] = json!(1_000_000);
        true
    });
    assert_breaks(&record, &[Promise::MoneyConserved, Promise::Serializable]);
}

#[test]
fn an_unfinished_audit_is_not_a_pass() {
    let mut record = record(1, CALLS, Flaw::None);
    record.exchanges.truncate(record.exchanges.len() - 20);
    assert_breaks(&record, &[Promise::Settles]);
}

#[test]
fn a_status_outside_the_interface_is_caught() {
    let mut record = record(1, CALLS, Flaw::None);
    let now = record.exchanges.iter_mut().find(|exchange| exchange.call == Call::Now).unwrap();
    now.reply = Reply::Http { status: 500, body: Value::Null };
    assert_breaks(&record, &[Promise::Interface]);
}

#[test]
fn a_node_that_has_stepped_aside_may_say_so_but_only_as_the_interface_does() {
    let is_allowed = |status, code| {
        let mut record = record(1, CALLS, Flaw::None);
        let now = record.exchanges.iter().find(|exchange| exchange.call == Call::Now).unwrap();
        let reply = Reply::Http { status, body: json!({"outcome": "aborted", "code": code}) };
        record.exchanges.push(Exchange { reply, ..now.clone() });
        !check(&record).breaks(Promise::Interface)
    };
    assert!(is_allowed(503, "not_ready"));
    assert!(!is_allowed(429, "not_ready"));
    assert!(!is_allowed(503, "closed"));
}

#[test]
fn a_strict_deployment_may_reject_a_new_request_but_not_a_settled_one() {
    let judge = |edition, key_ending| {
        let mut record = record(1, CALLS, Flaw::None);
        let is_commit = |exchange: &&Exchange| {
            matches!(exchange.call, Call::Send { .. })
                && matches!(exchange.reply, Reply::Http { status: 200, .. })
        };
        let first = record.exchanges.iter().find(is_commit).unwrap().clone();
        let body = json!({"outcome": "rejected", "code": "forbidden"});
        let (invoked_us, completed_us) = (first.completed_us + 1, first.completed_us + 2);
        let reply = Reply::Http { status: 403, body };
        let mut rejected = Exchange { invoked_us, completed_us, reply, ..first.clone() };
        if let Call::Send { key, .. } = &mut rejected.call {
            key.push_str(key_ending);
        }
        let deployment = Exchange { call: Call::Deploy { edition }, reply: Reply::Lost, ..first };
        record.exchanges.extend([deployment, rejected]);
        let report = check(&record);
        [Promise::Interface, Promise::ExactlyOnce].map(|promise| report.breaks(promise))
    };
    assert_eq!(judge(Edition::ForOperators, "-new"), [false, false]);
    assert_eq!(judge(Edition::ForOperators, ""), [false, true]);
    assert_eq!(judge(Edition::Plain, "-new"), [true, false]);
}

#[test]
fn the_elle_export_completes_every_invocation() {
    let mut bytes = Vec::new();
    elle::write(&record(1, CALLS, Flaw::None), &mut bytes).unwrap();
    let text = String::from_utf8(bytes).unwrap();
    let [invoked, ok, failed, unknown] = ["invoke", "ok", "fail", "info"]
        .map(|kind| text.matches(&format!(":type :{kind},")).count());
    assert_eq!(invoked, ok + failed + unknown);
    assert!(ok > 500 && failed > 0 && unknown > 0);
    assert!(text.starts_with("{:index 0, :time ") && text.contains(":f :txn, :value [[:append "));
}

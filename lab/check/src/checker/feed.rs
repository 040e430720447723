//! The feed is the cluster's own list of what settled. It must tell what the clients were told, once
//! and in order, with the entries that the histories have, and nothing that nobody sent.

use std::collections::BTreeMap;

use serde::Deserialize;
use serde_json::{Value, json};

use super::Event;
use super::audit::Audit;
use super::transactions::{Send, Transactions};
use crate::answer::{Answer, Append, Decision, Envelope, Settled, is_letter};
use crate::probe::{Cell, Request, Verdict};
use crate::record::Call;
use crate::report::{Promise, Report};

/// Who delivers letters.
const COURIER: &str = "the courier";

pub fn check(events: &[Event], transactions: &Transactions, audit: &Audit, report: &mut Report) {
    check_order(events, report);
    check_answers(transactions, audit, report);
    // A run on a cluster that is not its own reads the feed from a cut, and may meet other traffic.
    let is_alone = events.iter().any(|e| matches!(e.exchange.call, Call::Feed { after: None, .. }));
    let is_ours = |settled: &&Settled| {
        let mut objects = settled.entries.iter().map(|append| &append.object);
        let is_audited = |object: &String| audit.objects.contains(object.as_str());
        is_alone || is_audited(&settled.object) || objects.any(is_audited)
    };
    let ours: Vec<&Settled> = audit.feed.values().copied().filter(is_ours).collect();
    check_origins(&ours, transactions, audit, report);
    check_entries(&ours, audit, report);
}

/// Identifiers rise strictly, within each page's bounds and from one page to the next.
fn check_order(events: &[Event], report: &mut Report) {
    let mut last = None;
    for Event { exchange, answer } in events {
        let (Call::Feed { after, at }, Answer::Feed(page)) = (&exchange.call, answer) else {
            continue;
        };
        last = last.max(after.as_ref());
        for Settled { history_id, .. } in &page.transactions {
            if Some(history_id) <= last || history_id > at.min(&page.next) {
                let (path, next) = (exchange.call.path(), &page.next);
                let evidence =
                    format_args!("{path} ends at {next}, with {history_id} after {last:?}");
                report.violate(Promise::FaithfulFeed, evidence);
            }
            last = Some(history_id);
        }
    }
}

fn check_answers(transactions: &Transactions, audit: &Audit, report: &mut Report) {
    for transaction in transactions.values() {
        let Some(fate) = transaction.fate else { continue };
        let at = fate.decision.history_id.as_str();
        let promise = match audit.feed.get(at) {
            None if at > audit.cut => continue,
            None => Promise::Durable,
            Some(settled) if !tells(settled, fate.decision) => Promise::ExactlyOnce,
            Some(settled) if !matches_histories(settled, audit) => Promise::ConsistentCuts,
            Some(_) => continue,
        };
        let found = audit.feed.get(at);
        report.violate(promise, format_args!("at {at} the feed has {found:?}:{transaction}"));
    }
}

/// Nobody voted on these reads, so the feed names the versions. Each must have been the latest.
pub fn check_leased_reads(audit: &Audit, report: &mut Report) {
    for (at, settled) in audit.feed.range(..=audit.cut) {
        report.counts.under_leases += usize::from(!settled.leased.is_empty());
        let known = settled.leased.iter().filter(|it| audit.histories.contains_key(&*it.object));
        for read in known {
            let latest = audit.history_at(&read.object, at).last();
            if latest.is_none_or(|entry| entry.seq != read.seq || entry.history_id == *at) {
                let evidence = format_args!("{at} has {read:?}, but the latest was {latest:?}");
                report.violate(Promise::LeasedReadsAreLatest, evidence);
            }
        }
    }
}

/// The feed gives a refusal's code, and not its message.
fn tells(settled: &Settled, decision: &Decision) -> bool {
    match &decision.verdict {
        Verdict::Returned(observations) => {
            is_commit(settled)
                && settled.observations().as_ref() == Some(observations)
                && settled.letters() == decision.letters
        }
        Verdict::Refused { code, .. } => is_refusal(settled, code),
    }
}

fn is_commit(settled: &Settled) -> bool {
    settled.outcome == "committed" && settled.code.is_none()
}

fn is_refusal(settled: &Settled, code: &str) -> bool {
    settled.outcome == "refused" && settled.code.as_deref() == Some(code)
}

fn matches_histories(settled: &Settled, audit: &Audit) -> bool {
    settled.cells().all(|(object, fields)| {
        let entry = audit.history_at(object, &settled.history_id).last();
        entry.is_some_and(|entry| entry.history_id == settled.history_id && entry.fields == fields)
    })
}

/// Each is a delivery, or the one transaction of a key that was sent. All sends have one caller.
fn check_origins(
    ours: &[&Settled],
    transactions: &Transactions,
    audit: &Audit,
    report: &mut Report,
) {
    let mut callers = BTreeMap::<String, &str>::new();
    for settled in ours {
        let is_explained = if is_letter(&settled.object) {
            is_delivery(settled, audit)
        } else {
            callers.entry(settled.caller.to_string()).or_insert(&settled.history_id);
            was_sent(settled, transactions)
        };
        if !is_explained {
            report.violate(Promise::FaithfulFeed, format_args!("nobody sent {settled:?}"));
        }
    }
    if callers.len() > 1 {
        let evidence = format_args!("one token sent everything, yet the callers are {callers:?}");
        report.violate(Promise::FaithfulFeed, evidence);
    }
}

fn was_sent(settled: &Settled, transactions: &Transactions) -> bool {
    let name = (settled.object.as_str(), settled.request.as_str());
    let Some(transaction) = transactions.get(&name) else { return false };
    let shown = Request::deserialize(&settled.arguments).ok();
    let fits = |send: &Send| {
        send.message == settled.message
            && (shown.as_ref() == Some(&send.request) || is_abridged(settled))
    };
    transaction.fate.is_some_and(|fate| fate.decision.history_id == settled.history_id)
        && transaction.suspects().any(fits)
}

/// A request that was refused before its program began may show null for every argument.
fn is_abridged(settled: &Settled) -> bool {
    let is_null =
        |named: &serde_json::Map<_, _>| !named.is_empty() && named.values().all(Value::is_null);
    ["not_found", "already_exists", "destroyed"].iter().any(|code| is_refusal(settled, code))
        && settled.arguments.as_object().is_some_and(is_null)
}

/// The one that ended its letter, or a late try, which finds no letter.
fn is_delivery(settled: &Settled, audit: &Audit) -> bool {
    let Some([_, end, ..]) = audit.trails.get(settled.object.as_str()) else { return false };
    let has_right_outcome = if end.history_id == settled.history_id {
        end.request == settled.object && is_commit(settled)
    } else {
        end.history_id < settled.history_id && is_refusal(settled, "not_found")
    };
    has_right_outcome
        && (settled.message.as_str(), &settled.request) == ("deliver", &settled.object)
        && settled.caller == json!({"role": "operator", "name": COURIER})
}

/// What an entry left in its object. `None` if it destroyed it.
#[derive(Debug, PartialEq)]
enum Fields {
    Cell(Option<Cell>),
    Letter(Option<Envelope>),
    Malformed,
}

/// The entries under each identifier are the same in the feed as in the histories.
fn check_entries(ours: &[&Settled], audit: &Audit, report: &mut Report) {
    let mut stored = BTreeMap::<&str, Vec<(&str, u64, Fields)>>::new();
    for (object, entries) in &audit.histories {
        for entry in entries {
            let fields = Fields::Cell(entry.fields.clone());
            stored.entry(&entry.history_id).or_default().push((object, entry.seq, fields));
        }
    }
    for (letter, stamps) in &audit.trails {
        for (stamp, seq) in stamps.iter().zip(1..) {
            let fields = Fields::Letter(stamp.fields.clone());
            stored.entry(&stamp.history_id).or_default().push((letter, seq, fields));
        }
    }
    for Settled { history_id, entries, .. } in ours {
        let mut shown: Vec<_> = entries.iter().map(shown_entry).collect();
        let mut stored = stored.remove(history_id.as_str()).unwrap_or_default();
        shown.sort_by_key(|&(object, ..)| object);
        stored.sort_by_key(|&(object, ..)| object);
        if shown != stored {
            let evidence =
                format_args!("at {history_id} it has\n{shown:?}\nand the histories\n{stored:?}");
            report.violate(Promise::FaithfulFeed, evidence);
        }
    }
    for (history_id, stored) in stored {
        let evidence = format_args!("at {history_id} it has nothing, and the histories {stored:?}");
        report.violate(Promise::FaithfulFeed, evidence);
    }
}

fn shown_entry(Append { object, seq, fields }: &Append) -> (&str, u64, Fields) {
    let fields = match is_letter(object) {
        true => Option::deserialize(fields).map(Fields::Letter),
        false => Option::deserialize(fields).map(Fields::Cell),
    };
    (object, *seq, fields.unwrap_or(Fields::Malformed))
}

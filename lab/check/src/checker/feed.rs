//! The feed is the cluster's own list of what settled. It must tell what the clients were told.

use super::audit::Audit;
use super::transactions::Transactions;
use crate::answer::Settled;
use crate::probe::Verdict;
use crate::report::{Promise, Report};

pub fn check(transactions: &Transactions, audit: &Audit, report: &mut Report) {
    for transaction in transactions.values() {
        let Some(fate) = transaction.fate else { continue };
        let (at, verdict) = (fate.decision.history_id.as_str(), &fate.decision.verdict);
        let promise = match audit.feed.get(at) {
            None if at > audit.cut => continue,
            None => Promise::Durable,
            Some(settled) if !tells(settled, verdict) => Promise::ExactlyOnce,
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
fn tells(settled: &Settled, verdict: &Verdict) -> bool {
    match verdict {
        Verdict::Returned(observations) => settled.observations().as_ref() == Some(observations),
        Verdict::Refused { code, .. } => settled.code.as_ref() == Some(code),
    }
}

fn matches_histories(settled: &Settled, audit: &Audit) -> bool {
    settled.cells().all(|(object, fields)| {
        let entry = audit.history_at(object, &settled.history_id).last();
        entry.is_some_and(|entry| entry.history_id == settled.history_id && entry.fields == fields)
    })
}

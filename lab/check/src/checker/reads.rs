//! Every read must show a true cut of the final histories, and an unpinned one a recent cut.
//!
//! The histories are checked against the replay, so a read that matches them matches the model.
//! Two reads at one identifier are compared with the same cut, so they also match each other.

use std::collections::BTreeMap;

use super::Event;
use super::audit::Audit;
use super::letters::Letter;
use super::real_time::{Frontier, Sighting};
use super::transactions::Transactions;
use crate::answer::{Answer, Entry, Object};
use crate::record::{Call, Exchange};
use crate::report::{Promise, Report};

/// A page may stop short of its limit, before the entry that would make it this large in all.
const LARGE_PAGE_BYTES: usize = 1 << 20;

pub fn check(
    events: &[Event],
    transactions: &Transactions,
    letters: &[Letter],
    audit: &Audit,
    report: &mut Report,
) {
    let began_us = transactions.values().filter_map(|transaction| {
        Some((transaction.fate?.decision.history_id.as_str(), transaction.began_us()?))
    });
    let mut began_us: BTreeMap<_, _> = began_us.collect();
    for letter in letters {
        if let (Some(delivered), Some(&sent_us)) = (letter.delivered(), began_us.get(letter.sent)) {
            began_us.insert(delivered, sent_us);
        }
    }
    let mut reads = Reads {
        audit,
        transactions,
        known: Frontier::of(events, Answer::latest_transaction),
        began_us,
        report,
    };
    for event in events {
        if !matches!(event.exchange.call, Call::Send { .. }) && !event.answer.is_inconclusive() {
            reads.report.counts.reads += usize::from(!event.exchange.audit);
            reads.check(event);
        }
    }
}

struct Reads<'a> {
    audit: &'a Audit<'a>,
    transactions: &'a Transactions<'a>,
    /// Transactions that were acknowledged, or that some read had already shown.
    known: Frontier<'a>,
    /// When each transaction was first sent, by identifier. A delivery begins with its sender.
    began_us: BTreeMap<&'a str, u64>,
    report: &'a mut Report,
}

impl Reads<'_> {
    fn check(&mut self, Event { exchange, answer }: &Event) {
        match (&exchange.call, answer) {
            (Call::Now, Answer::Now(cut)) => self.check_cut_is_fresh(exchange, cut),
            (Call::Get { object, at }, Answer::Object(found)) => {
                self.check_object(exchange, object, at.as_ref().unwrap_or(&found.at), Some(found));
                if at.is_none() {
                    self.check_cut_is_fresh(exchange, &found.at);
                }
            }
            (Call::Get { object, at: Some(at) }, Answer::Absent) => {
                self.check_object(exchange, object, at, None);
            }
            (Call::Get { object, at: None }, Answer::Absent) => {
                self.check_absence(exchange, object)
            }
            (Call::History { object, after, limit, at }, Answer::Page(page)) if !exchange.audit => {
                self.check_page(exchange, object, (*after, *limit), at.as_deref(), page);
            }
            (Call::Receipt { object, key }, Answer::Absent) => {
                self.check_missing_receipt(exchange, object, key);
            }
            _ => {}
        }
    }

    fn check_object(&mut self, read: &Exchange, object: &str, at: &str, found: Option<&Object>) {
        let entry = self.audit.history_at(object, at).last();
        let expected = entry.and_then(|entry| {
            Some(Object {
                id: object.to_owned(),
                seq: entry.seq,
                history_id: entry.history_id.clone(),
                fields: entry.fields.clone()?,
                at: at.to_owned(),
            })
        });
        if expected.as_ref() != found {
            let evidence = format_args!("{read}\nbut at that cut the final history has {entry:?}");
            self.report.violate(Promise::ConsistentCuts, evidence);
        }
    }

    /// A 404 names no cut. It is right before the creation is known, or once the end has begun.
    fn check_absence(&mut self, read: &Exchange, object: &str) {
        let history = self.audit.history(object);
        let may_be_destroyed = history.last().is_some_and(|last| {
            let began_us = self.began_us.get(last.history_id.as_str());
            last.fields.is_none() && began_us.is_some_and(|&began| began <= read.completed_us)
        });
        if !may_be_destroyed && let Some(creation) = history.first() {
            self.check_may_miss(read, &creation.history_id, Promise::FreshReads);
        }
    }

    fn check_page(
        &mut self,
        read: &Exchange,
        object: &str,
        (after, limit): (u64, u64),
        at: Option<&str>,
        page: &[Entry],
    ) {
        let history = at.map_or(self.audit.history(object), |at| self.audit.history_at(object, at));
        let mut expected = history.iter().copied().skip(after as usize).take(limit as usize);
        let matches = page.iter().all(|entry| expected.next() == Some(entry));
        match (matches, expected.next(), at) {
            (true, None, _) => {}
            (true, Some(next), _) if has_no_room(page, next) => {}
            (true, Some(next), None) => {
                self.check_may_miss(read, &next.history_id, Promise::FreshReads);
            }
            _ => {
                let evidence = format_args!("{read}\nis not that page of the final history");
                self.report.violate(Promise::ConsistentCuts, evidence);
            }
        }
    }

    fn check_missing_receipt(&mut self, read: &Exchange, object: &str, key: &str) {
        let fate = self.transactions.get(&(object, key)).and_then(|transaction| transaction.fate);
        if let Some(fate) = fate {
            let promise = if read.audit { Promise::Durable } else { Promise::FreshReads };
            self.check_may_miss(read, &fate.decision.history_id, promise);
        }
    }

    fn check_cut_is_fresh(&mut self, read: &Exchange, cut: &str) {
        if let Some(known) = self.known.before(read.invoked_us)
            && cut < known.history_id
        {
            self.violate_freshness(Promise::FreshReads, read, known.history_id, known);
        }
    }

    /// A read may miss only what is ordered after everything known when it began.
    fn check_may_miss(&mut self, read: &Exchange, missed: &str, promise: Promise) {
        if let Some(known) = self.known.before(read.invoked_us)
            && missed <= known.history_id
        {
            self.violate_freshness(promise, read, missed, known);
        }
    }

    fn violate_freshness(
        &mut self,
        promise: Promise,
        read: &Exchange,
        missed: &str,
        known: Sighting,
    ) {
        let evidence = format_args!("{read}\nmisses {missed}, but came after\n{}", known.exchange);
        self.report.violate(promise, evidence);
    }
}

/// An empty page says that the history has ended, so it always has room.
fn has_no_room(page: &[Entry], next: &Entry) -> bool {
    let texts = page.iter().chain([next]).flat_map(|entry| &entry.fields);
    !page.is_empty() && texts.map(|cell| cell.text.len()).sum::<usize>() >= LARGE_PAGE_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::probe::Cell;

    fn entry(bytes: usize) -> Entry {
        let fields = Some(Cell { text: "m".repeat(bytes), ..Cell::default() });
        Entry { seq: 1, history_id: String::new(), request: String::new(), fields }
    }

    /// As at seed 46009106.
    #[test]
    fn a_page_may_stop_only_before_an_entry_that_does_not_fit() {
        let page = vec![entry(250_000); 4];
        assert!(has_no_room(&page, &entry(250_000)));
        assert!(!has_no_room(&page, &entry(40_000)));
        assert!(!has_no_room(&page[..3], &entry(250_000)));
        assert!(!has_no_room(&[], &entry(LARGE_PAGE_BYTES)));
    }
}

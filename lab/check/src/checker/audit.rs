//! Puts the closing audit's pages together, and makes sure that it covered everything.

use std::collections::{BTreeMap, BTreeSet};

use super::Event;
use super::transactions::Transactions;
use crate::answer::{Answer, Entry, Settled, Stamp};
use crate::record::Call;
use crate::report::{Promise, Report};

pub struct Audit<'a> {
    pub cut: &'a str,
    pub histories: BTreeMap<&'a str, Vec<&'a Entry>>,
    /// The histories of letters.
    pub trails: BTreeMap<&'a str, &'a [Stamp]>,
    /// The letters that the cut waited for.
    pub awaited: BTreeSet<&'a str>,
    /// Every object whose history was asked for, even if it has none.
    pub objects: BTreeSet<&'a str>,
    /// By identifier, so without its order and its repeats, which only its pages show.
    pub feed: BTreeMap<&'a str, &'a Settled>,
}

impl<'a> Audit<'a> {
    pub fn gather(
        events: &'a [Event<'a>],
        transactions: &Transactions,
        report: &mut Report,
    ) -> Option<Audit<'a>> {
        let mut cut = None;
        let mut histories = BTreeMap::<&str, Vec<&Entry>>::new();
        let (mut trails, mut awaited) = (BTreeMap::new(), BTreeSet::new());
        let (mut feed, mut is_caught_up) = (BTreeMap::new(), false);
        let (mut unread_keys, mut unread_cells) = subjects(transactions);
        let mut objects = BTreeSet::new();
        for event in events.iter().filter(|event| event.exchange.audit) {
            if let Call::History { object, .. } = &event.exchange.call {
                objects.insert(object.as_str());
            }
            match (&event.exchange.call, &event.answer) {
                (_, Answer::Now(history_id)) => cut = Some(history_id.as_str()),
                (_, Answer::Feed(page)) => {
                    feed.extend(page.transactions.iter().map(|t| (t.history_id.as_str(), t)));
                    is_caught_up = page.caught_up;
                }
                (Call::History { object, at, .. }, Answer::Trail(stamps)) => match at {
                    Some(_) => drop(trails.insert(object.as_str(), stamps.as_slice())),
                    None => drop(awaited.insert(object.as_str())),
                },
                (Call::History { object, .. }, Answer::Page(entries)) if entries.is_empty() => {
                    unread_cells.remove(object.as_str());
                }
                (Call::History { object, .. }, Answer::Page(entries)) => {
                    histories.entry(object).or_default().extend(entries);
                }
                (Call::Receipt { object, key }, Answer::Decided(_) | Answer::Absent)
                    if cut.is_some() =>
                {
                    unread_keys.remove(&(object.as_str(), key.as_str()));
                }
                _ => {}
            }
        }
        if let (Some(cut), 0, 0, true) = (cut, unread_cells.len(), unread_keys.len(), is_caught_up)
        {
            return Some(Audit { cut, histories, trails, awaited, objects, feed });
        }
        let last_failure =
            events.iter().rfind(|event| event.exchange.audit && event.answer.is_inconclusive());
        let evidence = format!(
            "the audit lacks {} histories (first: {:?}) and {} receipts (first: {:?}){}{}",
            unread_cells.len(),
            unread_cells.first(),
            unread_keys.len(),
            unread_keys.first(),
            if is_caught_up { "" } else { ", and the end of the feed" },
            last_failure.map(|event| format!("\n{}", event.exchange)).unwrap_or_default(),
        );
        report.violate(Promise::Settles, evidence);
        None
    }

    pub fn history(&self, object: &str) -> &[&'a Entry] {
        self.histories.get(object).map_or(&[], Vec::as_slice)
    }

    pub fn history_at(&self, object: &str, at: &str) -> &[&'a Entry] {
        let history = self.history(object);
        &history[..history.partition_point(|entry| entry.history_id.as_str() <= at)]
    }
}

/// Every key that was used, and every cell that could have changed.
fn subjects<'a>(
    transactions: &'a Transactions,
) -> (BTreeSet<(&'a str, &'a str)>, BTreeSet<&'a str>) {
    let sends = transactions.values().flat_map(|transaction| &transaction.sends);
    let targets = sends.flat_map(|send| &send.request.steps).flat_map(|step| step.targets());
    let addressed = transactions.keys().map(|&(object, _)| object);
    (transactions.keys().copied().collect(), addressed.chain(targets).collect())
}

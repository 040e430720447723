//! After an accepted loss: which of the waiting letters were delivered in the history that was lost?
//!
//! A letter's only guard against a second delivery is that the first destroyed it, and a loss can undo
//! that. But each entry that the delivery appended on another controller names the letter as its request.
//! So a letter whose turn had come before the loss waits until every history has been searched.
//!
//! Nothing here is durable. What is searched lies below a cut, so the next leader finds the same.

use std::collections::{BTreeMap, BTreeSet};

use hopwire_model::encoding::{Malformed, decode};
use hopwire_model::{ControllerId, HistoryId, Item, Moment, ObjectId, Stretch, Time};

use super::mailbag::Mailbag;
use crate::admission::Rank;
use crate::api::{Answer, Found, Query, Reader, Request, Scan, Ticket};
use crate::context::Context;
use crate::timing::TICK;

#[derive(Default)]
pub struct Inquest {
    findings: BTreeMap<ObjectId, Finding>,
    /// They are on no agenda until the search ends.
    held: BTreeSet<ObjectId>,
    search: Option<Search>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Finding {
    NoTrace,
    Delivered,
}

struct Search {
    letters: BTreeSet<ObjectId>,
    through: HistoryId,
    /// The controllers that have yet to be read to the end.
    cursors: BTreeMap<ControllerId, Cursor>,
    /// The transactions that appended under the key of one of those letters.
    traces: BTreeMap<HistoryId, ObjectId>,
    /// Those whose record is still there. They are no lost deliveries: a client may choose any key.
    recorded: BTreeSet<HistoryId>,
}

struct Cursor {
    after: HistoryId,
    out: Option<Ticket>,
    ask_at: Moment,
}

impl Inquest {
    /// Without a finding, the letter is held until [`Self::release`] returns it.
    pub fn finding_or_hold(&mut self, letter: &ObjectId) -> Option<Finding> {
        let finding = self.findings.get(letter).copied();
        if finding.is_none() {
            self.held.insert(letter.clone());
        }
        finding
    }

    /// The letter has left the mailbag.
    pub fn end(&mut self, letter: &ObjectId) {
        self.findings.remove(letter);
        self.held.remove(letter);
    }

    /// The reads to begin now. Nothing that was lost is later than `lost_until`, which must have passed.
    pub fn pursue(
        &mut self,
        lost_until: Time,
        mailbag: &Mailbag,
        cx: &mut Context,
    ) -> Vec<(Ticket, Request)> {
        if self.search.is_none() && !self.held.is_empty() {
            self.search = Some(self.begin(lost_until, mailbag, cx));
        }
        let Some(Search { cursors, through, .. }) = &mut self.search else { return Vec::new() };
        let mut reads = Vec::new();
        for (&controller, cursor) in cursors {
            if cursor.out.is_none() && cursor.ask_at <= cx.now {
                let read = Request::Read {
                    query: Query::Scan(
                        controller,
                        Scan::Stretch { after: cursor.after, bytes: u32::MAX },
                    ),
                    at: Some(*through),
                    rank: Rank::FIRST,
                    timeout: cx.timing.delivery_timeout,
                    reader: Reader::unlimited(),
                };
                reads.push((*cursor.out.insert(cx.own_ticket()), read));
            }
        }
        reads
    }

    /// One search serves all the letters in question. One that a vote in doubt sends later gets another.
    fn begin(&self, lost_until: Time, mailbag: &Mailbag, cx: &Context) -> Search {
        let (mut letters, mut from) = (BTreeSet::new(), lost_until);
        for (letter, waiting) in mailbag.letters() {
            if waiting.earliest() <= lost_until && !self.findings.contains_key(letter) {
                letters.insert(letter.clone());
                from = from.min(waiting.earliest());
            }
        }
        let after = HistoryId::cut_at(from - TICK);
        let cursor = |number| (ControllerId(number), Cursor { after, out: None, ask_at: cx.now });
        Search {
            letters,
            through: HistoryId::cut_at(lost_until),
            cursors: (0..cx.topology.controllers).map(cursor).collect(),
            traces: BTreeMap::new(),
            recorded: BTreeSet::new(),
        }
    }

    /// Ignores the answers to requests that are not its own.
    pub fn handle_answer(&mut self, ticket: Ticket, answer: &Answer, cx: &Context) {
        let Some(search) = &mut self.search else { return };
        let asked = search.cursors.iter().find(|(_, cursor)| cursor.out == Some(ticket));
        let Some((&controller, &Cursor { after, .. })) = asked else { return };
        let (after, ask_at) = match answer {
            Answer::Found { found: Found::Stretch { stretch, .. }, .. }
                if search.note(stretch).is_ok() =>
            {
                (stretch.through, cx.now)
            }
            _ => (after, cx.now + cx.timing.relaunch_after),
        };
        search.cursors.insert(controller, Cursor { after, out: None, ask_at });
        search.cursors.retain(|_, cursor| cursor.after < search.through);
    }

    /// The letters that were held, if the search has just ended.
    pub fn release(&mut self, mailbag: &Mailbag) -> BTreeSet<ObjectId> {
        let Some(search) = self.search.take_if(|search| search.cursors.is_empty()) else {
            return BTreeSet::new();
        };
        let lost = search.traces.into_iter().filter(|(id, _)| !search.recorded.contains(id));
        let delivered = BTreeSet::from_iter(lost.map(|(_, letter)| letter));
        for letter in search.letters.into_iter().filter(|letter| mailbag.get(letter).is_some()) {
            let finding =
                if delivered.contains(&letter) { Finding::Delivered } else { Finding::NoTrace };
            self.findings.insert(letter, finding);
        }
        std::mem::take(&mut self.held)
    }

    pub fn next_wakeup(&self, now: Moment) -> Moment {
        if self.held.is_empty() && self.search.is_none() { Moment::MAX } else { now + TICK }
    }

    pub fn letters(&self) -> usize {
        let sought = self.search.as_ref().map_or(0, |search| search.letters.len());
        self.findings.len() + self.held.len().max(sought)
    }
}

impl Search {
    fn note(&mut self, stretch: &Stretch) -> Result<(), Malformed> {
        for (id, row) in stretch.rows()? {
            match decode(row)? {
                Item::Entry(_, entry) => {
                    if let Some(letter) = self.named_by(&entry.request) {
                        self.traces.insert(id, letter);
                    }
                }
                Item::Record(_, record) => {
                    if self.named_by(&record.call.key).is_some() {
                        self.recorded.insert(id);
                    }
                }
            }
        }
        Ok(())
    }

    fn named_by(&self, key: &str) -> Option<ObjectId> {
        key.parse().ok().filter(|letter| self.letters.contains(letter))
    }
}

//! The letters that this controller's objects have sent, and that are still to be delivered.
//!
//! It is part of the ledger, so it is kept in memory and in the checkpoint, and the desk bounds it.

use std::collections::BTreeMap;

use foldhash::HashMap;
use hopwire_model::letter::{Letter, Line};
use hopwire_model::{Caller, Claim, Digest, HistoryId, ObjectId, Revision, Time, Write};
use serde::{Deserialize, Serialize};

use crate::limits::Footprint;

#[derive(Default, Serialize, Deserialize)]
pub struct Mailbag {
    letters: BTreeMap<ObjectId, Waiting>,
    #[serde(skip)]
    shares: Shares,
    /// How many letters the pending votes would send, by line and proposal. Rebuilt from those votes.
    #[serde(skip)]
    proposed: BTreeMap<(Line, Time), usize>,
    /// What has come and gone since the courier was last told.
    #[serde(skip)]
    news: Vec<(ObjectId, Waiting)>,
}

/// All that a courier needs to know of a letter.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Waiting {
    /// The transaction that sent it.
    pub sent: HistoryId,
    /// For a timer.
    pub due: Option<Time>,
    pub target_slot: u16,
    pub program: Digest,
    pub poster: Poster,
}

/// Stands for the caller whose request caused a letter, or any other work, however many letters lay between.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Poster([u8; 8]);

/// A count of letters, or of bytes, by their poster.
#[derive(Default)]
pub struct Shares {
    by_poster: HashMap<Poster, usize>,
    total: usize,
}

impl Poster {
    /// Nobody in particular: for what is done on behalf of several.
    pub const SHARED: Self = Self([0; 8]);

    pub fn of(letter: &Letter) -> Self {
        Self::named(&letter.caller)
    }

    pub fn named(caller: &Caller) -> Self {
        let Digest(hash) = Digest::of_encoded(caller);
        Self(*hash.first_chunk().expect("a digest is longer"))
    }
}

impl Mailbag {
    pub fn propose(&mut self, claim: &Claim, proposal: Time) {
        if let Some(line) = line_sent_on(claim) {
            *self.proposed.entry((line, proposal)).or_default() += 1;
        }
    }

    /// Forgets a proposal, whatever its outcome.
    pub fn resolve(&mut self, claim: &Claim, proposal: Time) {
        let Some(line) = line_sent_on(claim) else { return };
        let letters = self.proposed.get_mut(&(line, proposal)).expect("it was proposed");
        *letters -= 1;
        if *letters == 0 {
            self.proposed.remove(&(line, proposal));
        }
    }

    /// Whether a pending vote could yet send a letter on `line` before the transaction `sent`.
    pub fn may_be_overtaken(&self, line: Line, sent: HistoryId) -> bool {
        self.proposed.range((line, Time(0))..=(line, sent.time)).next().is_some()
    }

    /// A letter is written twice at most: when it is sent, and when it is done with.
    pub fn commit(&mut self, claim: &Claim, transaction: HistoryId) {
        let changed = match &claim.write {
            Some(Write::Put(_, plain)) if sends(claim) => Letter::decode(plain).map(|letter| {
                let (due, target_slot) = (letter.due(), letter.target.slot());
                let (program, poster) = (letter.program, Poster::of(&letter));
                let waiting = Waiting { sent: transaction, due, target_slot, program, poster };
                self.shares.add(poster, 1);
                self.letters.insert(claim.object.clone(), waiting);
                waiting
            }),
            Some(_) if claim.object.is_letter() => self
                .letters
                .remove(&claim.object)
                .inspect(|ended| self.shares.remove(ended.poster, 1)),
            _ => None,
        };
        self.news.extend(changed.map(|waiting| (claim.object.clone(), waiting)));
    }

    pub fn get(&self, letter: &ObjectId) -> Option<&Waiting> {
        self.letters.get(letter)
    }

    pub fn letters(&self) -> impl Iterator<Item = (&ObjectId, &Waiting)> {
        self.letters.iter()
    }

    pub fn take_news(&mut self) -> Vec<(ObjectId, Waiting)> {
        std::mem::take(&mut self.news)
    }

    pub fn shares(&self) -> &Shares {
        &self.shares
    }

    /// After it has been read from a checkpoint.
    pub fn count_shares(&mut self) {
        self.letters.values().for_each(|waiting| self.shares.add(waiting.poster, 1));
    }

    pub fn measure(&self, footprint: &mut Footprint) {
        footprint.extend([
            ("letters", self.letters.len()),
            ("lines with proposals", self.proposed.len()),
            ("news of letters", self.news.len()),
            ("posters", self.shares.posters()),
        ]);
    }
}

impl Shares {
    pub fn of(&self, poster: Poster) -> usize {
        self.by_poster.get(&poster).copied().unwrap_or_default()
    }

    pub fn posters(&self) -> usize {
        self.by_poster.len()
    }

    /// In no particular order.
    pub fn iter(&self) -> impl Iterator<Item = Poster> {
        self.by_poster.keys().copied()
    }

    pub fn total(&self) -> usize {
        self.total
    }

    pub fn add(&mut self, poster: Poster, letters: usize) {
        self.total += letters;
        *self.by_poster.entry(poster).or_default() += letters;
    }

    pub fn remove(&mut self, poster: Poster, letters: usize) {
        self.total -= letters;
        match self.of(poster) - letters {
            0 => self.by_poster.remove(&poster),
            left => self.by_poster.insert(poster, left),
        };
    }
}

pub fn line_sent_on(claim: &Claim) -> Option<Line> {
    sends(claim).then(|| claim.object.letter_address())?.map(|address| address.line)
}

pub fn sends(claim: &Claim) -> bool {
    claim.object.is_letter() && claim.revision == Revision::UNBORN && claim.write.is_some()
}

//! The letters that this controller's objects have sent, and that are still to be delivered.
//!
//! It is part of the state machine, so it is kept in memory and in the checkpoint, and the lock manager bounds it.

use std::collections::BTreeMap;

use hopwire_model::letter::{Letter, Line};
use hopwire_model::{
    Caller, Claim, Digest, HistoryId, Key, KeyRange, ObjectId, Revision, Time, Write,
};
use hopwire_protocol::Shares;
use hopwire_task::Footprint;
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
pub struct Outbox {
    letters: BTreeMap<ObjectId, Waiting>,
    #[serde(skip)]
    shares: Shares<Poster>,
    /// How many letters the pending votes would send, by line and proposal. Rebuilt from those votes.
    #[serde(skip)]
    proposed: BTreeMap<(Line, Time), usize>,
    /// What has come and gone since the dispatcher was last told.
    #[serde(skip)]
    news: Vec<(ObjectId, Waiting)>,
}

/// All that a dispatcher needs to know of a letter.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Waiting {
    /// The transaction that sent it.
    pub sent: HistoryId,
    /// For a timer.
    pub due: Option<Time>,
    pub target: Key,
    pub program: Digest,
    pub poster: Poster,
}

/// Stands for the caller whose request caused a letter, however many letters lay between.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Poster([u8; 8]);

impl Poster {
    /// Nobody in particular: for what is done on behalf of several.
    pub const SHARED: Self = Self([0; 8]);

    pub fn of(caller: &Caller) -> Self {
        let Digest(hash) = Digest::of(&hopwire_model::encoding::encode(caller));
        Self(*hash.first_chunk().expect("a digest is longer"))
    }
}

impl Outbox {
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
                let (due, target) = (letter.due(), letter.target.key());
                let (program, poster) = (letter.program, Poster::of(&letter.caller));
                let waiting = Waiting { sent: transaction, due, target, program, poster };
                self.shares.add(&poster, 1);
                self.letters.insert(claim.object.clone(), waiting);
                waiting
            }),
            Some(_) if claim.object.is_letter() => self
                .letters
                .remove(&claim.object)
                .inspect(|ended| self.shares.remove(&ended.poster, 1)),
            _ => None,
        };
        self.news.extend(changed.map(|waiting| (claim.object.clone(), waiting)));
    }

    /// A letter has its sender's key, so those that must arrive in order stay together.
    pub fn split_off(&mut self, keys: KeyRange) -> Self {
        let given = self.letters.extract_if(.., |letter, _| keys.contains(letter.key()));
        let mut child = Self { letters: given.collect(), ..Self::default() };
        child.letters.values().for_each(|waiting| self.shares.remove(&waiting.poster, 1));
        child.count_shares();
        child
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

    pub fn shares(&self) -> &Shares<Poster> {
        &self.shares
    }

    /// After it has been read from a checkpoint.
    pub fn count_shares(&mut self) {
        self.letters.values().for_each(|waiting| self.shares.add(&waiting.poster, 1));
    }

    pub fn measure(&self, footprint: &mut Footprint) {
        footprint.extend([
            ("letters", self.letters.len()),
            ("lines with proposals", self.proposed.len()),
            ("news of letters", self.news.len()),
            ("posters", self.shares.holder_count()),
        ]);
    }
}

pub fn line_sent_on(claim: &Claim) -> Option<Line> {
    sends(claim).then(|| claim.object.letter_address())?.map(|address| address.line)
}

pub fn sends(claim: &Claim) -> bool {
    claim.object.is_letter() && claim.revision == Revision::UNBORN && claim.write.is_some()
}

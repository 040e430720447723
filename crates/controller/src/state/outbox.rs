//! The letters that this controller's objects have sent, and that are still to be delivered.
//!
//! It is part of the state machine, so it is kept in memory and in the checkpoint, and the lock manager bounds it.

use std::collections::{BTreeMap, BTreeSet};

use hopwire_model::letter::{Letter, Line};
use hopwire_model::{
    Caller, Claim, Digest, HistoryId, Key, KeyRange, ObjectId, Revision, Shares, Time, Write,
};
use hopwire_task::Footprint;
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
pub struct Outbox {
    letters: BTreeMap<ObjectId, Waiting>,
    refused: Refused,
    #[serde(skip)]
    shares: Shares<Poster>,
    /// How many letters the pending votes would send, by line and proposal. Rebuilt from those votes.
    #[serde(skip)]
    proposed: BTreeMap<(Line, Time), usize>,
    /// What has come and gone since the dispatcher was last told.
    #[serde(skip)]
    news: Vec<(ObjectId, Waiting)>,
}

/// The letters that were refused for good, and that no operator has dealt with. Nothing bounds how
/// many a member can cause, so they are only counted.
#[derive(Default, Serialize, Deserialize)]
struct Refused {
    /// A split leaves all of this with the parent, so a child's can fall below zero.
    dated: i64,
    /// Those from `FORMAT` 12. If one of them is not in this outbox, it may yet be [`Adopted`] by another.
    undated: BTreeSet<ObjectId>,
}

/// All that a dispatcher needs to know of a letter.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Waiting {
    /// The transaction that sent it, or that made it wait again.
    pub sent: HistoryId,
    /// For a timer.
    pub due: Option<Time>,
    pub target: Key,
    pub program: Digest,
    pub poster: Poster,
    pub adopted: Option<Adopted>,
    pub retries: u32,
}

/// An immediate letter from `FORMAT` 12 cannot live with its sender, since its id lacks the key. It
/// waits in its sender's outbox all the same, so that later letters of its line stay behind it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Adopted {
    pub sender: Key,
    /// As today's letters name it.
    pub line: Line,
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

impl Adopted {
    fn of(id: &ObjectId, letter: &Letter) -> Option<Self> {
        let is_adopted = letter.due_ms.is_none() && letter.refusal.is_none() && id.date().is_none();
        is_adopted.then(|| Self { sender: letter.sender.key(), line: letter.line() })
    }
}

/// The key whose owner has the letter in its outbox.
pub fn outbox_key(id: &ObjectId, letter: &Letter) -> Key {
    Adopted::of(id, letter).map_or_else(|| id.key(), |adopted| adopted.sender)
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

    pub fn commit(&mut self, claim: &Claim, transaction: HistoryId) {
        let id = &claim.object;
        let Some(write) = claim.write.as_ref().filter(|_| id.is_letter()) else { return };
        if !sends(claim) && !self.remove(id) {
            self.refused.dated -= i64::from(id.date().is_some());
            self.refused.undated.remove(id);
        }
        if let Write::Put(_, plain) = write
            && let Some(letter) = Letter::decode(plain)
        {
            self.add(id, &letter, transaction);
        }
    }

    pub fn add(&mut self, id: &ObjectId, letter: &Letter, sent: HistoryId) {
        if letter.refusal.is_some() {
            self.refused.dated += i64::from(id.date().is_some());
            return self.refused.undated.extend(id.date().is_none().then(|| id.clone()));
        }
        let (due, target, adopted) = (letter.due(), letter.target.key(), Adopted::of(id, letter));
        let (program, poster) = (letter.program, Poster::of(&letter.caller));
        let waiting =
            Waiting { sent, due, target, program, poster, adopted, retries: letter.retries };
        self.shares.add(&poster, 1);
        self.letters.insert(id.clone(), waiting);
        self.news.push((id.clone(), waiting));
    }

    /// For a letter whose delivery has been settled elsewhere. If that was here, it may be waiting again.
    pub fn remove_adopted(&mut self, letter: &ObjectId) {
        if self.get(letter).is_some_and(|waiting| waiting.adopted.is_some()) {
            self.remove(letter);
        }
    }

    /// Returns whether it was waiting.
    fn remove(&mut self, letter: &ObjectId) -> bool {
        let Some(ended) = self.letters.remove(letter) else { return false };
        self.shares.remove(&ended.poster, 1);
        self.news.push((letter.clone(), ended));
        true
    }

    /// Only the sum over all controllers is the number of refused letters.
    pub fn refused(&self) -> i64 {
        self.refused.dated + self.refused.undated.len() as i64
    }

    /// A letter has its sender's key, so those that must arrive in order stay together.
    pub fn split_off(&mut self, keys: KeyRange) -> Self {
        let given = self.letters.extract_if(.., |letter, waiting| {
            keys.contains(waiting.adopted.map_or_else(|| letter.key(), |it| it.sender))
        });
        let mut child = Self { letters: given.collect(), ..Self::default() };
        child.letters.values().for_each(|waiting| self.shares.remove(&waiting.poster, 1));
        child.count_shares();
        child.refused.undated =
            self.refused.undated.extract_if(.., |id| keys.contains(id.key())).collect();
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

#[cfg(test)]
mod tests {
    use hopwire_model::Role;

    use super::*;

    #[test]
    fn an_adopted_letter_is_counted_once_and_keeps_its_retry_wherever_its_sender_is() {
        let id: ObjectId = "letter:account.1.2.3.0".parse().unwrap();
        let sent = Letter {
            caller: Caller { role: Role::Member, name: "acme".into() },
            sender: "account:a".parse().unwrap(),
            target: "account:b".parse().unwrap(),
            message: "ring".into(),
            arguments: "{}".into(),
            due_ms: None,
            program: Digest::default(),
            refusal: None,
            retries: 0,
        };
        let refused = Letter { refusal: Some(("shut".into(), String::new())), ..sent.clone() };
        let rewrite = |outbox: &mut Outbox, letter: Letter| {
            let revision = Revision::new(Time(1), 1);
            let write = Some(Write::Put(revision, letter.encode()));
            let claim = Claim { object: id.clone(), revision, tallies: Default::default(), write };
            outbox.commit(&claim, HistoryId::default());
            outbox.remove_adopted(&id);
            (outbox.refused(), outbox.get(&id).map(|waiting| waiting.retries))
        };
        for is_the_senders in [true, false] {
            let mut outbox = Outbox::default();
            if is_the_senders {
                outbox.add(&id, &sent, HistoryId::default());
            }
            assert_eq!(rewrite(&mut outbox, refused.clone()), (1, None));
            assert_eq!(rewrite(&mut outbox, refused.clone().again_at(5)), (0, Some(1)));
        }
    }
}

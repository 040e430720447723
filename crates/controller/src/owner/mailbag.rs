//! The letters that this controller's objects have sent, and that are still to be delivered.
//!
//! It is part of the ledger, so it is kept in memory and in the checkpoint, and is bounded.

use std::collections::BTreeMap;

use hopwire_model::letter::Letter;
use hopwire_model::{Claim, Digest, HistoryId, ObjectId, Revision, Time, Write};
use serde::{Deserialize, Serialize};

/// Each is about 140 bytes of every checkpoint.
const LETTERS_MAX: usize = 250_000;

#[derive(Default, Serialize, Deserialize)]
pub struct Mailbag {
    letters: BTreeMap<ObjectId, Waiting>,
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
}

impl Mailbag {
    /// A letter is written twice at most: when it is sent, and when it is done with.
    pub fn commit(&mut self, claim: &Claim, transaction: HistoryId) {
        let changed = match &claim.write {
            Some(Write::Put(plain)) if sends(claim) => Letter::decode(plain).map(|letter| {
                let (due, target_slot) = (letter.due(), letter.target.slot());
                let waiting =
                    Waiting { sent: transaction, due, target_slot, program: letter.program };
                self.letters.insert(claim.object.clone(), waiting);
                waiting
            }),
            Some(_) if claim.object.is_letter() => self.letters.remove(&claim.object),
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

    /// A full bag still lets one letter take the place of another, as a timer that repeats does.
    pub fn has_room_for(&self, claims: &[Claim]) -> bool {
        let written = claims.iter().filter(|c| c.object.is_letter() && c.write.is_some());
        self.letters.len() < LETTERS_MAX
            || written.map(|claim| if sends(claim) { 1 } else { -1 }).sum::<i32>() <= 0
    }
}

pub fn sends(claim: &Claim) -> bool {
    claim.object.is_letter() && claim.revision == Revision::UNBORN && claim.write.is_some()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_bag_turns_away_only_what_would_add_to_it() {
        let (sent, program) = (HistoryId::default(), Digest::default());
        let waiting = Waiting { sent, due: None, target_slot: 0, program };
        let letters = (0..LETTERS_MAX).map(|n| (format!("letter:{n}").parse().unwrap(), waiting));
        let full = Mailbag { letters: letters.collect(), news: Vec::new() };
        let claim = |id: &str, revision, write| Claim {
            object: id.parse().unwrap(),
            revision,
            tallies: Default::default(),
            write: Some(write),
        };
        let send = claim("letter:new", Revision::UNBORN, Write::Put(Default::default()));
        let deliver = claim("letter:0", Revision::written_by(sent, b""), Write::Destroy);
        let open = claim("account:a", Revision::UNBORN, Write::Put(Default::default()));
        assert!(Mailbag::default().has_room_for(std::slice::from_ref(&send)));
        assert!(!full.has_room_for(&[open.clone(), send.clone()]));
        assert!(full.has_room_for(&[open]) && full.has_room_for(&[deliver, send]));
    }
}

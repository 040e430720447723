//! Prefetches all that some commands will touch, before any of them is applied.
//!
//! A commit follows a chain of loads: the attempt's cell, its vote, the vote's body and objects, each
//! head's cell, the head. Every pass here starts one link for the whole batch, so the batch waits for
//! memory once for each link, and not once for each link of each command.

use hopwire_model::HistoryStore;
use hopwire_slots::{Hash, prefetch};
use smallvec::SmallVec;

use super::{Command, StateMachine};

/// What so many commands touch fits the processor's nearest caches.
pub const ANTICIPATED_AT_ONCE: usize = 64;

pub type Batch<T> = SmallVec<[T; ANTICIPATED_AT_ONCE]>;

/// The hashes of the attempts that some commands commit, and of their receipts' keys.
pub struct Ending {
    pub commits: Batch<Hash>,
    pub receipts: Batch<Hash>,
}

impl StateMachine {
    pub fn anticipate(&self, commands: &[Command], archive: &impl HistoryStore) -> Ending {
        let proposals = &self.appends.proposals;
        let (mut seals, mut commits) = (Batch::new(), Batch::new());
        for command in commands {
            match command {
                Command::Seal { attempt, .. } => seals.push(Hash::of(attempt)),
                Command::Commit { attempt, .. } => commits.push(Hash::of(attempt)),
                _ => {}
            }
        }
        commits.iter().chain(&seals).for_each(|&it| self.pending.prefetch_cell(it));
        self.anticipate_votes(commands);

        let ending =
            Batch::from_iter(commits.iter().filter_map(|&it| self.pending.prefetch_row(it)));
        seals.iter().for_each(|&it| _ = self.pending.prefetch_row(it));
        self.decided.prefetch(&commits);

        let ending = || ending.iter().map(|&slot| &self.pending[slot]);
        for pending in ending() {
            pending.vote.prefetch_body();
            pending.objects.iter().for_each(|&slot| proposals.prefetch_slot(slot));
        }

        let (mut objects, mut receipts, mut members) = (Batch::new(), Batch::new(), Batch::new());
        for pending in ending() {
            for object in pending.objects.iter().map(|&slot| proposals.key(slot)) {
                prefetch(object.as_str());
                objects.push(object);
            }
            for part in pending.vote.parts() {
                if let Some(member) = part.member.as_ref().map(Hash::of) {
                    self.written.0.prefetch_cell(member);
                    if part.receipt.is_some() {
                        self.stored.0.prefetch_cell(member);
                    }
                    members.push((member, part.receipt.is_some()));
                }
                if let Some(receipt) = part.receipt {
                    self.receipts.prefetch_cell(Hash::of(&receipt.key));
                    receipts.push(receipt.key);
                }
            }
        }
        archive.anticipate(&objects);
        archive.anticipate_records(&receipts);
        for (member, is_billed) in members {
            self.written.0.prefetch_row(member);
            if is_billed {
                self.stored.0.prefetch_row(member);
            }
        }
        let receipts = Batch::from_iter(receipts.iter().map(Hash::of));
        receipts.iter().for_each(|&it| _ = self.receipts.prefetch_row(it));
        Ending { commits, receipts }
    }

    /// For a program's read.
    pub fn anticipate_object(&self, object: Hash) {
        self.appends.proposals.prefetch_cell(object);
    }

    pub fn anticipate_receipt(&self, key: Hash) {
        self.receipts.prefetch_cell(key);
    }

    /// A Yes only adds rows, so its chain has one link.
    fn anticipate_votes(&self, commands: &[Command]) {
        let (mut votes, mut appends, mut receipts) = (0, 0, 0);
        for command in commands {
            let Command::Yes(vote) = command else { continue };
            self.pending.prefetch_cell(Hash::of(&vote.attempt));
            votes += 1;
            for part in vote.parts() {
                for append in part.appends() {
                    self.appends.proposals.prefetch_cell(Hash::of(&append.object_text()));
                    appends += 1;
                }
                if let Some(receipt) = part.receipt {
                    self.receipts.prefetch_cell(Hash::of(&receipt.key));
                    receipts += 1;
                }
            }
        }
        self.pending.prefetch_vacant(votes);
        self.receipts.prefetch_vacant(receipts);
        self.appends.proposals.prefetch_vacant(appends);
    }
}

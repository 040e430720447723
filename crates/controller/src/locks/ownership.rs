//! Which keys a leader may vote on: those that its whole log leaves it, less any half that it has
//! barred in order to split.

use hopwire_model::{Key, KeyRange, ObjectId};
use hopwire_protocol::{Counter, Part, Prepare};
use hopwire_task::Outputs;

use super::LockManager;
use crate::split::Sample;
use crate::state::{Command, Lineage, SplitCommand};

pub struct Ownership {
    /// After every command in the log, committed or not.
    lineage: Lineage,
    /// The first key of the half that is barred.
    bar: Option<Key>,
    sample: Sample,
}

impl Ownership {
    pub fn new(lineage: Lineage) -> Self {
        Self { lineage, bar: None, sample: Sample::default() }
    }

    pub fn is_open(&self, key: Key) -> bool {
        self.lineage.keys.is_some_and(|keys| keys.contains(key))
            && self.bar.is_none_or(|bar| key < bar)
    }
}

fn objects_of(part: &Part) -> impl Iterator<Item = &ObjectId> + Clone {
    let claimed = part.claims.iter().map(|claim| &claim.object);
    let read = part.recent_reads.iter().map(|read| &read.object);
    let addressed = part.receipt.iter().map(|receipt| &receipt.record.call.object);
    claimed.chain(read).chain(addressed)
}

impl LockManager {
    /// Votes No, and returns true, if the attempt needs a key that is not open.
    pub(super) fn vote_if_misrouted(&mut self, prepare: &Prepare, out: &mut Outputs) -> bool {
        let ownership = &mut self.ownership;
        prepare.parts.iter().for_each(|part| ownership.sample.note_one_of(objects_of(part)));
        let is_misrouted = |part: &&Part| !objects_of(part).all(|it| ownership.is_open(it.key()));
        let places = Vec::from_iter(prepare.parts.iter().filter(is_misrouted).map(|it| it.place));
        if places.is_empty() {
            return false;
        }
        out.count(Counter::VotedNo);
        out.count(if ownership.bar.is_some() {
            Counter::BarredForSplit
        } else {
            Counter::WrongOwner
        });
        let (attempt, asker) = (prepare.attempt, prepare.coordinator);
        self.deciding.insert(attempt, Default::default());
        self.commands.push(Command::Misrouted { attempt, asker, places });
        true
    }

    pub fn lineage(&self) -> &Lineage {
        &self.ownership.lineage
    }

    /// The first key of an upper half that has had about half of the recent transactions.
    pub fn median(&self) -> Option<Key> {
        self.ownership.sample.median(self.lineage().keys?)
    }

    /// No vote and no grant is given from `at` upward, until the bar is lifted. A lane finds that its
    /// grants there are gone at its next vote, and then waits for new ones.
    pub fn set_bar(&mut self, at: Option<Key>) {
        self.ownership.bar = at;
        self.reservations.retain(|object| self.ownership.is_open(object.key()));
    }

    /// Whether no Yes without an outcome in the log reads, appends or leaves a receipt in `keys`.
    /// Invariant: a sealed or doubted Yes counts like an open one. Its outcome will be asked for, and
    /// told, under this controller's name, so its objects must still be here then.
    pub fn is_drained(&self, keys: KeyRange) -> bool {
        self.pending.values().all(|held| {
            let rows = held.holds.iter().map(|(row, _)| row).chain(&held.recent_rows);
            let claimed = rows.map(|&row| self.table.object(row).key());
            let changed = held.vote.changed().map(|object| object.key());
            !claimed.chain(changed).any(|key| keys.contains(key))
        })
    }

    /// Lifts the bar.
    pub fn log_split(&mut self, command: SplitCommand) {
        self.ownership.lineage.apply(&command);
        self.set_bar(None);
        self.leases.retain(|object| self.ownership.is_open(object.key()));
        self.commands.push(Command::Split(command));
    }
}

//! How one object is held, and whether one more may hold it. Nobody ever waits for a hold: a
//! conflict is a No.

use hopwire_model::Version;
use smallvec::SmallVec;

use super::escrow::{Escrow, spread};
use super::holders::Holders;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Mode {
    /// It creates, rewrites or destroys the object.
    Exclusive,
    /// It shares the object, as far as the ranges of its tallies allow.
    Shared(SmallVec<[Escrow; 1]>),
}

impl Mode {
    pub fn escrows(&self) -> &[Escrow] {
        match self {
            Self::Exclusive => &[],
            Self::Shared(escrows) => escrows,
        }
    }
}

/// It does not say who holds: each vote remembers its own modes.
#[derive(Default)]
pub struct Holds {
    /// More than one only if they are of one lane's chain.
    writers: u32,
    sharers: u32,
    tallies: SmallVec<[Holders; 1]>,
}

impl Holds {
    /// Whether an attempt may hold the object beside all these. What is `reserved` for a lane counts
    /// as one more holder.
    pub fn admit(&mut self, mode: &Mode, reserved: Option<&Mode>, latest: &Version) -> bool {
        if self.has_writer() || reserved == Some(&Mode::Exclusive) {
            return false;
        }
        let Mode::Shared(escrows) = mode else { return reserved.is_none() && self.sharers == 0 };
        escrows.iter().all(|&escrow| {
            let is_its = |other: &&Escrow| other.index == escrow.index;
            let set_aside = reserved.and_then(|mode| mode.escrows().iter().find(is_its)).copied();
            let committed = latest.tally(escrow.index);
            match self.tallies.iter_mut().find(|holders| holders.index() == escrow.index) {
                Some(holders) => holders.admit(escrow, set_aside, committed),
                None => escrow.fits(committed, set_aside.into_iter()),
            }
        })
    }

    /// The same, for one that comes after the holders that have the modes `gone`, and commits only if
    /// they do. `latest` is what they leave.
    pub fn admit_without(&self, gone: &[&Mode], mode: &Mode, latest: &Version) -> bool {
        let writers_gone = gone.iter().filter(|mode| ***mode == Mode::Exclusive).count();
        let fits = |it: &Escrow| {
            it.fits(latest.tally(it.index), self.on_tally(it.index, gone).into_iter())
        };
        self.writers as usize == writers_gone
            && (*mode != Mode::Exclusive || self.count() == gone.len())
            && mode.escrows().iter().all(fits)
    }

    /// The lowest and highest values that a tally may take, as all its holders but those `gone` end.
    pub fn spread_without(&self, gone: &[&Mode], index: u8, latest: &Version) -> (i128, i128) {
        spread(latest.tally(index), self.on_tally(index, gone).into_iter())
    }

    fn on_tally(&self, index: u8, gone: &[&Mode]) -> SmallVec<[Escrow; 4]> {
        let all = self.tallies.iter().filter(|it| it.index() == index).flat_map(Holders::iter);
        let mut left = SmallVec::<[_; 4]>::from_iter(all);
        for escrow in gone.iter().flat_map(|mode| mode.escrows()).filter(|it| it.index == index) {
            let place = left.iter().position(|other| other == escrow);
            left.swap_remove(place.expect("only a holder is passed"));
        }
        left
    }

    /// Only a batch that `follows` another can write while that one does.
    pub fn take(&mut self, mode: &Mode, follows: bool) {
        match mode {
            Mode::Exclusive => {
                assert!(follows || self.writers == 0, "one writer at a time");
                self.writers += 1;
            }
            Mode::Shared(_) => self.sharers += 1,
        }
        for &escrow in mode.escrows() {
            match self.tallies.iter_mut().find(|holders| holders.index() == escrow.index) {
                Some(holders) => holders.push(escrow),
                None => self.tallies.push(Holders::One(escrow)),
            }
        }
    }

    pub fn release(&mut self, mode: &Mode) {
        match mode {
            Mode::Exclusive => self.writers -= 1,
            Mode::Shared(_) => self.sharers -= 1,
        }
        for &escrow in mode.escrows() {
            self.tallies
                .retain(|holders| holders.index() != escrow.index || holders.remove(escrow));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.count() == 0
    }

    pub fn count(&self) -> usize {
        (self.writers + self.sharers) as usize
    }

    pub fn has_writer(&self) -> bool {
        self.writers > 0
    }
}

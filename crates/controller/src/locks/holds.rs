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
    has_writer: bool,
    sharers: u32,
    tallies: SmallVec<[Holders; 1]>,
}

impl Holds {
    /// Whether an attempt may hold the object beside all these. What is `reserved` for a lane counts
    /// as one more holder.
    pub fn admit(&mut self, mode: &Mode, reserved: Option<&Mode>, latest: &Version) -> bool {
        if self.has_writer || reserved == Some(&Mode::Exclusive) {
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

    /// The same, as if the holder that has the mode `gone` had let go.
    pub fn admit_without(&self, gone: Option<&Mode>, mode: &Mode, latest: &Version) -> bool {
        let sharers = self.sharers - u32::from(matches!(gone, Some(Mode::Shared(_))));
        let fits = |it: &Escrow| it.fits(latest.tally(it.index), self.on_tally(it.index, gone));
        (!self.has_writer || gone == Some(&Mode::Exclusive))
            && (*mode != Mode::Exclusive || sharers == 0)
            && mode.escrows().iter().all(fits)
    }

    /// The lowest and highest values that a tally may take, as all its holders but `gone` end.
    pub fn spread_without(&self, gone: Option<&Mode>, index: u8, latest: &Version) -> (i128, i128) {
        spread(latest.tally(index), self.on_tally(index, gone))
    }

    fn on_tally(&self, index: u8, gone: Option<&Mode>) -> impl Iterator<Item = Escrow> + Clone {
        let all = self.tallies.iter().filter(move |it| it.index() == index).flat_map(Holders::iter);
        let mut gone =
            gone.and_then(|mode| mode.escrows().iter().find(|it| it.index == index)).copied();
        all.filter(move |escrow| gone.take_if(|gone| gone == escrow).is_none())
    }

    pub fn take(&mut self, mode: &Mode) {
        match mode {
            Mode::Exclusive => {
                assert!(!std::mem::replace(&mut self.has_writer, true), "one writer at a time")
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
            Mode::Exclusive => self.has_writer = false,
            Mode::Shared(_) => self.sharers -= 1,
        }
        for &escrow in mode.escrows() {
            self.tallies
                .retain(|holders| holders.index() != escrow.index || holders.remove(escrow));
        }
    }

    pub fn is_empty(&self) -> bool {
        !self.has_writer && self.sharers == 0
    }

    pub fn has_writer(&self) -> bool {
        self.has_writer
    }
}

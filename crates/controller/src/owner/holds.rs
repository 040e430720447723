//! Who holds one object, and whether one more may. Nobody ever waits for a hold: a conflict is a No.

use hopwire_model::{AttemptId, Version};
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

#[derive(Default)]
pub struct Holds {
    writer: Option<AttemptId>,
    sharers: Holders<AttemptId>,
    escrows: Holders<(AttemptId, Escrow)>,
}

impl Holds {
    /// Whether an attempt may hold the object beside all these. What is `reserved` for a lane counts
    /// as one more holder.
    pub fn admit(&self, mode: &Mode, reserved: Option<&Mode>, latest: &Version) -> bool {
        self.admit_beside(|_| true, mode, reserved, latest)
    }

    /// The same, beside only the holders that `counts` picks.
    pub fn admit_beside(
        &self,
        counts: impl Fn(AttemptId) -> bool + Copy,
        mode: &Mode,
        reserved: Option<&Mode>,
        latest: &Version,
    ) -> bool {
        if self.writer.is_some_and(counts) || reserved == Some(&Mode::Exclusive) {
            return false;
        }
        let Mode::Shared(escrows) = mode else {
            return reserved.is_none() && !self.sharers.iter().any(counts);
        };
        escrows.iter().all(|escrow| {
            let set_aside =
                reserved.iter().flat_map(|mode| mode.escrows()).filter(|e| e.index == escrow.index);
            let others = self.on_tally(escrow.index, counts).chain(set_aside.copied());
            escrow.fits(latest.tally(escrow.index), others)
        })
    }

    /// The lowest and highest values that a tally may take, as the holders that `counts` picks end.
    pub fn spread(
        &self,
        index: u8,
        latest: &Version,
        counts: impl Fn(AttemptId) -> bool + Copy,
    ) -> (i128, i128) {
        spread(latest.tally(index), self.on_tally(index, counts))
    }

    fn on_tally(
        &self,
        index: u8,
        counts: impl Fn(AttemptId) -> bool + Copy,
    ) -> impl Iterator<Item = Escrow> + Clone {
        let picked = self
            .escrows
            .iter()
            .filter(move |&(holder, escrow)| escrow.index == index && counts(holder));
        picked.map(|(_, escrow)| escrow)
    }

    pub fn take(&mut self, attempt: AttemptId, mode: &Mode) {
        match mode {
            Mode::Exclusive => {
                assert!(self.writer.replace(attempt).is_none(), "one writer at a time")
            }
            Mode::Shared(_) => self.sharers.push(attempt),
        }
        mode.escrows().iter().for_each(|&escrow| self.escrows.push((attempt, escrow)));
    }

    pub fn release(&mut self, attempt: AttemptId, mode: &Mode) {
        match mode {
            Mode::Exclusive => self.writer = None,
            Mode::Shared(_) => self.sharers.remove(attempt),
        }
        mode.escrows().iter().for_each(|&escrow| self.escrows.remove((attempt, escrow)));
    }

    pub fn has_writer(&self) -> bool {
        self.writer.is_some()
    }

    pub fn is_empty(&self) -> bool {
        self.sharers.is_empty() && self.writer.is_none()
    }
}

//! The shapes of transaction and read, each aimed at a way of breaking a promise.

use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::cells::Cells;
use super::letters::DISTANT_MS;
use crate::probe::{OPEN, RUN, Step};
use crate::record::Call;

/// More than half the bound, so that two pending moves often cannot both fit.
const LARGEST_AMOUNT: i64 = 70;

pub struct Plan {
    pub object: String,
    pub message: &'static str,
    pub steps: Vec<Step>,
}

pub struct Mix<'a> {
    pub random: &'a mut ChaCha8Rng,
    pub cells: &'a mut Cells,
    pub identifiers: &'a [String],
    pub letters: Option<&'a [String]>,
}

impl Mix<'_> {
    pub fn transaction(&mut self) -> Plan {
        let mut plan = match self.random.random_range(0..100) {
            _ if self.letters.is_some() && self.random.random_bool(0.2) => self.correspondence(),
            0..12 => self.loner(),
            12..34 => self.list_append(),
            34..58 => self.escrow_moves(),
            58..70 => self.rewrite(),
            70..73 => self.tangle(),
            73..83 => self.accounts(),
            83..94 => self.lifecycle(),
            _ => self.recall(),
        };
        self.consult_a_reference(&mut plan);
        if self.random.random_bool(0.04) {
            plan.steps.push(Step::Refuse);
        }
        plan
    }

    /// Of any cell, unless an object is given.
    pub fn read(&mut self, object: Option<String>) -> Call {
        let object = object.unwrap_or_else(|| self.any());
        let at = if self.random.random_bool(0.4) { self.pin() } else { None };
        match self.random.random_range(0..10) {
            0 => Call::Now,
            1..8 => Call::Get { object, at },
            _ => {
                let (after, limit) =
                    (self.random.random_range(0..12), self.random.random_range(1..24));
                Call::History { object, after, limit, at }
            }
        }
    }

    /// Whatever else the transaction does, it may read under a lease, or have to recall one.
    fn consult_a_reference(&mut self, plan: &mut Plan) {
        let Some(cell) = self.cells.reference(self.random) else { return };
        let step = match self.random.random_range(0..200) {
            0 => Step::Append(cell),
            1 => Step::Force { from: self.cold(), to: cell, amount: self.amount() },
            2..70 => Step::Read(cell),
            70..100 => Step::Balance(cell),
            _ => return,
        };
        plan.steps.insert(self.random.random_range(0..=plan.steps.len()), step);
    }

    /// Shares no object with most others, so only the clock can put it in order.
    fn loner(&mut self) -> Plan {
        let cell = self.cold();
        run(cell.clone(), vec![Step::Append(cell)])
    }

    /// Reads here and writes there: lost updates, write skew and fractured reads.
    fn list_append(&mut self) -> Plan {
        let steps = (0..self.random.random_range(2..7)).map(|_| {
            let cell = if self.random.random_bool(0.08) { self.hot() } else { self.cold() };
            if self.random.random_bool(0.55) { Step::Read(cell) } else { Step::Append(cell) }
        });
        let steps = steps.collect();
        run(self.cold(), steps)
    }

    /// Adds that share an object, where the answer depends on which pending ones commit.
    fn escrow_moves(&mut self) -> Plan {
        let count = if self.random.random_bool(0.3) { 2 } else { 1 };
        let mut steps: Vec<Step> = (0..count).map(|_| self.escrow_move()).collect();
        let witness = self.cold();
        if self.random.random_bool(0.4) {
            steps.push(Step::Append(witness.clone()));
        }
        run(if self.random.random_bool(0.5) { self.escrow() } else { witness }, steps)
    }

    fn escrow_move(&mut self) -> Step {
        let (escrow, amount) = (self.escrow(), self.amount());
        let other = if self.random.random_bool(0.5) { self.escrow() } else { self.cold() };
        match self.random.random_range(0..10) {
            0..2 => Step::Pay { from: escrow, to: other, amount },
            2..5 => Step::Offer { from: escrow, to: other, amount },
            5..9 => Step::Fill { from: other, to: escrow, amount },
            _ => Step::Force { from: other, to: escrow, amount },
        }
    }

    /// A hot cell is rewritten and its value flows elsewhere, so running again changes that append.
    fn rewrite(&mut self) -> Plan {
        let (hot, cold) = (self.hot(), self.cold());
        let copy = Step::Copy { from: hot.clone(), to: cold.clone() };
        let mut steps = vec![Step::Read(hot.clone()), Step::Append(hot.clone()), copy];
        if self.random.random_bool(0.2) {
            steps.push(self.escrow_move());
        }
        run(if self.random.random_bool(0.3) { hot } else { cold }, steps)
    }

    /// Two hot cells, each rewritten from the other.
    fn tangle(&mut self) -> Plan {
        let (first, second) = (self.hot(), self.hot());
        let steps = vec![
            Step::Read(first.clone()),
            Step::Copy { from: first.clone(), to: second.clone() },
            Step::Read(second.clone()),
            Step::Copy { from: second, to: first },
        ];
        run(self.cold(), steps)
    }

    /// A second run may refuse, and so leave both cells as they were, or write what it saw elsewhere.
    pub fn tangle_that_may_fail(&mut self) -> Plan {
        let mut plan = self.tangle();
        let (from, to) = (self.hot(), self.escrow());
        match self.random.random_range(0..10) {
            0..2 => plan.steps.push(Step::Copy { from, to: plan.object.clone() }),
            2..4 => plan.steps.push(Step::Pay { from, to, amount: self.amount() }),
            _ => {}
        }
        plan
    }

    /// Exact reads of balances, before and after adds to them.
    fn accounts(&mut self) -> Plan {
        let pair =
            [self.cold(), if self.random.random_bool(0.3) { self.hot() } else { self.cold() }];
        let steps = (0..self.random.random_range(2..5)).map(|_| {
            let first = self.random.random_range(0..2);
            let (from, to, amount) = (pair[first].clone(), pair[1 - first].clone(), self.amount());
            match self.random.random_range(0..8) {
                0..4 => Step::Balance(from),
                4 => Step::Pay { from, to, amount },
                5 => Step::Offer { from, to, amount },
                6 => Step::Fill { from, to, amount },
                _ => Step::Force { from, to, amount },
            }
        });
        let steps = steps.collect();
        run(pair[0].clone(), steps)
    }

    /// Races to create and destroy one name, and decisions that rest on an absence.
    fn lifecycle(&mut self) -> Plan {
        let (cell, witness) = (self.cells.fleeting(self.random), self.cold());
        let steps = match self.random.random_range(0..10) {
            0..2 => {
                let steps = vec![Step::Append(cell.clone()), Step::Append(witness)];
                return Plan { object: cell, message: OPEN, steps };
            }
            2..4 => vec![Step::Exists(self.cells.fleeting(self.random)), Step::Create(cell)],
            4..6 => vec![Step::Destroy { cell, heir: self.escrow() }],
            6..8 => vec![Step::Force { from: witness.clone(), to: cell, amount: self.amount() }],
            _ => vec![Step::Exists(cell), Step::Append(witness.clone())],
        };
        run(witness, steps)
    }

    /// Several cells at one past cut, one of them local and also changed in the present.
    fn recall(&mut self) -> Plan {
        let Some(at) = self.pin() else { return self.loner() };
        let home = self.cold();
        let mut steps = vec![Step::Append(home.clone())];
        for cell in [home.clone(), self.any(), self.any()] {
            steps.push(Step::Recall { cell, at: at.clone() });
        }
        steps.rotate_left(self.random.random_range(0..4));
        run(home, steps)
    }

    /// Senders that share no hold, so that their letters on one line commit out of order. Some
    /// finish at a hot cell's owner, and some race a delivery to cancel it.
    fn correspondence(&mut self) -> Plan {
        let sender = if self.random.random_bool(0.7) { self.escrow() } else { self.any() };
        let mut steps: Vec<_> = (0..self.random.random_range(0..3)).map(|_| self.post()).collect();
        if let Some(letter) = mostly_recent(self.random, self.letters.unwrap_or_default())
            && (steps.is_empty() || self.random.random_bool(0.1))
        {
            steps.push(Step::Cancel(letter.clone()));
        }
        match self.random.random_range(0..10) {
            0..2 => {
                let hot = self.hot();
                steps.splice(..0, [Step::Read(hot.clone()), Step::Append(hot)]);
            }
            2..7 => steps.push(Step::Append(self.cold())),
            _ => {}
        }
        run(sender, steps)
    }

    fn post(&mut self) -> Step {
        let to = if self.random.random_bool(0.7) { self.escrow() } else { self.any() };
        let delay_ms = match self.random.random_range(0..10) {
            0..6 => None,
            6..9 => Some(self.random.random_range(0..1500)),
            _ => Some(DISTANT_MS),
        };
        let step = match self.random.random_range(0..10) {
            0..2 => Step::Append(self.hot()),
            2..5 => Step::Append(self.cold()),
            _ => self.escrow_move(),
        };
        Step::Post { to, delay_ms, step: Box::new(step) }
    }

    fn any(&mut self) -> String {
        match self.random.random_range(0..10) {
            0..2 => self.hot(),
            2..4 => self.escrow(),
            4 => self.cells.near_retirement(self.random),
            5 => self.cells.fleeting(self.random),
            _ => self.cold(),
        }
    }

    fn hot(&mut self) -> String {
        self.cells.hot(self.random)
    }

    fn cold(&mut self) -> String {
        self.cells.cold(self.random)
    }

    fn escrow(&mut self) -> String {
        self.cells.escrow(self.random)
    }

    fn amount(&mut self) -> i64 {
        self.random.random_range(1..=LARGEST_AMOUNT)
    }

    fn pin(&mut self) -> Option<String> {
        mostly_recent(self.random, self.identifiers).cloned()
    }
}

fn run(object: String, steps: Vec<Step>) -> Plan {
    Plan { object, message: RUN, steps }
}

/// The newest items race with work in flight; the oldest have been through checkpoints and faults.
pub fn mostly_recent<'a, T>(random: &mut impl Rng, items: &'a [T]) -> Option<&'a T> {
    let reach = [1, 8, 200, usize::MAX][random.random_range(0..4)].min(items.len());
    (reach > 0).then(|| &items[items.len() - 1 - random.random_range(0..reach)])
}

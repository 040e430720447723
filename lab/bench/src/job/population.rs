//! The objects that the benchmark loads, their names, and which controller owns each.

use std::fmt::{self, Display, Write};

use foldhash::HashMap;
use hopwire_model::{KeyRange, ObjectId};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

/// Unless [`Population::with_accounts`] says otherwise.
pub const ACCOUNTS_PER_FIRM: u32 = 3_500;
pub const ESCROWS_PER_FIRM: u32 = 1_000;
/// With the firm itself, its rulebook, its custodian and its book, a firm has 5,000 objects.
pub const ORDERS_PER_FIRM: u32 = 496;

/// Enough that no account runs dry in hours, so that every refusal is one that was planned.
pub const OPENING_BALANCE: i64 = 1_000_000_000_000;
pub const OPENING_POSITION: i64 = 1_000_000_000;
pub const ESCROW_CAP: i64 = 1_000_000_000_000_000;
pub const COMMISSION_BASIS_POINTS: i64 = 30;
pub const LEVY_BASIS_POINTS: i64 = 20;

const CHAIN_CONTROLLERS: usize = 8;
/// Fewer could not have a largest firm that sends as little as a fifth.
const FIRMS_MIN: u16 = 12;

/// A number that is `full` at scale 1.
pub fn scaled(full: u16, scale: f64) -> u16 {
    (f64::from(full) * scale).round() as u16
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct FirmNo(pub u16);

/// One of a firm's accounts, escrows or books. Number zero is kept for hot objects.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Item {
    pub firm: FirmNo,
    pub number: u16,
}

/// The busiest account of `skewed`, at the largest firm.
pub const BUSIEST_ACCOUNT: Item = Item { firm: FirmNo(0), number: 0 };

/// The same for every workload and seed, so one load serves any number of runs.
#[derive(Debug)]
pub struct Population {
    pub controllers: u16,
    /// Of each firm.
    pub accounts: u32,
    firms: Vec<String>,
    by_name: HashMap<String, FirmNo>,
}

impl Population {
    /// Picks names so that firm `n` lives on controller `n % controllers`.
    pub fn new(name: &str, scale: f64, controllers: u16) -> Self {
        let count = usize::from(scaled(4_000, scale).max(FIRMS_MIN).max(controllers));
        let mut firms = vec![String::new(); count];
        let mut next_place: Vec<usize> = (0..usize::from(controllers)).collect();
        let mut candidates = (0u32..).map(|number| format!("{name}{number}"));
        let mut named = 0;
        while named < count {
            let candidate = candidates.next().expect("the candidates never end");
            let id: ObjectId = format!("firm:0@{candidate}").parse().expect("names are checked");
            let place = &mut next_place[usize::from(founding_owner(&id, controllers))];
            if let Some(firm) = firms.get_mut(*place) {
                *firm = candidate;
                *place += usize::from(controllers);
                named += 1;
            }
        }
        let by_name = firms.iter().cloned().zip((0..).map(FirmNo)).collect();
        Self { controllers, accounts: ACCOUNTS_PER_FIRM, firms, by_name }
    }

    #[must_use]
    pub fn with_accounts(self, accounts: u16) -> Self {
        Self { accounts: accounts.into(), ..self }
    }

    pub fn firm_count(&self) -> u16 {
        self.firms.len() as u16
    }

    pub fn firm_name(&self, firm: FirmNo) -> &str {
        &self.firms[usize::from(firm.0)]
    }

    pub fn firm_named(&self, name: &str) -> Option<FirmNo> {
        self.by_name.get(name).copied()
    }

    pub fn controller(&self, firm: FirmNo) -> u16 {
        firm.0 % self.controllers
    }

    pub fn id(&self, kind: &str, item: Item) -> String {
        text(self.spell(kind, item))
    }

    /// The same id, to be written without allocating.
    pub(super) fn spell(&self, kind: &str, Item { firm, number }: Item) -> impl Display {
        fmt::from_fn(move |f| write!(f, "{kind}:{number}@{}", self.firm_name(firm)))
    }

    /// A firm's one object of this kind: its rulebook, custodian or book.
    pub fn sole(&self, kind: &str, firm: FirmNo) -> String {
        self.id(kind, Item { firm, number: 0 })
    }

    /// The hot escrow or book of this rank. The hottest is not at the largest firm.
    pub fn hot(&self, rank: u16) -> Item {
        Item { firm: FirmNo((rank + 1) % self.firm_count()), number: 0 }
    }

    /// The controllers of the chain of custodians that leads from `start` to `end`.
    pub fn chain(&self, start: u16, end: u16) -> Vec<u16> {
        if start == end {
            return vec![start];
        }
        let mut between: Vec<u16> =
            (0..self.controllers).filter(|&other| other != start && other != end).collect();
        between.shuffle(&mut StdRng::seed_from_u64(u64::from(start) << 16 | u64::from(end)));
        between.truncate(CHAIN_CONTROLLERS - 2);
        [&[start], &between[..], &[end]].concat()
    }

    /// The name of that chain's custodian on `controller`.
    pub fn link_name(&self, start: u16, end: u16, controller: u16) -> String {
        format!("{start}-{end}@{}", self.firm_name(FirmNo(controller)))
    }
}

/// An id or a key, in one allocation. `to_string` would grow it twice.
pub(super) fn text(name: impl Display) -> String {
    let mut text = String::with_capacity(48);
    write!(text, "{name}").expect("a string takes any text");
    text
}

/// Trades are drawn against the ranges that a cluster begins with, wherever they go later.
pub(super) fn founding_owner(object: &ObjectId, controllers: u16) -> u16 {
    let key = object.key();
    let owns = |&controller: &u16| KeyRange::part(controller, controllers).contains(key);
    (0..controllers).find(owns).expect("the ranges cover every key")
}

#[cfg(test)]
mod tests {
    use hopwire_model::{Layout, Placement};

    use super::*;

    #[test]
    fn objects_live_where_the_population_says() {
        let population = Population::new("bench", 0.2, 12);
        let placement = Placement::even(6, 3, 12, Layout::Spread).unwrap();
        assert_eq!(population.firm_count(), 800);
        for firm in (0..800).map(FirmNo) {
            let id = population.id("account", Item { firm, number: 7 }).parse().unwrap();
            assert_eq!(placement.owner(&id).0, population.controller(firm));
        }
    }

    #[test]
    fn a_chain_has_eight_controllers_or_as_many_as_there_are() {
        assert_eq!(Population::new("bench", 0.2, 12).chain(3, 5).len(), 8);
        assert_eq!(Population::new("bench", 0.01, 3).chain(2, 0), [2, 1, 0]);
        assert_eq!(Population::new("bench", 0.01, 1).chain(0, 0), [0]);
    }
}

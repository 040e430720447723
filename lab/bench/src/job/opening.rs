//! The Tallyhall messages that bring the population into being.

use std::str::FromStr;

use serde_json::{Value, json};

use super::{
    COMMISSION_BASIS_POINTS, ESCROW_CAP, ESCROWS_PER_FIRM, FirmNo, LEVY_BASIS_POINTS,
    OPENING_BALANCE, OPENING_POSITION, ORDERS_PER_FIRM, Population,
};

const OBJECTS_PER_OPENING: u32 = 250;

pub struct Opening {
    pub controller: u16,
    pub object: String,
    pub message: &'static str,
    pub arguments: Value,
    /// How many it creates.
    pub objects: u32,
}

/// One generator's part of the work.
#[derive(Clone, Copy, Debug)]
pub struct Share {
    pub index: u16,
    pub of: u16,
}

impl Share {
    pub fn has(self, number: u16) -> bool {
        number % self.of == self.index
    }
}

impl FromStr for Share {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let numbers = text.split_once('/').and_then(|(i, n)| i.parse().ok().zip(n.parse().ok()));
        let share = numbers.map(|(index, of)| Self { index, of });
        share.filter(|share| share.index < share.of).ok_or("three generators are 0/3, 1/3 and 2/3")
    }
}

/// One generator's openings, in stages that each need the one before. With `shared_rulebook`, every
/// firm adopts the first firm's rulebook, so that every trade reads that one object.
pub fn openings(population: &Population, share: Share, shared_rulebook: bool) -> [Vec<Opening>; 3] {
    let firms = || (0..population.firm_count()).filter(|&firm| share.has(firm)).map(FirmNo);
    let mut standing: Vec<_> =
        firms().flat_map(|firm| standing_objects(population, firm)).collect();
    standing.extend(chains(population, share));
    if shared_rulebook && !share.has(0) {
        standing.extend(standing_objects(population, FirmNo(0)));
    }
    let keeper = |firm| if shared_rulebook { FirmNo(0) } else { firm };
    let members = firms().map(|firm| member(population, firm, keeper(firm))).collect();
    let mut bulk: Vec<_> = firms().flat_map(|firm| bulk_openings(population, firm)).collect();
    // Takes the firms in turns, and so the controllers too.
    bulk.sort_by_key(|(turn, _)| *turn);
    [standing, members, bulk.into_iter().map(|(_, opening)| opening).collect()]
}

fn creation(population: &Population, firm: FirmNo, object: String, arguments: Value) -> Opening {
    let controller = population.controller(firm);
    Opening { controller, object, message: "open", arguments, objects: 1 }
}

fn standing_objects(population: &Population, firm: FirmNo) -> [Opening; 3] {
    let rates = json!({
        "commissionBasisPoints": COMMISSION_BASIS_POINTS,
        "levyBasisPoints": LEVY_BASIS_POINTS,
    });
    [("rulebook", rates), ("custodian", json!({})), ("book", json!({}))]
        .map(|(kind, arguments)| creation(population, firm, population.sole(kind, firm), arguments))
}

fn firm_id(population: &Population, firm: FirmNo) -> String {
    format!("firm:{0}@{0}", population.firm_name(firm))
}

fn member(population: &Population, firm: FirmNo, rulebook_keeper: FirmNo) -> Opening {
    let rulebook = population.sole("rulebook", rulebook_keeper);
    let arguments = json!({"name": population.firm_name(firm), "rulebook": rulebook});
    creation(population, firm, firm_id(population, firm), arguments)
}

/// A firm's bulk openings, numbered.
fn bulk_openings(population: &Population, firm: FirmNo) -> impl Iterator<Item = (usize, Opening)> {
    let accounts =
        json!({"balance": OPENING_BALANCE, "instrument": "gilt", "position": OPENING_POSITION});
    let kinds = [
        ("openAccounts", population.accounts, accounts),
        ("openEscrows", ESCROWS_PER_FIRM, json!({"cap": ESCROW_CAP, "openToAll": true})),
        ("openOrders", ORDERS_PER_FIRM, json!({"quantity": 10, "price": 1_000})),
    ];
    in_bulk(population.controller(firm), firm_id(population, firm), kinds.into()).enumerate()
}

/// For each message of `opener`, with how many it is to open and on what terms.
pub(super) fn in_bulk(
    controller: u16,
    opener: String,
    kinds: Vec<(&'static str, u32, Value)>,
) -> impl Iterator<Item = Opening> {
    kinds.into_iter().flat_map(move |(message, total, terms)| {
        let opener = opener.clone();
        (0..total).step_by(OBJECTS_PER_OPENING as usize).map(move |first| {
            let objects = OBJECTS_PER_OPENING.min(total - first);
            let mut arguments = terms.clone();
            arguments["first"] = first.into();
            arguments["count"] = objects.into();
            Opening { controller, object: opener.clone(), message, arguments, objects }
        })
    })
}

/// A chain of custodians from each controller to each other.
fn chains(population: &Population, share: Share) -> Vec<Opening> {
    let mut openings = Vec::new();
    for start in (0..population.controllers).filter(|&start| share.has(start)) {
        for end in 0..population.controllers {
            let mut parent = String::new();
            for controller in population.chain(start, end).into_iter().rev() {
                let name = population.link_name(start, end, controller);
                let (id, arguments) = (format!("custodian:{name}"), json!({"parent": parent}));
                openings.push(creation(population, FirmNo(controller), id, arguments));
                parent = name;
            }
        }
    }
    openings
}

//! Trades with a dominant firm, a busy account and a few hot escrows, as the objects that they touch.

use std::collections::VecDeque;

use hopwire_model::{Caller, ObjectId, RequestKey, Role};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const FIRMS: u32 = 200;
const ACCOUNTS: u32 = 3_800;
const ESCROWS: u32 = 1_196;
const RESTING_MIN: usize = 5_000;
const LEVY: i64 = 3;

/// A firm, and a number within it.
type Item = (u32, u32);

pub enum Touch {
    Read,
    Add(i64),
    Create,
    Destroy,
}

pub struct Trade {
    pub caller: Caller,
    pub key: RequestKey,
    /// The first is the addressed object.
    pub touches: Vec<(ObjectId, Touch)>,
    /// What it leaves for another trade to buy.
    pub offer: Option<Offer>,
}

pub struct Offer {
    order: ObjectId,
    seller: Item,
}

pub struct Traffic {
    random: SmallRng,
    pub resting: VecDeque<Offer>,
}

pub fn population() -> impl Iterator<Item = ObjectId> {
    let kinds = [
        ("account", ACCOUNTS),
        ("escrow", ESCROWS),
        ("firm", 1),
        ("rulebook", 1),
        ("custodian", 2),
    ];
    (0..FIRMS).flat_map(move |firm| {
        let of_kind = move |(kind, count)| (0..count).map(move |number| id(kind, (firm, number)));
        kinds.into_iter().flat_map(of_kind)
    })
}

fn id(kind: &str, (firm, name): (u32, impl std::fmt::Display)) -> ObjectId {
    format!("{kind}:{name}@bench{firm}").parse().expect("a valid id")
}

impl Traffic {
    pub fn new(seed: u64) -> Self {
        Self { random: SmallRng::seed_from_u64(seed), resting: VecDeque::new() }
    }

    pub fn draw(&mut self, number: u64) -> Trade {
        let firm = self.zipf(FIRMS, 1.12);
        let is_busy = firm == 0 && self.random.random_ratio(1, 8);
        let sender = (firm, if is_busy { 0 } else { self.random.random_range(1..ACCOUNTS) });
        let buys = self.resting.len() > RESTING_MIN && self.random.random();
        let bought = self.resting.pop_front_if(|offer| buys && offer.seller.0 != firm);
        let other = (firm + self.random.random_range(1..FIRMS)) % FIRMS;
        let other = (other, self.random.random_range(1..ACCOUNTS));
        let counterparty = bought.as_ref().map_or(other, |offer| offer.seller);
        let venue = match self.random.random_ratio(1, 20) {
            true => (1 + self.zipf(FIRMS / 20, 0.99), 0),
            false => (self.random.random_range(0..FIRMS), self.random.random_range(1..ESCROWS)),
        };
        let (key, price) = (format!("1800000000.1-0-{number}"), self.random.random_range(1..100));
        let order = id("order", (firm, format_args!("~1800000000123-{key}")));
        let offer = bought.is_none().then(|| Offer { order: order.clone(), seller: sender });
        let mut touches = vec![
            (id("account", sender), Touch::Add(-price - LEVY)),
            (id("account", counterparty), Touch::Add(price)),
            (id("escrow", venue), Touch::Add(LEVY)),
            bought.map_or((order, Touch::Create), |offer| (offer.order, Touch::Destroy)),
        ];
        let custodians = [counterparty.0, venue.0, self.random.random_range(0..FIRMS)];
        let mut reads = Vec::from(custodians.map(|firm| id("custodian", (firm, 0))));
        // Those of the dominant firm would be read under a lease.
        for firm in [firm, counterparty.0].into_iter().filter(|&firm| firm > 0) {
            reads.extend(["firm", "rulebook"].map(|kind| id(kind, (firm, 0))));
        }
        reads.sort();
        reads.dedup();
        touches.extend(reads.into_iter().map(|object| (object, Touch::Read)));
        let caller = Caller { role: Role::Member, name: format!("bench{firm}").as_str().into() };
        Trade { caller, key: key.as_str().into(), touches, offer }
    }

    fn zipf(&mut self, count: u32, skew: f64) -> u32 {
        let area = |x: f64| x.powf(1.0 - skew);
        let (first, last) = (area(0.5), area(f64::from(count) + 0.5));
        let drawn = first + (last - first) * self.random.random::<f64>();
        (drawn.powf(1.0 / (1.0 - skew)).round() as u32).clamp(1, count) - 1
    }
}

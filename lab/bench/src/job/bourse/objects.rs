//! The Bourse's objects: their names, and the messages that open them.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde_json::{Value, json};

use super::{Shape, Stream};
use crate::job::{FirmNo, Item, OPENING_BALANCE, Opening, Population, Share, in_bulk};

const TRADERS_PER_FIRM: u32 = 1_000;
const POOLS_PER_FIRM: u32 = 250;
/// A million at scale 1.
pub const LOCKERS_PER_FIRM: u32 = 250;
/// The first so many traders are the makers of `fills`, at any scale. The rest are ordinary.
pub const MAKERS: u32 = 10_000;
pub const BUSY_TRADERS: u16 = 30;

/// Each of Tallyhall's firms has a house here, with traders, pools and lockers that serve any
/// number of runs. The hot objects are opened for each run, so that queues and tills begin empty.
#[derive(Clone, Debug)]
pub struct Objects {
    pub population: Arc<Population>,
    /// Is in the names of this run's hot objects. Generators that run together share it.
    pub edition: String,
}

impl Objects {
    pub fn trader_count(&self) -> u32 {
        TRADERS_PER_FIRM * self.firm_count()
    }

    pub fn pool_count(&self) -> u32 {
        POOLS_PER_FIRM * self.firm_count()
    }

    pub fn locker_count(&self) -> u32 {
        LOCKERS_PER_FIRM * self.firm_count()
    }

    /// One of those that are opened in bulk. Consecutive numbers are at different firms.
    pub fn numbered(&self, kind: &str, number: u32) -> String {
        let item = Item { firm: self.firm(number), number: (number / self.firm_count()) as u16 };
        self.population.id(kind, item)
    }

    pub fn dry(&self) -> String {
        self.hot("trader", "dry", 0)
    }

    pub fn giant(&self, place: u16) -> String {
        self.hot("trader", "giant", place)
    }

    pub fn queue(&self, shape: Shape, rank: u16) -> String {
        self.hot("queue", &shape.to_string(), rank)
    }

    pub fn series(&self) -> String {
        self.hot("series", "invoices", 1)
    }

    pub fn rich_giant(&self) -> String {
        self.hot("trader", "rich", 0)
    }

    pub fn quote(&self, rank: u16) -> String {
        self.hot("quote", "price", 2 + rank)
    }

    pub fn tariff(&self) -> String {
        self.hot("tariff", "surveys", 1)
    }

    pub fn busy(&self, place: u16) -> String {
        self.hot("trader", "busy", place)
    }

    pub fn timekeeper(&self) -> String {
        self.hot("trader", "timekeeper", 2)
    }

    pub fn till(&self, place: u16) -> String {
        self.hot("trader", "till", place)
    }

    /// It is the first till's neighbour.
    pub fn collector(&self) -> String {
        self.hot("trader", "collector", 0)
    }

    /// One generator's openings of what these streams need and later runs can use again, in two
    /// stages.
    pub fn lasting(&self, streams: &[Stream], share: Share) -> [Vec<Opening>; 2] {
        let firms = || (0..self.population.firm_count()).filter(|&f| share.has(f)).map(FirmNo);
        let house = |firm| self.population.sole("house", firm);
        let has_lockers = |stream: &Stream| stream.shape == Shape::Zipf;
        let mut bulk = Vec::new();
        for firm in firms() {
            let mut kinds = Vec::new();
            if streams.iter().any(has_lockers) {
                let parcel = u32::from(firm.0) * LOCKERS_PER_FIRM;
                kinds.push(("openLockers", LOCKERS_PER_FIRM, json!({ "parcel": parcel })));
            }
            if !streams.iter().all(has_lockers) {
                kinds.push(("openTraders", TRADERS_PER_FIRM, json!({"balance": OPENING_BALANCE})));
                kinds.push(("openPools", POOLS_PER_FIRM, json!({})));
            }
            bulk.extend(in_bulk(self.population.controller(firm), house(firm), kinds).enumerate());
        }
        // Takes the firms in turns, and so the controllers too.
        bulk.sort_by_key(|(turn, _)| *turn);
        let houses = firms().map(|firm| self.opening(house(firm), json!({}))).collect();
        [houses, bulk.into_iter().map(|(_, opening)| opening).collect()]
    }

    /// The openings of this run's hot objects.
    pub fn fresh(&self, streams: &[Stream]) -> Vec<Opening> {
        let all: BTreeMap<_, _> = streams.iter().flat_map(|stream| self.hot_for(stream)).collect();
        all.into_iter().map(|(object, arguments)| self.opening(object, arguments)).collect()
    }

    /// The firm at which an object lives, unless it is placed by the hash of its whole id.
    pub fn firm_of(&self, id: &str) -> Option<FirmNo> {
        self.population.firm_named(id.split_once('@')?.1)
    }

    fn hot_for(&self, &Stream { shape, queues, .. }: &Stream) -> Vec<(String, Value)> {
        let bare = |id| (id, json!({}));
        let trader = |id: String, balance: i64| {
            let house = self.population.sole("house", self.firm_of(&id).unwrap_or_default());
            (id, json!({"house": house, "balance": balance}))
        };
        match shape {
            Shape::Zipf | Shape::Deals | Shape::Crossed | Shape::NowCold => Vec::new(),
            Shape::Payroll | Shape::Bonus => Vec::new(),
            Shape::Dry => vec![trader(self.dry(), 0)],
            Shape::Giant | Shape::Giants | Shape::GiantMakers => {
                (0..queues).map(|place| trader(self.giant(place), 0)).collect()
            }
            Shape::RichGiant => vec![trader(self.rich_giant(), OPENING_BALANCE)],
            Shape::Queue | Shape::Fills => {
                (0..queues).map(|rank| bare(self.queue(shape, rank))).collect()
            }
            Shape::Counter => {
                vec![(self.series(), json!({"prefix": format!("{}-", self.edition)}))]
            }
            Shape::Price | Shape::Prices => {
                (0..queues).map(|rank| bare(self.quote(rank))).collect()
            }
            Shape::ThreeCounters | Shape::Payments | Shape::Sum => {
                (0..BUSY_TRADERS).map(|place| trader(self.busy(place), OPENING_BALANCE)).collect()
            }
            Shape::SlowReads | Shape::RareWrite => vec![bare(self.tariff())],
            Shape::NowHot => vec![trader(self.timekeeper(), OPENING_BALANCE)],
            Shape::Deposits | Shape::Sweep | Shape::WideSweep => {
                [self.till(0), self.till(1), self.collector()].map(|id| trader(id, 0)).into()
            }
        }
    }

    fn opening(&self, object: String, arguments: Value) -> Opening {
        let controller = self.population.controller(self.firm_of(&object).unwrap_or_default());
        Opening { controller, object, message: "open", arguments, objects: 1 }
    }

    /// Consecutive places are on different controllers.
    fn hot(&self, kind: &str, name: &str, place: u16) -> String {
        let home = self.population.firm_name(self.firm(place.into()));
        format!("{kind}:{name}{place}-{}@{home}", self.edition)
    }

    fn firm(&self, number: u32) -> FirmNo {
        FirmNo((number % self.firm_count()) as u16)
    }

    fn firm_count(&self) -> u32 {
        self.population.firm_count().into()
    }
}

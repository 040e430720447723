//! Drawing trades in a workload's proportions.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use rand::distr::weighted::WeightedIndex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::{
    BUSIEST_ACCOUNT, ESCROWS_PER_FIRM, FirmNo, Item, Mix, Population, RequestNo, Side, Source,
    Trade,
};

/// An order rests this long after its offer is answered. Bought at once, it would race its own
/// offer to the replicas, and cold transactions would be less cold than they claim to be.
pub(super) const ORDER_RESTS_FOR: Duration = Duration::from_secs(1);
/// Bounds each search for a controller that the trade does not visit yet. A small cluster may
/// have none, and then one is visited twice.
const TRIES_MAX: usize = 64;

/// The trades of one generator thread.
pub struct Traffic {
    population: Arc<Population>,
    mix: Mix,
    random: StdRng,
    firms: WeightedIndex<f64>,
    hot_ranks: WeightedIndex<f64>,
    /// Only orders whose offers were acknowledged, so no request depends on one still in flight.
    resting: VecDeque<RestingOrder>,
    /// When the run began, since 1970. Orders are dated from it, and so it moves when time leaps.
    start: Duration,
    time_told: Duration,
    /// The controllers of the trade being drawn.
    visited: Vec<u16>,
}

struct RestingOrder {
    index: u32,
    offer: Trade,
    since: Duration,
}

impl Source for Traffic {
    type Transaction = Trade;

    /// While no answers come, dates go on from the last that did.
    fn hear_time(&mut self, time: Duration, now: Duration) {
        if time > self.time_told {
            (self.time_told, self.start) = (time, time.saturating_sub(now));
        }
    }

    fn next(&mut self, _: RequestNo, now: Duration) -> Trade {
        self.draw(now)
    }

    fn note_commit(&mut self, me: RequestNo, trade: &Trade, now: Duration) {
        self.handle_committed(me.index, trade, now);
    }
}

impl Traffic {
    pub fn new(population: Arc<Population>, mix: Mix, seed: u64) -> Self {
        let firms = population.firm_count();
        let firm_skew = mix.largest_firm_share.map_or(0.0, |share| skew_for_share(firms, share));
        let draw = |count: u16, skew| {
            WeightedIndex::new(zipf(count.into(), skew)).expect("count is not zero")
        };
        Self {
            random: StdRng::seed_from_u64(seed),
            firms: draw(firms, firm_skew),
            hot_ranks: draw(mix.hot_objects.clamp(1, firms), mix.hot_skew),
            resting: VecDeque::new(),
            start: Duration::from_secs(1),
            time_told: Duration::ZERO,
            visited: Vec::new(),
            population,
            mix,
        }
    }

    pub fn starting_at(self, start: Duration) -> Self {
        Self { start, ..self }
    }

    /// Notes that request number `index` was acknowledged, so its order can be bought.
    pub fn handle_committed(&mut self, index: u32, trade: &Trade, now: Duration) {
        // Buyers of the busiest account's orders would put it in more than its stated share.
        if trade.side == Side::Offer && trade.sender != BUSIEST_ACCOUNT {
            self.resting.push_back(RestingOrder { index, offer: *trade, since: now });
        }
    }

    pub fn draw(&mut self, now: Duration) -> Trade {
        self.visited.clear();
        let hot_venue = self.random.random_bool(self.mix.hot_share).then(|| self.hot_venue());
        let paired = hot_venue.is_some() && self.random.random_bool(self.mix.pair_share);
        let second = paired.then(|| self.hot_venue()).filter(|second| Some(*second) != hot_venue);

        let unaffordable = self.random.random_bool(self.mix.refused_share);
        let buys = !unaffordable && self.random.random_bool(0.5);
        let (sender, counterparty, bought) =
            if self.mix.chained { self.colleagues(buys, now) } else { self.strangers(buys, now) };

        let venue = hot_venue.unwrap_or_else(|| self.cold_item(ESCROWS_PER_FIRM));
        let date = bought.as_ref().map_or((self.start + now).as_secs() as u32, |it| it.offer.date);
        let (side, quantity, price) = match bought {
            Some(RestingOrder { index, offer, .. }) => {
                (Side::Buy { offer: index }, offer.quantity, offer.price)
            }
            None => (
                if unaffordable { Side::Unaffordable } else { Side::Offer },
                self.random.random_range(10..=20),
                self.price(),
            ),
        };
        Trade {
            side,
            sender,
            counterparty,
            quantity,
            price,
            date,
            venue,
            second_venue: second.map(|item| item.firm),
            venues_are_books: hot_venue.is_some() && self.mix.rewrites,
            custodians: self.further_custodians(),
            chained: self.mix.chained,
            hot: hot_venue.is_some() || sender == BUSIEST_ACCOUNT,
        }
    }

    /// At least 100, so that no fee rounds to nothing.
    fn price(&mut self) -> u16 {
        match self.mix.log_normal_prices {
            true => (100 + log_normal_amount(&mut self.random)).try_into().unwrap_or(u16::MAX),
            false => self.random.random_range(100..=1_000),
        }
    }

    /// A sender, and a counterparty on another controller.
    fn strangers(&mut self, buys: bool, now: Duration) -> (Item, Item, Option<RestingOrder>) {
        let sender = self.visit(Self::sender);
        let bought = if buys { self.take_order(now, Some(sender)) } else { None };
        let counterparty = match &bought {
            Some(order) => order.offer.sender,
            None => {
                let mut broker = self.cold_item(self.population.accounts);
                let share = self.mix.settlement_share;
                if share > 0.0 && self.random.random_bool(share) {
                    broker.number = 0;
                }
                if broker == sender { self.colleague_of(sender) } else { broker }
            }
        };
        (sender, counterparty, bought)
    }

    /// Two accounts of one firm, so that only the chain of custodians leads anywhere else.
    fn colleagues(&mut self, buys: bool, now: Duration) -> (Item, Item, Option<RestingOrder>) {
        let bought = if buys { self.take_order(now, None) } else { None };
        let counterparty = match &bought {
            Some(order) => order.offer.sender,
            None => self.cold_item(self.population.accounts),
        };
        (self.colleague_of(counterparty), counterparty, bought)
    }

    fn sender(&mut self) -> Item {
        let firm = FirmNo(self.random.sample(&self.firms) as u16);
        let busiest_within_firm =
            self.mix.busiest_account_share / self.mix.largest_firm_share.unwrap_or(1.0);
        if firm == BUSIEST_ACCOUNT.firm && self.random.random_bool(busiest_within_firm) {
            return BUSIEST_ACCOUNT;
        }
        self.cold_item_of(firm, self.population.accounts)
    }

    fn take_order(&mut self, now: Duration, buyer: Option<Item>) -> Option<RestingOrder> {
        let rested = self.resting.iter().take_while(|order| order.since + ORDER_RESTS_FOR <= now);
        let place = rested.take(TRIES_MAX).position(|order| {
            Some(order.offer.sender) != buyer && self.suits(order.offer.sender.firm)
        })?;
        let order = self.resting.remove(place)?;
        self.note_visit(order.offer.sender.firm);
        Some(order)
    }

    /// Brings the trade up to three, four or five controllers.
    fn further_custodians(&mut self) -> [Option<FirmNo>; 2] {
        let wanted = self.random.random_range(3..=5).min(self.population.controllers.into());
        [(); 2].map(|()| {
            (!self.mix.chained && self.visited.len() < wanted).then(|| self.cold_item(2).firm)
        })
    }

    fn hot_venue(&mut self) -> Item {
        self.visit(|this| this.population.hot(this.random.sample(&this.hot_ranks) as u16))
    }

    fn cold_item(&mut self, per_firm: u32) -> Item {
        self.visit(|this| {
            let firm = FirmNo(this.random.random_range(0..this.population.firm_count()));
            this.cold_item_of(firm, per_firm)
        })
    }

    fn cold_item_of(&mut self, firm: FirmNo, per_firm: u32) -> Item {
        Item { firm, number: self.random.random_range(1..per_firm as u16) }
    }

    fn colleague_of(&mut self, account: Item) -> Item {
        loop {
            let colleague = self.cold_item_of(account.firm, self.population.accounts);
            if colleague != account {
                return colleague;
            }
        }
    }

    /// Draws until the item is on a controller that the trade does not visit yet.
    fn visit(&mut self, draw: impl Fn(&mut Self) -> Item) -> Item {
        let mut item = draw(self);
        for _ in 0..TRIES_MAX {
            if self.suits(item.firm) {
                break;
            }
            item = draw(self);
        }
        self.note_visit(item.firm);
        item
    }

    fn suits(&self, firm: FirmNo) -> bool {
        self.visited.len() == usize::from(self.population.controllers)
            || !self.visited.contains(&self.population.controller(firm))
    }

    fn note_visit(&mut self, firm: FirmNo) {
        let controller = self.population.controller(firm);
        if !self.visited.contains(&controller) {
            self.visited.push(controller);
        }
    }
}

/// Its median is 100, and its logarithm's standard deviation is 1. By Box and Muller's method.
pub(super) fn log_normal_amount(random: &mut StdRng) -> i64 {
    let radius = (-2.0 * (1.0 - random.random::<f64>()).ln()).sqrt();
    let normal = radius * (std::f64::consts::TAU * random.random::<f64>()).cos();
    (100.0 * normal.exp()) as i64 + 1
}

pub(super) fn zipf(count: u32, skew: f64) -> impl Iterator<Item = f64> {
    (1..=count).map(move |rank| f64::from(rank).powf(-skew))
}

/// The Zipf exponent at which the first of `count` gets `share` of the draws.
fn skew_for_share(count: u16, share: f64) -> f64 {
    let (mut low, mut high) = (0.0, 8.0);
    for _ in 0..30 {
        let middle = f64::midpoint(low, high);
        if 1.0 / zipf(count.into(), middle).sum::<f64>() < share {
            low = middle
        } else {
            high = middle
        }
    }
    low
}

//! Drawing the requests of one stream.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use rand::distr::weighted::WeightedIndex;
use rand::rngs::StdRng;
use rand::seq::index::sample;
use rand::{Rng, SeedableRng};
use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Value, json};

use super::objects::{BUSY_TRADERS, MAKERS};
use super::{Objects, Shape, Stream};
use crate::job::traffic::{ORDER_RESTS_FOR, log_normal_amount, zipf};
use crate::job::{FirmNo, Population, RequestNo, RunName, Source, Transaction};

const SURVEYED: u32 = 24;
const STAFF: u32 = 10_000;
const GIANT_SECONDS: u64 = 60;
/// The first giant has had this much of its minute when a run begins, so that a short run sees two.
const FIRST_GIANT_SECONDS_GONE: u64 = 45;
/// Of a giant's deals, those in which it pays. It is asked for a little more than it earns.
const GIANT_PAYS: f64 = 0.55;

/// A message to one of the Bourse's objects.
#[derive(Clone, Debug)]
pub struct Call {
    pub object: String,
    /// Where the object lives.
    pub firm: FirmNo,
    pub message: &'static str,
    /// As text, which is a tenth of the size of a parsed value.
    pub arguments: Arc<RawValue>,
    pub hot: bool,
}

impl Transaction for Call {
    fn is_hot(&self) -> bool {
        self.hot
    }

    fn may_commit(&self) -> bool {
        true
    }

    /// Only the replay can tell whether the refusal was right at that point.
    fn may_be_refused(&self, code: &str) -> bool {
        matches!(code, "insufficient_funds" | "queue_empty")
    }

    /// All of them, if it goes where a queue or a counter leads.
    fn controllers(&self, population: &Population) -> Vec<u16> {
        if matches!(self.message, "push" | "pop" | "list" | "take" | "bill") {
            return (0..population.controllers).collect();
        }
        let homes = self.arguments.get().split('"').filter_map(|text| text.split_once('@'));
        let firms = homes.filter_map(|(_, home)| population.firm_named(home)).chain([self.firm]);
        let mut controllers: Vec<_> = firms.map(|firm| population.controller(firm)).collect();
        controllers.sort_unstable();
        controllers.dedup();
        controllers
    }
}

/// The object, the message and its arguments.
type Draft = (String, &'static str, Value);

/// The calls of one generator thread.
pub struct Calls {
    objects: Objects,
    shape: Shape,
    giants: u16,
    run: RunName,
    random: StdRng,
    /// Of queues, lockers, prices or giants.
    ranks: WeightedIndex<f64>,
    /// Slips whose deals were acknowledged, and when.
    slips: VecDeque<(String, Duration)>,
    /// The second of a crossed pair.
    twin: Option<Draft>,
}

impl Source for Calls {
    type Transaction = Call;

    fn arriving_together(&self) -> u32 {
        if self.shape == Shape::Crossed { 2 } else { 1 }
    }

    fn next(&mut self, me: RequestNo, now: Duration) -> Call {
        let (object, message, arguments) = self.draft(me, now);
        Call {
            firm: self.objects.firm_of(&object).expect("whatever is addressed has a home"),
            object,
            message,
            arguments: to_raw_value(&arguments).expect("a value can be written").into(),
            hot: self.shape.is_hot(),
        }
    }

    fn note_commit(&mut self, me: RequestNo, call: &Call, now: Duration) {
        if self.shape == Shape::Deals && call.message == "deal" {
            self.slips.push_back((self.slip(me, call.firm), now));
        }
    }
}

impl Calls {
    pub fn new(objects: Objects, stream: Stream, run: RunName, seed: u64) -> Self {
        let Stream { shape, queues, skew, .. } = stream;
        let ranks = if shape == Shape::Zipf { objects.locker_count() } else { queues.into() };
        Self {
            objects,
            shape,
            giants: queues,
            run,
            random: StdRng::seed_from_u64(seed),
            ranks: WeightedIndex::new(zipf(ranks, skew)).expect("there is at least one"),
            slips: VecDeque::new(),
            twin: None,
        }
    }

    fn draft(&mut self, me: RequestNo, now: Duration) -> Draft {
        // Every shape but one is sent by, or deals with, ordinary traders.
        let [sender, other, third, fourth] = self.ordinary_traders();
        let amount = log_normal_amount(&mut self.random);
        let objects = &self.objects;
        match self.shape {
            Shape::Dry if self.random.random_bool(0.8) => self.deal(me, objects.dry(), other, &[]),
            Shape::Dry => self.deal(me, sender, objects.dry(), &[]),
            Shape::Giant => {
                let turn = (now.as_secs() + FIRST_GIANT_SECONDS_GONE) / GIANT_SECONDS;
                let giant = objects.giant((turn % u64::from(self.giants)) as u16);
                self.deal_with(me, giant, [sender, other], &[])
            }
            Shape::Giants => {
                let giant = objects.giant(self.random.sample(&self.ranks) as u16);
                self.deal_with(me, giant, [sender, other], &[])
            }
            Shape::GiantMakers => {
                let (giant, makers) = (objects.giant(0), [self.maker()]);
                self.deal_with(me, giant, [sender, other], &makers)
            }
            Shape::RichGiant => self.deal_with(me, objects.rich_giant(), [sender, other], &[]),
            Shape::Zipf => self.rotation(),
            Shape::Queue | Shape::Fills => self.use_queue(me, sender, other, third),
            Shape::Deals => self.deal_or_redeem(me, sender, other, now),
            Shape::Counter => {
                (sender, "bill", json!({"series": objects.series(), "amount": amount}))
            }
            Shape::Price | Shape::Prices => {
                let quote = objects.quote(self.random.sample(&self.ranks) as u16);
                (sender, "purchase", json!({"quote": quote, "seller": other, "demand": amount}))
            }
            Shape::ThreeCounters => (sender, "allot", json!({"traders": self.busy(3)})),
            Shape::Payments => {
                let pair = sample(&mut self.random, BUSY_TRADERS.into(), 2);
                let [from, to] = [0, 1].map(|place| objects.busy(pair.index(place) as u16));
                (from, "pay", json!({"to": to, "amount": amount}))
            }
            Shape::Sum => (objects.busy(0), "total", json!({"traders": self.busy(BUSY_TRADERS)})),
            Shape::SlowReads => {
                let first = self.random.random_range(MAKERS..objects.trader_count() - SURVEYED);
                let traders = self.traders(first, SURVEYED);
                (sender, "survey", json!({"tariff": objects.tariff(), "traders": traders}))
            }
            Shape::RareWrite => (objects.tariff(), "amend", json!({"fee": amount})),
            Shape::Crossed => self.twin.take().unwrap_or_else(|| {
                self.twin = Some((other.clone(), "follow", json!({"other": sender, "to": third})));
                (sender, "follow", json!({"other": other, "to": fourth}))
            }),
            Shape::NowHot => (objects.timekeeper(), "checkIn", json!({ "to": other })),
            Shape::NowCold => (sender, "checkIn", json!({ "to": other })),
            Shape::Deposits => {
                let till = objects.till(self.random.random_range(0..2));
                (sender, "pay", json!({"to": till, "amount": amount}))
            }
            Shape::Sweep => (objects.collector(), "collect", json!({"tills": [objects.till(0)]})),
            Shape::WideSweep => {
                let tills = [0, 1].map(|place| objects.till(place));
                (objects.collector(), "collect", json!({ "tills": tills }))
            }
            Shape::Payroll => {
                let first = self.random.random_range(0..=objects.trader_count() - STAFF);
                (sender, "payAll", json!({"staff": self.traders(first, STAFF), "wage": amount}))
            }
            Shape::Bonus => (sender, "allotAll", json!({"traders": self.traders(0, MAKERS)})),
        }
    }

    fn deal_with(
        &mut self,
        me: RequestNo,
        giant: String,
        [payer, payee]: [String; 2],
        makers: &[String],
    ) -> Draft {
        match self.random.random_bool(GIANT_PAYS) {
            true => self.deal(me, giant, payee, makers),
            false => self.deal(me, payer, giant, makers),
        }
    }

    fn deal_or_redeem(
        &mut self,
        me: RequestNo,
        sender: String,
        to: String,
        now: Duration,
    ) -> Draft {
        let makers = [self.maker()];
        let has_rested = self.slips.front().is_some_and(|(_, at)| *at + ORDER_RESTS_FOR <= now);
        let redeems = self.random.random_bool(0.5) && has_rested;
        match redeems.then(|| self.slips.pop_front()).flatten() {
            Some((slip, _)) => {
                (sender, "redeem", json!({"slip": slip, "pool": self.pool(), "makers": makers}))
            }
            None => self.deal(me, sender, to, &makers),
        }
    }

    fn deal(&mut self, me: RequestNo, sender: String, to: String, makers: &[String]) -> Draft {
        let arguments = json!({
            "to": to,
            "amount": log_normal_amount(&mut self.random),
            "slip": self.slip(me, self.objects.firm_of(&sender).unwrap_or_default()),
            "pool": self.pool(),
            "makers": makers,
        });
        (sender, "deal", arguments)
    }

    /// On average as much is taken from a queue as is put in.
    fn use_queue(&mut self, me: RequestNo, sender: String, broker: String, payee: String) -> Draft {
        let queue = self.objects.queue(self.shape, self.random.sample(&self.ranks) as u16);
        let entry = format!("link:{}", self.run.key(me));
        let pushes = self.random.random_bool(if self.shape == Shape::Queue { 0.75 } else { 0.5 });
        let (message, mut arguments) = match (self.shape, pushes) {
            (Shape::Queue, true) => ("push", json!({"entry": entry, "payee": payee})),
            (Shape::Queue, false) => ("pop", json!({"count": self.random.random_range(1..=5)})),
            (_, true) => ("list", json!({"entry": entry, "maker": self.maker()})),
            (_, false) => ("take", json!({"units": self.random.random_range(1..=19)})),
        };
        arguments["broker"] = broker.into();
        arguments["queue"] = queue.into();
        (sender, message, arguments)
    }

    fn rotation(&mut self) -> Draft {
        let mut ranks = Vec::new();
        while ranks.len() < 4 {
            let rank = self.random.sample(&self.ranks) as u32;
            if !ranks.contains(&rank) {
                ranks.push(rank);
            }
        }
        let mut lockers = ranks.into_iter().map(|rank| self.objects.numbered("locker", rank));
        let first = lockers.next().expect("there are four");
        (first, "rotate", json!({"others": Vec::from_iter(lockers)}))
    }

    /// The first two are on different controllers, and all are different.
    fn ordinary_traders(&mut self) -> [String; 4] {
        let (objects, ordinary) = (&self.objects, self.objects.trader_count() - MAKERS);
        let controller = |id: &str| objects.firm_of(id).map(|f| objects.population.controller(f));
        loop {
            let drawn = sample(&mut self.random, ordinary as usize, 4);
            let traders = [0, 1, 2, 3]
                .map(|place| objects.numbered("trader", MAKERS + drawn.index(place) as u32));
            let apart = controller(&traders[0]) != controller(&traders[1]);
            if apart || objects.population.controllers == 1 {
                return traders;
            }
        }
    }

    fn maker(&mut self) -> String {
        self.objects.numbered("trader", self.random.random_range(0..MAKERS))
    }

    fn pool(&mut self) -> String {
        self.objects.numbered("pool", self.random.random_range(0..self.objects.pool_count()))
    }

    /// Each is on another controller than the last.
    fn traders(&self, first: u32, count: u32) -> Vec<String> {
        (first..first + count).map(|number| self.objects.numbered("trader", number)).collect()
    }

    fn busy(&self, count: u16) -> Vec<String> {
        (0..count).map(|place| self.objects.busy(place)).collect()
    }

    fn slip(&self, deal: RequestNo, firm: FirmNo) -> String {
        format!("slip:{}@{}", self.run.key(deal), self.objects.population.firm_name(firm))
    }
}

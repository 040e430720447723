//! Requests that create, destroy and try to create again a few dated ids, mostly as their windows
//! close, and that come back to them when the replicas have forgotten them.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::mix::{Plan, mostly_recent};
use crate::probe::{OPEN, RUN, Step, dated_name, millisecond_of};
use crate::record::Call;

/// So many dates fall in one window, and so requests fight over each.
const DATES_PER_WINDOW: i64 = 8;

/// `ID` is a dated id, and `HOT` a counter that takes whoever changes it to the lane.
const SCRIPTS: [&str; 9] = [
    "make ID",
    "make ID; add ID s 1; load HOT a x; let x x + 1; store HOT a x",
    "drop ID",
    "has ID x; if x drop ID; unless x make ID",
    "has ID x; if x drop ID; unless x make ID",
    "load HOT a y; has ID x; if x drop ID; unless x make ID; let y y + 1; store HOT a y",
    "load HOT a y; has ID x; unless x let y y + 1; store HOT a y",
    "make ID; refuse",
    "past ID s x CUT; has ID y",
];

#[derive(Clone, Copy, Debug)]
pub struct DatedIds {
    /// The cluster's.
    pub window_ms: i64,
    /// Of all new requests and reads.
    pub share: f64,
}

pub struct Dated {
    shape: DatedIds,
    label: String,
    /// Its own, so that the rest of a seed's load is drawn as it would be without this.
    random: ChaCha8Rng,
    named: Vec<String>,
}

impl Dated {
    pub fn new(shape: DatedIds, label: &str, seed: u64) -> Dated {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        random.set_stream(1);
        Dated { shape, label: label.to_owned(), random, named: Vec::new() }
    }

    /// What must be opened first: the counter, and a bystander for requests to be sent to.
    pub fn founders(&self) -> [String; 2] {
        ["gen_count", "gen_mark"].map(|kind| format!("{kind}:{}-dated", self.label))
    }

    /// `None` unless it is its turn. It tells the time by the `identifiers` that clients were given.
    pub fn request(&mut self, identifiers: &[String]) -> Option<Plan> {
        let latest = identifiers.last().filter(|_| self.random.random_bool(self.shape.share))?;
        let id = self.id(millisecond_of(latest));
        if self.random.random_bool(0.15) {
            return Some(Plan { object: id, message: OPEN, steps: Vec::new() });
        }
        let ([hot, object], cut) = (self.founders(), identifiers.choose(&mut self.random)?);
        let script = SCRIPTS.choose(&mut self.random)?;
        let script = script.replace("CUT", cut).replace("HOT", &hot).replace("ID", &id);
        Some(Plan { object, message: RUN, steps: vec![Step::Script(script)] })
    }

    /// `None` unless it is its turn.
    pub fn read(&mut self, identifiers: &[String]) -> Option<Call> {
        let random = &mut self.random;
        let object =
            random.random_bool(self.shape.share).then(|| self.named.choose(random))??.clone();
        let at = identifiers.choose(random).filter(|_| random.random()).cloned();
        Some(match random.random() {
            true => Call::Get { object, at },
            false => Call::History { object, after: 0, limit: 10, at },
        })
    }

    fn id(&mut self, now_ms: i64) -> String {
        let (DatedIds { window_ms, .. }, random) = (self.shape, &mut self.random);
        let step = (window_ms / DATES_PER_WINDOW).max(1);
        let near = match random.random_range(0..10) {
            0..3 if !self.named.is_empty() => {
                return mostly_recent(random, &self.named).cloned().unwrap_or_default();
            }
            3 if !self.named.is_empty() => {
                return self.named.choose(random).cloned().unwrap_or_default();
            }
            0..7 => now_ms - window_ms + step,
            7 => now_ms + window_ms + step,
            _ => now_ms + random.random_range(-window_ms..window_ms),
        };
        let name = format!("{}-{}", self.label, random.random_range(0..3));
        self.named.push(format!(
            "gen_meter:{}",
            dated_name((near / step * step).max(0), window_ms, &name)
        ));
        self.named[self.named.len() - 1].clone()
    }
}

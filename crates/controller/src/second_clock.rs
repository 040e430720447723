//! No request goes by one machine's clock alone.
//!
//! A machine that was paused together with its clock cannot tell. Its fresh time lies below what
//! was acknowledged meanwhile, and its catalog seems younger than it is. So before anything is run
//! or read, a second machine says what time it is, after the request came. The later time counts.
//!
//! For most transactions that machine is the program's first stop, which costs nothing. For the
//! others, and for reads, the gateway asks a neighbour.

use std::time::Duration;

use hopwire_directory::{CatalogVersion, Freshness};
use hopwire_model::{Moment, NodeId, Time};
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};

use crate::api::{Counter, Failure};
use crate::context::Context;
use crate::message::{Message, Run};

/// How long only the nodes of our own region are asked.
const NEIGHBOURS_FIRST: Duration = Duration::from_millis(100);

/// Another node's answer to [`Message::AskTime`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Opinion {
    question: u64,
    fresh: Time,
    catalog: CatalogVersion,
}

/// One question a turn serves all who want it. Questions and requests are both numbered by
/// [`Context::serial`], so an answer is good for every request below it.
#[derive(Default)]
pub struct SecondClock {
    is_wanted: bool,
    last_asked: u64,
    unanswered_since: Option<Moment>,
    latest: Option<Opinion>,
}

/// What a request must still be sure of before it goes ahead.
pub struct Arrival {
    serial: u64,
    at: Moment,
    /// The catalog that its token was checked against.
    catalog: Freshness,
    /// The lowest that any other node has said, since some may know the time only roughly.
    second: Option<Time>,
}

impl Arrival {
    pub fn new(serial: u64, cx: &Context) -> Self {
        Self { serial, at: cx.now, catalog: cx.directory.freshness(), second: None }
    }

    /// Returns another node's fresh time, if one was asked. [`Failure::NoClock`] means: call again
    /// after the next answer or tick.
    pub fn clear(&mut self, must_ask: bool, cx: &mut Context) -> Result<Option<Time>, Failure> {
        let (passed, horizon) = cx.passed_time().zip(cx.horizon()).ok_or(Failure::NoClock)?;
        if must_ask || self.second.is_some() {
            let heard = cx.second_clock.latest.filter(|opinion| opinion.question > self.serial);
            self.second = self.second.into_iter().chain(heard.map(|opinion| opinion.fresh)).min();
            if self.second.is_none_or(|second| second > horizon) {
                cx.second_clock.is_wanted = true;
                return Err(Failure::NoClock);
            }
        }
        let time = passed.max(self.second.unwrap_or(passed));
        let present = cx.directory.freshness();
        let is_unchanged = present.version == self.catalog.version;
        if is_unchanged {
            (self.at, self.catalog) = (cx.now, present);
        }
        match self.catalog(cx).suffices(cx.directory.newest_version(), time) {
            true => Ok(self.second),
            // The next poll may show that it is current after all.
            false if is_unchanged => Err(Failure::NoClock),
            false => Err(Failure::OutOfDate),
        }
    }

    /// What matters is how old it was when the request came, so it does not age with the request.
    pub fn catalog(&self, cx: &Context) -> Freshness {
        Freshness { as_of: self.catalog.as_of + cx.now.since(self.at), ..self.catalog }
    }
}

/// At a program's first stop. If this returns false, its gateway must ask around.
pub fn date(run: &mut Run, cx: &Context) -> bool {
    let Some((catalog, token_expires)) = run.undated else { return true };
    let is_fit = |&fresh: &Time| {
        cx.me != run.gateway
            && Some(fresh) <= cx.horizon()
            && fresh < token_expires
            && catalog.suffices(cx.directory.newest_version(), fresh)
    };
    let Some(fresh) = cx.fresh_time().filter(is_fit) else { return false };
    run.invocation.time = run.invocation.time.max(fresh);
    run.undated = None;
    true
}

pub fn ask_if_wanted(cx: &mut Context) {
    if !std::mem::take(&mut cx.second_clock.is_wanted) {
        return;
    }
    let since = *cx.second_clock.unanswered_since.get_or_insert(cx.now);
    let Context { me, topology, links, random, .. } = cx;
    let others = || topology.nodes().filter(|&node| node != *me && !links.is_suspect(node));
    let is_near = |&node: &NodeId| topology.region(node) == topology.region(*me);
    let neighbour = others().filter(is_near).choose(random);
    let neighbour = neighbour.filter(|_| cx.now < since + NEIGHBOURS_FIRST);
    if let Some(other) = neighbour.or_else(|| others().choose(random)) {
        cx.count(Counter::AskedTime);
        cx.second_clock.last_asked = cx.serial();
        cx.send_watched(other, Message::AskTime { question: cx.second_clock.last_asked });
    }
}

pub fn answer(asker: NodeId, question: u64, cx: &mut Context) {
    if let Some(fresh) = cx.fresh_time() {
        let opinion = Opinion { question, fresh, catalog: cx.directory.newest_version() };
        cx.send(asker, Message::Opinion(opinion));
    }
}

/// Returns the serials of the requests for which this is the first answer.
pub fn hear(opinion: Opinion, cx: &mut Context) -> Option<std::ops::Range<u64>> {
    let clock = &mut cx.second_clock;
    let served = clock.latest.map_or(0, |latest| latest.question);
    // An earlier process in this seat may have asked it.
    if opinion.question <= served || opinion.question > clock.last_asked {
        return None;
    }
    (clock.latest, clock.unanswered_since) = (Some(opinion), None);
    cx.directory.hear_of(opinion.catalog);
    Some(served..opinion.question)
}

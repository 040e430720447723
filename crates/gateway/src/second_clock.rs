//! No request goes by one machine's clock alone.
//!
//! A machine that was paused together with its clock cannot tell. Its fresh time lies below what
//! was acknowledged meanwhile, and its catalog seems younger than it is. So before anything is run
//! or read, a second machine says what time it is, after the request came. The later time counts.
//!
//! If the program's first stop is on another node, that is the one, and it costs nothing. For
//! other transactions, and for reads, the gateway asks a neighbour.
//!
//! A gateway that is alone in its region would wait a whole round trip for that. So while it asks,
//! it makes a *provisional* run, and has one participant date the request as it votes. Nothing
//! comes of such a run but a commit with that vote. In every other case it is thrown away.

use std::ops::Range;

use hopwire_directory::Freshness;
use hopwire_model::{Moment, NodeId, Time};
use hopwire_protocol::{Counter, Failure, Message, Opinion, ToNode};
use hopwire_task::{Outputs, View};
use rand::Rng;
use rand::seq::IteratorRandom;

/// One question a turn serves all who want it. Questions and requests are both numbered by
/// [`View::serial`], so an answer is good for every request below it.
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
    pub fn new(serial: u64, view: &View) -> Self {
        Self { serial, at: view.now, catalog: view.directory().freshness, second: None }
    }

    /// Returns another node's fresh time, if one was asked. [`Failure::NoClock`] means: call again
    /// after the next answer or tick.
    pub fn clear(
        &mut self,
        must_ask: bool,
        clock: &mut SecondClock,
        view: &View,
    ) -> Result<Option<Time>, Failure> {
        let (passed, horizon) = view.passed_time().zip(view.horizon()).ok_or(Failure::NoClock)?;
        if must_ask || self.second.is_some() {
            let heard = clock.latest.filter(|opinion| opinion.question > self.serial);
            self.second = self.second.into_iter().chain(heard.map(|opinion| opinion.fresh)).min();
            if self.second.is_none_or(|second| second > horizon) {
                clock.want();
                return Err(Failure::NoClock);
            }
        }
        let time = passed.max(self.second.unwrap_or(passed));
        // A replica that has moved since, or a controller that has split, is no reason to refuse it.
        let is_unchanged = view.catalog().admits_as_in(self.catalog.version);
        if is_unchanged {
            (self.at, self.catalog) = (view.now, view.directory().freshness);
        }
        match self.catalog(view).suffices(view.newest_catalog(), time) {
            true => Ok(self.second),
            // The next poll may show that it is current after all.
            false if is_unchanged => Err(Failure::NoClock),
            false => Err(Failure::OutOfDate),
        }
    }

    /// What matters is how old it was when the request came, so it does not age with the request.
    pub fn catalog(&self, view: &View) -> Freshness {
        Freshness { as_of: self.catalog.as_of + view.now.since(self.at), ..self.catalog }
    }
}

/// Whether every node that could be asked is in another region.
pub fn is_far(view: &View) -> bool {
    !others(view).any(|node| view.is_near(node))
}

fn others(view: &View) -> impl Iterator<Item = NodeId> + Clone {
    view.placement().nodes().filter(|&node| node != view.me && !view.peers.is_suspect(node))
}

impl SecondClock {
    pub fn want(&mut self) {
        self.is_wanted = true;
    }

    pub fn ask_if_wanted(
        &mut self,
        gateway: u8,
        random: &mut impl Rng,
        view: &View,
        out: &mut Outputs,
    ) {
        if !std::mem::take(&mut self.is_wanted) {
            return;
        }
        let since = *self.unanswered_since.get_or_insert(view.now);
        let others = others(view);
        let neighbour = others.clone().filter(|&node| view.is_near(node)).choose(random);
        let neighbour = neighbour.filter(|_| view.now < since + view.timing.neighbours_first);
        if let Some(other) = neighbour.or_else(|| others.choose(random)) {
            out.count(Counter::AskedTime);
            self.last_asked = view.serial();
            out.send(other, Message::Node(ToNode::AskTime { gateway, question: self.last_asked }));
        }
    }

    /// Returns the serials of the requests for which this is the first answer.
    pub fn hear(&mut self, opinion: Opinion, view: &View) -> Option<Range<u64>> {
        let served = self.latest.map_or(0, |latest| latest.question);
        // An earlier process on this node may have asked it.
        if opinion.question <= served || opinion.question > self.last_asked {
            return None;
        }
        (self.latest, self.unanswered_since) = (Some(opinion), None);
        view.hear_of_catalog(opinion.catalog);
        Some(served..opinion.question)
    }
}

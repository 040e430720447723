//! Where a request waits, or is refused, before it has cost the cluster anything.
//!
//! The replica says which ranks it and the other controllers have room for. A request with a worse
//! one joins its caller's line, until enough of the caller's others have ended. So a burst or a
//! failover costs time and no refusals. The waiting is done here because here no timeout is
//! running: in the replica's queues the work would be repeated.
//!
//! Once a request has waited in vain, its caller is asking for more than it can have, and a line
//! would only hide that. Its barred requests are refused at once until it is within its share.

mod line;
mod party;
mod ramp;
mod returns;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use hopwire_controller::{Bars, Failure, Rank};
use hopwire_model::{Caller, ControllerId, NodeId, RequestKey};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use self::line::Line;
use self::party::Party;
use self::ramp::Ramp;
use self::returns::{Name, Returns};
use super::lock;
use super::problem::Problem;

/// It leaves a request that gets in at last the time to settle within 2 s.
const PATIENCE: Duration = Duration::from_secs(1);
/// For a request that was sent back, so that the news of why can arrive.
const PAUSE_AFTER_RETURN: Duration = Duration::from_millis(20);

/// A controller, or with `None` the directory.
type Group = Option<ControllerId>;

pub struct Door {
    me: NodeId,
    bars: watch::Receiver<Bars>,
    ramp: Ramp,
    returns: Returns,
    /// Entries stay: there are no more of them than tokens.
    callers: Mutex<HashMap<Caller, Arc<Party>>>,
}

/// One request's efforts to get in. Once in, it counts against its caller until this is dropped.
pub struct Knock<'a> {
    door: &'a Door,
    party: Arc<Party>,
    /// Only a send has one.
    name: Option<Name>,
    inside: Option<Inside>,
    /// Whose bars it must pass: this node's, its object's, and that of whoever last sent it back.
    needs: [Group; 3],
    began: Instant,
    timeout: Duration,
    /// In lines. Time inside does not count, for a failover says nothing of the load.
    waited: Duration,
}

/// A request counts against its caller until the last clone of this is dropped.
#[derive(Clone)]
pub struct Inside {
    _counts: Arc<[Arc<()>; 2]>,
}

/// The terms on which a request goes in.
#[derive(Clone, Copy)]
pub struct Pass {
    pub rank: Rank,
    /// What is left of the caller's.
    pub timeout: Duration,
}

impl Door {
    pub fn new(me: NodeId, bars: watch::Receiver<Bars>) -> Self {
        Self { me, bars, ramp: Ramp::new(), returns: Returns::new(), callers: Mutex::default() }
    }

    pub fn knock(
        &self,
        caller: &Caller,
        owner: Option<ControllerId>,
        timeout: Duration,
    ) -> Knock<'_> {
        let party = lock(&self.callers).entry(caller.clone()).or_default().clone();
        let here = self.me.controller();
        let (needs, began) = ([here, owner.or(here), here], Instant::now());
        Knock {
            door: self,
            party,
            name: None,
            inside: None,
            needs,
            began,
            timeout,
            waited: Duration::ZERO,
        }
    }
}

impl Knock<'_> {
    /// If this is a resend, it must also pass the bar of whoever sent it back before.
    pub fn with_key(mut self, key: &RequestKey) -> Self {
        let name = self.door.returns.name((Arc::as_ptr(&self.party), key));
        self.needs[2] = self.door.returns.sent_back_by(name).unwrap_or(self.needs[2]);
        Self { name: Some(name), ..self }
    }

    pub async fn enter(&mut self) -> Result<Pass, Problem> {
        let (rank, lowest) = (self.party.next_rank(), self.lowest_bar());
        let has_room = self.door.ramp.has_room(self.party.open());
        if has_room && lowest.is_none() {
            return Ok(self.go_in(rank));
        }
        let (bar, by) = lowest.map_or((None, self.needs[0]), |(bar, by)| (Some(bar), by));
        let line = self.party.line_for(by);
        if has_room && rank.passes(bar) && line.is_empty() {
            return Ok(self.go_in(rank));
        }
        self.wait_in(&line, by, Duration::ZERO).await
    }

    pub fn inside(&self) -> Inside {
        self.inside.clone().expect("it has gone in")
    }

    /// After the request went in, and a controller further along had no room for it.
    pub async fn enter_again(&mut self, sent_back_by: Group) -> Result<Pass, Problem> {
        (self.inside, self.needs[2]) = (None, sent_back_by);
        self.name.inspect(|&name| self.door.returns.note(name, sent_back_by));
        self.wait_in(&self.party.line_for(sent_back_by), sent_back_by, PAUSE_AFTER_RETURN).await
    }

    async fn wait_in(&mut self, line: &Line, by: Group, pause: Duration) -> Result<Pass, Problem> {
        // Boxed, so that the future of every request does not carry room for it.
        if !line.turns_away()
            && let Some(rank) = Box::pin(self.await_turn(line, pause)).await
        {
            return Ok(self.go_in(rank));
        }
        self.party.note_refusal();
        Err(Problem::from(Failure::Overloaded(by)).retry_after(line.retry_after_seconds()))
    }

    async fn await_turn(&mut self, line: &Line, pause: Duration) -> Option<Rank> {
        let joined = Instant::now();
        let until =
            (joined + PATIENCE.saturating_sub(self.waited)).min(self.began + self.timeout / 2);
        if !pause.is_zero() {
            sleep(pause).await;
        }
        let try_rank = || {
            let (rank, bar) = (self.party.next_rank(), self.lowest_bar().map(|(bar, _)| bar));
            (rank.passes(bar) && self.door.ramp.has_room(self.party.open())).then_some(rank)
        };
        let rank = line.wait(try_rank, until).await;
        self.waited += joined.elapsed();
        if rank.is_none() && self.waited >= PATIENCE {
            line.close();
        }
        rank
    }

    fn lowest_bar(&self) -> Option<(Rank, Group)> {
        let bars = self.door.bars.borrow();
        let needed = self.needs.into_iter().filter_map(|group| Some((bars.of(group)?, group)));
        needed.chain(bars.common()).min()
    }

    fn go_in(&mut self, rank: Rank) -> Pass {
        self.inside =
            Some(Inside { _counts: Arc::new([self.party.let_in(), self.door.ramp.let_in()]) });
        Pass { rank, timeout: self.timeout.saturating_sub(self.began.elapsed()) }
    }
}

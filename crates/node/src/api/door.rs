//! Where a request waits, or is refused, before it has cost the cluster anything.
//!
//! The replica says which ranks it and the other controllers have room for. A request that draws
//! a worse one joins its caller's line, which moves at the rate that the bar allows. So a burst or
//! a failover costs time and no refusals. The waiting is done here because here no timeout is
//! running: in the replica's queues the work would be repeated.
//!
//! Once a request has waited in vain, its caller is asking for more than it can have, and a line
//! would only hide that. Its barred requests are refused at once until it is within its share.

mod line;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use compact_str::CompactString;
use hopwire_controller::{Bars, Failure, Rank};
use hopwire_model::{Caller, ControllerId, NodeId};
use tokio::sync::watch;
use tokio::time::Instant;

use self::line::Line;
use super::problem::Problem;

/// It leaves a request that gets in at last the time to settle within 2 s.
const PATIENCE: Duration = Duration::from_secs(1);
/// A caller's rate is taken over about this long.
const RATE_MEMORY: Duration = Duration::from_millis(250);
/// How much faster than it was fed a line may empty. All at once would be the next overload.
const CATCHING_UP: f32 = 3.0;
/// For a request that was sent back, so that the news of why can arrive.
const PAUSE_AFTER_RETURN: Duration = Duration::from_millis(20);
const RETRY_AFTER_SECONDS_MAX: f32 = 4.0;

/// A controller, or with `None` the directory.
type Group = Option<ControllerId>;

pub struct Door {
    me: NodeId,
    bars: watch::Receiver<Bars>,
    /// Entries stay: there are no more of them than tokens.
    callers: Mutex<HashMap<CompactString, Habit>>,
}

struct Habit {
    /// Requests a second, as of the last one.
    rate: f32,
    knocked_at: Instant,
    /// One for each bar, so that a full controller does not hold up work for the others.
    lines: BTreeMap<Group, Arc<Line>>,
}

/// One request's efforts to get in.
pub struct Knock<'a> {
    door: &'a Door,
    caller: &'a Caller,
    rate: f32,
    /// Whose bars it must pass: this node's, its object's, and that of whoever last sent it back.
    needs: [Group; 3],
    began: Instant,
    timeout: Duration,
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
        Self { me, bars, callers: Mutex::default() }
    }

    pub fn knock<'a>(
        &'a self,
        caller: &'a Caller,
        owner: Option<ControllerId>,
        timeout: Duration,
    ) -> Knock<'a> {
        let (here, began) = (self.me.controller(), Instant::now());
        let rate = self.with_habit(caller, |habit| habit.count(began));
        Knock { door: self, caller, rate, needs: [here, owner.or(here), here], began, timeout }
    }

    fn with_habit<T>(&self, caller: &Caller, act: impl FnOnce(&mut Habit) -> T) -> T {
        let mut callers = self.callers.lock().unwrap_or_else(PoisonError::into_inner);
        match callers.get_mut(&caller.name) {
            Some(habit) => act(habit),
            None => act(callers.entry(caller.name.clone()).or_insert_with(Habit::new)),
        }
    }
}

impl Knock<'_> {
    pub async fn enter(&self) -> Result<Pass, Problem> {
        let rank = Rank::draw(self.rate, &mut rand::rng());
        let Some((bar, by)) = self.lowest_bar() else { return Ok(self.pass(rank)) };
        let line = self.line_for(by);
        if rank.passes(Some(bar)) && line.is_empty() {
            return Ok(self.pass(rank));
        }
        self.wait_in(&line, by).await
    }

    /// After the request went in, and a controller further along had no room for it.
    pub async fn enter_again(&mut self, sent_back_by: Group) -> Result<Pass, Problem> {
        self.needs[2] = sent_back_by;
        let line = self.line_for(sent_back_by);
        if !line.is_closed() {
            Box::pin(tokio::time::sleep(PAUSE_AFTER_RETURN)).await;
        }
        self.wait_in(&line, sent_back_by).await
    }

    async fn wait_in(&self, line: &Line, by: Group) -> Result<Pass, Problem> {
        if line.turns_away() {
            return Err(self.refusal(by));
        }
        let pace = || self.share().min(self.rate * CATCHING_UP);
        let until = self.began + PATIENCE.min(self.timeout / 2);
        // Boxed, so that the future of every request does not carry room for it.
        if Box::pin(line.wait(pace, until)).await {
            return Ok(self.pass(Rank::draw(self.share().min(self.rate), &mut rand::rng())));
        }
        if self.began.elapsed() >= PATIENCE {
            line.close();
        }
        Err(self.refusal(by))
    }

    fn line_for(&self, group: Group) -> Arc<Line> {
        self.door.with_habit(self.caller, |habit| habit.lines.entry(group).or_default().clone())
    }

    fn lowest_bar(&self) -> Option<(Rank, Group)> {
        let bars = self.door.bars.borrow();
        self.needs.into_iter().filter_map(|group| Some((bars.of(group)?, group))).min()
    }

    /// How many such requests a second there is room for.
    fn share(&self) -> f32 {
        self.lowest_bar().map_or(f32::INFINITY, |(bar, _)| bar.per_second())
    }

    fn pass(&self, rank: Rank) -> Pass {
        Pass { rank, timeout: self.timeout.saturating_sub(self.began.elapsed()) }
    }

    /// A caller at three times its share is asked to stay away three times as long.
    fn refusal(&self, by: Group) -> Problem {
        let seconds = (self.rate / self.share()).clamp(1.0, RETRY_AFTER_SECONDS_MAX);
        Problem::from(Failure::Overloaded(by)).retry_after(seconds as u16)
    }
}

impl Habit {
    fn new() -> Self {
        Self { rate: 0.0, knocked_at: Instant::now(), lines: BTreeMap::new() }
    }

    fn count(&mut self, now: Instant) -> f32 {
        let kept = (-(now - self.knocked_at).div_duration_f32(RATE_MEMORY)).exp();
        self.rate = self.rate * kept + RATE_MEMORY.as_secs_f32().recip();
        self.knocked_at = now;
        self.rate
    }
}

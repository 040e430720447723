//! Rations the fuel that one turn may burn, and shares it out among callers.
//!
//! Running programs is the dearest thing that a replica does, and the only one that brings more
//! work. Taken as they come, a burst of them would make a turn so long that the group lost its
//! leader, and the election would save up the next burst. So what exceeds the ration waits here,
//! while heartbeats, votes and outcomes go ahead.
//!
//! The caller that has burnt least goes next (start-time fair queueing). That is not enough against
//! a long run, since it cannot be interrupted, and another firm's transaction would wait for one at
//! each of its steps. So after a long run, heavy callers leave the thread alone for a while. They
//! do so even if nobody else has a program here: everybody's votes wait for a follower's turns.

#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use foldhash::HashMap;
use hopwire_model::{Caller, Moment};

/// A caller is heavy if its last run took this much: about a millisecond, or fifteen trades.
pub const HEAVY_FUEL: u64 = 500_000;
/// Of the program's own running. Bytes are left out, since no one step handles them all.
pub const LONG_RUN_FUEL: u64 = 4_000_000;
/// The pause after a long run, in multiples of the time that it took.
const PAUSE_PER_RUN: u32 = 3;
/// A turn may also have been long because the machine stood still.
const PAUSE_MAX: Duration = Duration::from_millis(400);
/// How long after its last run a caller is still expected back.
const ACTIVE_FOR: Duration = Duration::from_secs(2);

pub struct Backlog<T> {
    ration: u64,
    burnt_this_turn: u64,
    accounts: HashMap<Caller, Account<T>>,
    /// The callers that have something waiting, by their tags.
    order: BTreeSet<(u64, Caller)>,
    /// The tag at which the last run began. No caller can save up credit from before it.
    virtual_time: u64,
    light_ran_at: Option<Moment>,
    pause: Pause,
}

struct Account<T> {
    waiting: VecDeque<(Moment, T)>,
    /// The virtual time at which its last run ended.
    tag: u64,
    is_heavy: bool,
    /// Until when it is known for long runs in a lane.
    is_long_until: Moment,
    ran_at: Moment,
}

#[derive(Clone, Copy)]
enum Pause {
    /// Only the next turn can tell how long the run took.
    Due {
        run_began: Moment,
    },
    Until(Moment),
}

impl<T> Backlog<T> {
    pub fn new(ration: u64) -> Self {
        Self {
            ration,
            burnt_this_turn: 0,
            accounts: HashMap::default(),
            order: BTreeSet::new(),
            virtual_time: 0,
            light_ran_at: None,
            pause: Pause::Until(Moment::default()),
        }
    }

    /// Whether a run may go at once.
    pub fn has_room(&self, caller: &Caller, now: Moment) -> bool {
        self.order.is_empty() && self.burnt_this_turn < self.ration && self.may_run(caller, now)
    }

    pub fn push(&mut self, caller: Caller, run: T, now: Moment) {
        let account = self.accounts.entry(caller.clone()).or_default();
        if account.waiting.is_empty() {
            account.tag = account.tag.max(self.virtual_time);
            self.order.insert((account.tag, caller));
        }
        account.waiting.push_back((now, run));
    }

    /// The next run, if this turn has room for one.
    pub fn pop(&mut self, now: Moment) -> Option<T> {
        if self.burnt_this_turn >= self.ration {
            return None;
        }
        if let Pause::Due { run_began } = self.pause {
            self.pause = Pause::Until(now + PAUSE_MAX.min(PAUSE_PER_RUN * now.since(run_began)));
        }
        let first = self.order.iter().find(|(_, caller)| self.may_run(caller, now))?.clone();
        let waiting = &mut self.accounts.get_mut(&first.1)?.waiting;
        if waiting.len() == 1 {
            self.order.remove(&first);
        }
        waiting.pop_front().map(|(_, run)| run)
    }

    /// For a run that began at `now`.
    pub fn charge(&mut self, caller: &Caller, fuel: u64, now: Moment) {
        self.burnt_this_turn += fuel;
        let account = self.accounts.entry(caller.clone()).or_default();
        self.virtual_time = self.virtual_time.max(account.tag);
        let old_tag = std::mem::replace(&mut account.tag, self.virtual_time + fuel);
        if self.order.remove(&(old_tag, caller.clone())) {
            self.order.insert((account.tag, caller.clone()));
        }
        (account.is_heavy, account.ran_at) = (fuel >= HEAVY_FUEL, now);
        if !account.is_heavy {
            self.light_ran_at = Some(now);
        }
    }

    /// Whether a run must be followed by a pause. On a replica that is strained any heavy run must,
    /// while light callers are about. Otherwise a few heavy runs at each gateway fill every turn,
    /// and admission, which counts requests, can end the lag only by barring everybody.
    pub fn is_long(&self, fuel: u64, is_strained: bool, now: Moment) -> bool {
        fuel >= LONG_RUN_FUEL || (fuel >= HEAVY_FUEL && is_strained && self.has_light(now))
    }

    /// Ends the turn for programs, and pauses the heavy callers for a few times its length.
    pub fn note_long_run(&mut self, began: Moment) {
        self.burnt_this_turn = self.burnt_this_turn.max(self.ration);
        self.pause = Pause::Due { run_began: began };
    }

    pub fn note_long_run_in_lane(&mut self, payer: &Caller, began: Moment) {
        self.note_long_run(began);
        let account = self.accounts.entry(payer.clone()).or_default();
        (account.is_long_until, account.ran_at) = (began + ACTIVE_FOR, began);
    }

    /// For a transaction whose first run took `fuel`. A pause can use up most of a lane's patience, so
    /// there it holds back only those whose own runs are long.
    pub fn may_run_in_lane(&self, payer: &Caller, fuel: u64, now: Moment) -> bool {
        let was_long = || self.accounts.get(payer).is_some_and(|own| now < own.is_long_until);
        fuel < HEAVY_FUEL || !self.is_paused(now) || fuel < LONG_RUN_FUEL && !was_long()
    }

    pub fn end_turn(&mut self) {
        self.burnt_this_turn = 0;
    }

    pub fn forget_idle_callers(&mut self, now: Moment) {
        self.accounts.retain(|_, own| !own.waiting.is_empty() || now < own.ran_at + ACTIVE_FOR);
    }

    pub fn len(&self) -> usize {
        self.queues().map(|account| account.waiting.len()).sum()
    }

    pub fn callers(&self) -> usize {
        self.accounts.len()
    }

    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    /// The longest wait. Admission counts requests, so it would answer a heavy caller's queue by
    /// barring whoever sends many light ones. Therefore that queue counts only while none does.
    pub fn delay(&self, now: Moment) -> Duration {
        let has_light = self.has_light(now);
        let counted = self.queues().filter(|account| !(has_light && account.is_heavy));
        let oldest = counted.filter_map(|account| Some(account.waiting.front()?.0)).min();
        oldest.map_or(Duration::ZERO, |since| now.since(since))
    }

    pub fn next_wakeup(&self, now: Moment) -> Option<Moment> {
        match self.pause {
            Pause::Due { .. } => Some(now),
            Pause::Until(_) if self.is_empty() => None,
            Pause::Until(end) if self.queues().all(|account| account.is_heavy) => {
                Some(end.max(now))
            }
            Pause::Until(_) => Some(now),
        }
    }

    /// Whether heavy work must leave the thread alone.
    fn is_paused(&self, now: Moment) -> bool {
        !matches!(self.pause, Pause::Until(end) if now >= end)
    }

    fn has_light(&self, now: Moment) -> bool {
        self.light_ran_at.is_some_and(|ran_at| now < ran_at + ACTIVE_FOR)
    }

    fn may_run(&self, caller: &Caller, now: Moment) -> bool {
        !self.is_paused(now) || self.accounts.get(caller).is_none_or(|account| !account.is_heavy)
    }

    fn queues(&self) -> impl Iterator<Item = &Account<T>> {
        self.order.iter().map(|(_, caller)| &self.accounts[caller])
    }
}

impl<T> Default for Account<T> {
    fn default() -> Self {
        Self {
            waiting: VecDeque::new(),
            tag: 0,
            is_heavy: false,
            is_long_until: Moment::default(),
            ran_at: Moment::default(),
        }
    }
}

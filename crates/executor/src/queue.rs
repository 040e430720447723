//! Shares a node's threads out among callers, and keeps each member to its quota of fuel.
//!
//! The caller that has burnt least goes next, by a [`FairQueue`]. That is not enough against
//! runs that keep their threads for long. So no member gets more than half of the threads, and
//! members' long runs get a quarter between them. On any other thread a run is interrupted once it
//! proves long. Heavy members' shorter runs share another quarter.

#[cfg(test)]
mod tests;

use std::time::Duration;

use foldhash::HashMap;
use hopwire_directory::Catalog;
use hopwire_model::{Caller, FairQueue, Moment, Role};
use hopwire_protocol::Job;
use hopwire_task::fuel;

/// How long after its last run a caller is still expected back.
const ACTIVE_FOR: Duration = Duration::from_secs(2);
/// Fewer jobs than this are done before another thread would have woken.
const JOBS_PER_THREAD: usize = 8;
/// No job waits more than this many times the [`Queue::delay`], or its gateway would launch it again.
const LONGEST_WAIT_OVER_DELAY: u32 = 3;

pub struct Queue<T = Job> {
    threads: usize,
    /// For each caller.
    capacity: usize,
    places: HashMap<Caller, usize>,
    accounts: Vec<Account>,
    /// The places of callers that have gone.
    vacant: Vec<usize>,
    /// By their callers' places, each with when it came.
    waiting: FairQueue<usize, (Moment, T)>,
    running: usize,
    running_heavy: usize,
    running_long: usize,
    /// How many jobs have begun, and since when they have been counted.
    begun: (u32, Moment),
}

/// Which of the threads a caller's next job may have.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Class {
    Light,
    Heavy,
    Long,
}

struct Account {
    caller: Caller,
    /// Auditors' queries and scoped operators' work are held to the same limits as a member's. Only the
    /// catalog knows an operator to be scoped, so that is found out before each run and each charge.
    is_limited: bool,
    /// So many of its waiting jobs are known to be long. They come first: they have passed the quota, and no
    /// more must do so before their cost is known.
    known_long: usize,
    running: usize,
    /// The cost of its dearest run, halved for each since. A heavy caller has cheap ones too: a
    /// program may do next to nothing before it is suspended.
    weight: u64,
    /// It may hold a second's worth.
    spent: fuel::Bucket,
    ran_at: Moment,
}

/// A job whose time has come.
pub struct Turn<T = Job> {
    pub job: T,
    pub queued_at: Moment,
    pub seconds_over_quota: Option<u64>,
    /// If not and it proves long, it must be interrupted, and pushed again.
    pub may_be_long: bool,
}

/// One of the threads. Give it back with [`Queue::finish`].
#[must_use]
pub struct Slot {
    place: usize,
    class: Class,
}

impl<T> Queue<T> {
    pub fn new(threads: usize, capacity: usize) -> Self {
        Self {
            threads,
            capacity,
            places: HashMap::default(),
            accounts: Vec::new(),
            vacant: Vec::new(),
            waiting: FairQueue::default(),
            running: 0,
            running_heavy: 0,
            running_long: 0,
            begun: Default::default(),
        }
    }

    /// Returns the job if it finds no room.
    pub fn push(&mut self, payer: &Caller, job: T, is_long: bool, now: Moment) -> Option<T> {
        let place = self.place_of(payer, now);
        let account = &mut self.accounts[place];
        if self.waiting.len_of(&place) >= self.capacity {
            return Some(job);
        }
        if is_long && account.is_limited {
            self.waiting.insert(&place, account.known_long, (now, job));
            account.known_long += 1;
        } else {
            self.waiting.push(&place, (now, job));
        }
        None
    }

    pub fn pop(&mut self, catalog: &Catalog, now: Moment) -> Option<(Turn<T>, Slot)> {
        let place = self.next()?;
        let account = &mut self.accounts[place];
        account.review(catalog);
        let class = account.class();
        account.known_long = account.known_long.saturating_sub(1);
        let (queued_at, job) = self.waiting.pop(&place).expect("it is in the order");
        self.running += 1;
        self.begun.0 = self.begun.0.saturating_add(1);
        self.running_heavy += usize::from(class == Class::Heavy);
        self.running_long += usize::from(class == Class::Long);
        account.running += 1;
        let seconds_over_quota = account.drain(catalog, now).filter(|&seconds| seconds > 0);
        let may_be_long = class == Class::Long || !account.is_limited;
        Some((Turn { job, queued_at, seconds_over_quota, may_be_long }, Slot { place, class }))
    }

    pub fn finish(&mut self, Slot { place, class }: Slot, cost: u64) {
        self.running -= 1;
        self.running_heavy -= usize::from(class == Class::Heavy);
        self.running_long -= usize::from(class == Class::Long);
        let account = &mut self.accounts[place];
        account.running -= 1;
        account.spent.fill(cost, 0, account.ran_at);
        // A job that was dropped, or must wait, was no run.
        if cost > 0 {
            account.weight = cost.max(account.weight / 2);
        }
        self.waiting.charge(&place, cost);
    }

    /// For fuel that was burnt on another thread than these.
    pub fn charge(&mut self, payer: &Caller, cost: u64, catalog: &Catalog, now: Moment) {
        let place = self.place_of(payer, now);
        let account = &mut self.accounts[place];
        account.review(catalog);
        account.drain(catalog, now);
        account.spent.fill(cost, 0, account.ran_at);
    }

    /// How many more threads it could keep busy.
    pub fn threads_wanted(&self) -> usize {
        self.next().map_or(0, |_| self.waiting().div_ceil(JOBS_PER_THREAD).min(self.free_threads()))
    }

    /// How long the waiting jobs will take, at the pace since the last call.
    ///
    /// The longest wait would say too much: the busiest caller goes last, so its jobs wait several
    /// times as long as the queue is, and go on ageing while the queue drains.
    ///
    /// Admission counts requests, so it would answer a heavy caller's queue by refusing whoever sends
    /// many light ones. Therefore that queue does not count.
    pub fn delay(&mut self, now: Moment) -> Duration {
        let (begun, since) = std::mem::replace(&mut self.begun, (0, now));
        let is_light = |place: &&usize| self.accounts[**place].class() == Class::Light;
        let light = || self.waiting.payers().filter(is_light);
        let waiting = light().map(|place| self.waiting.len_of(place)).sum::<usize>();
        let oldest = light().filter_map(|place| Some(self.waiting.front(place)?.0)).min();
        let longest = oldest.map_or(Duration::ZERO, |since| now.since(since));
        let to_drain = now.since(since).saturating_mul(waiting as u32).checked_div(begun);
        to_drain.unwrap_or(longest).clamp(longest / LONGEST_WAIT_OVER_DELAY, longest)
    }

    pub fn forget_idle_callers(&mut self, catalog: &Catalog, now: Moment) {
        for (place, account) in self.accounts.iter_mut().enumerate() {
            let is_idle = self.waiting.len_of(&place) == 0
                && account.running == 0
                && now >= account.ran_at + ACTIVE_FOR;
            if is_idle
                && account.left(catalog, now) == 0
                && self.places.get(&account.caller) == Some(&place)
            {
                self.places.remove(&account.caller);
                self.waiting.forget(&place);
                self.vacant.push(place);
            }
        }
    }

    pub fn waiting(&self) -> usize {
        self.waiting.len()
    }

    pub fn is_idle(&self) -> bool {
        self.waiting() + self.running == 0
    }

    pub fn footprint(&self) -> [(&'static str, usize); 2] {
        [("backlogged programs", self.waiting()), ("callers with turns", self.places.len())]
    }

    /// A long run never has the only thread. A second then shares the core with it.
    fn free_threads(&self) -> usize {
        self.threads.max(self.running_long + 1).saturating_sub(self.running)
    }

    fn next(&self) -> Option<usize> {
        let has_room = |account: &Account| {
            !account.is_limited
                || account.running < self.threads.div_ceil(2)
                    && match account.class() {
                        Class::Light => true,
                        Class::Heavy => self.running_heavy < self.threads.div_ceil(4),
                        Class::Long => self.running_long < self.threads.div_ceil(4),
                    }
        };
        let mut order = self.waiting.payers().copied().take_while(|_| self.free_threads() > 0);
        order.find(|&place| has_room(&self.accounts[place]))
    }

    fn place_of(&mut self, caller: &Caller, now: Moment) -> usize {
        if let Some(&place) = self.places.get(caller) {
            return place;
        }
        let (known_long, running, weight, spent) = Default::default();
        let account = Account {
            caller: caller.clone(),
            is_limited: caller.role != Role::Operator,
            known_long,
            running,
            weight,
            spent,
            ran_at: now,
        };
        let place = self.vacant.pop().unwrap_or(self.accounts.len());
        match self.accounts.get_mut(place) {
            Some(vacant) => *vacant = account,
            None => self.accounts.push(account),
        }
        self.places.insert(caller.clone(), place);
        place
    }
}

impl Account {
    fn review(&mut self, catalog: &Catalog) {
        self.is_limited |= !catalog.is_exempt_from_shares(&self.caller);
    }

    fn class(&self) -> Class {
        match self.weight {
            _ if !self.is_limited => Class::Light,
            _ if self.known_long > 0 => Class::Long,
            fuel::LONG.. => Class::Long,
            fuel::HEAVY.. => Class::Heavy,
            _ => Class::Light,
        }
    }

    fn quota(&self, catalog: &Catalog) -> Option<u64> {
        self.is_limited.then(|| catalog.quotas(&self.caller.name).fuel_per_second.max(1))
    }

    fn left(&self, catalog: &Catalog, now: Moment) -> u64 {
        self.quota(catalog).map_or(0, |quota| self.spent.left(quota, now))
    }

    /// Returns the seconds until a member is within its quota again.
    fn drain(&mut self, catalog: &Catalog, now: Moment) -> Option<u64> {
        let quota = self.quota(catalog);
        self.ran_at = self.ran_at.max(now);
        self.spent.fill(0, quota.unwrap_or(u64::MAX), self.ran_at);
        Some(self.left(catalog, now) / quota?)
    }
}

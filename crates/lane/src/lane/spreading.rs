//! Sending the transactions of unrelated busy objects to lanes of their own.
//!
//! A program's first lane is its *main* one. When that is nearly full, it looks for busy objects that no
//! transaction uses together with another, and deals them out to *side* lanes beside other leaders.
//! Its gateways hear of that in its [`News`], and answer with their [`Usage`]. The main lane takes an
//! object back as soon as a transaction links it to another lane's, or when it is no longer busy.
//! Like all that a lane decides, this bears only on speed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use foldhash::HashMap;
use hopwire_model::{ControllerId, Moment, ObjectId};
use smallvec::SmallVec;

use super::{Lane, Output};
use crate::{GatewayId, HandOver, News, Return, Usage};

/// Gateways are told so often, and the objects are dealt out after every other telling.
const NEWS_EVERY: Duration = Duration::from_millis(250);
const PERIOD: Duration = Duration::from_millis(500);
/// An object stays in a side lane for so long after it was last busy there.
const KEPT_FOR: Duration = Duration::from_secs(2);
/// After a gateway has found a transaction stuck, there is one lane for so long.
const GATHERED_FOR: Duration = Duration::from_secs(5);
const OBJECTS_MAX: usize = 256;
/// Each has every controller that it uses log three rulings for each of its batches.
const LANES_MAX: usize = 8;
/// In crowds: how many transactions make a lane nearly full, and what part of one an object must have in
/// a period to be busy.
const FULL: usize = 3;
const BUSY_DIVISOR: usize = 32;

#[derive(Default)]
pub struct Spreading {
    /// It is its program's main lane, and every node understands side lanes.
    pub is_allowed: bool,
    busy: HashMap<ObjectId, Busy>,
    /// These three are of the present period. The causes are of those that use no busy object.
    causes: HashMap<ObjectId, usize>,
    linked: usize,
    was_full: bool,
    period_ends: Moment,
    gathered_until: Moment,
    /// Those that it has heard from since it last told them.
    listeners: BTreeSet<GatewayId>,
    news_at: Moment,
}

struct Busy {
    /// `None` in the main lane.
    side: Option<ControllerId>,
    kept_until: Moment,
    /// These two are of the present period.
    transactions: usize,
    is_linked: bool,
}

impl Spreading {
    pub fn is_spread(&self) -> bool {
        self.busy.values().any(|busy| busy.side.is_some())
    }

    pub fn next_wakeup(&self) -> Moment {
        if self.listeners.is_empty() && self.busy.is_empty() { Moment::MAX } else { self.news_at }
    }

    /// Counts a hand-over. Returns the object for which it belongs in a side lane, if there is one.
    fn count(&mut self, request: &HandOver, now: Moment) -> Option<ObjectId> {
        let objects = request.needs.iter().filter_map(|(subject, _)| subject.object());
        let used = SmallVec::<[_; 2]>::from_iter(objects.filter(|it| self.busy.contains_key(*it)));
        let Some(&first) = used.first() else {
            *self.causes.entry(request.cause.clone()).or_default() += 1;
            return None;
        };
        // Letters keep their order only within one lane, so their objects stay in the main one.
        let (side, is_letter) = (self.busy[first].side, request.invocation.call.is_delivery());
        if side.is_some() && !is_letter && used.iter().all(|it| self.busy[*it].side == side) {
            return Some(first.clone());
        }
        let is_linked = is_letter || used.len() > 1;
        self.linked += usize::from(is_linked);
        for &object in &used {
            let busy = self.busy.get_mut(object).expect("it was just seen");
            if busy.side.take().is_some() {
                self.news_at = now;
            }
            busy.is_linked |= is_linked;
            busy.transactions += 1;
        }
        None
    }

    /// Gives each unrelated object of the main lane, busiest first, to the lane that has least.
    fn deal_out(&mut self, hosts: impl Iterator<Item = ControllerId>, now: Moment) {
        let mut sides = BTreeMap::from_iter(hosts.take(LANES_MAX - 1).map(|host| (host, 0)));
        let (mut main, mut movable) =
            (self.linked + self.causes.values().sum::<usize>(), Vec::new());
        for (object, busy) in &mut self.busy {
            match busy.side {
                Some(host) => *sides.entry(host).or_default() += busy.transactions,
                None if !busy.is_linked => movable.push((object, busy)),
                None => {}
            }
        }
        movable.sort_unstable_by_key(|(id, busy)| (std::cmp::Reverse(busy.transactions), *id));
        for (_, busy) in movable {
            // A move stalls the object for a moment, so it must gain something.
            match sides.iter_mut().min_by_key(|(_, load)| **load) {
                Some((&host, load)) if *load + busy.transactions / 2 < main => {
                    (busy.side, busy.kept_until) = (Some(host), now + KEPT_FOR);
                    *load += busy.transactions;
                }
                _ => main += busy.transactions,
            }
        }
    }

    /// An object is busy if it has had at least `enough` transactions.
    fn begin_period(&mut self, enough: usize, now: Moment) {
        self.busy.retain(|_, busy| {
            if std::mem::take(&mut busy.transactions) >= enough {
                busy.kept_until = now + KEPT_FOR;
            }
            busy.is_linked = false;
            now < busy.kept_until
        });
        let mut new = Vec::from_iter(self.causes.drain().filter(|(_, count)| *count >= enough));
        new.sort_unstable_by(|(one, many), (other, more)| (more, one).cmp(&(many, other)));
        for (object, _) in new.into_iter().take(OBJECTS_MAX - self.busy.len()) {
            let kept_until = now + KEPT_FOR;
            self.busy
                .insert(object, Busy { side: None, kept_until, transactions: 0, is_linked: false });
        }
        (self.linked, self.was_full, self.period_ends) = (0, false, now + PERIOD);
    }
}

impl Lane {
    /// Whether this lane may send objects to side lanes.
    pub fn allow_spreading(&mut self, is_allowed: bool) {
        self.spreading.is_allowed = is_allowed;
    }

    /// Takes note of a hand-over, and returns the object for which a side lane should have had it.
    pub(super) fn misdirection(&mut self, request: &HandOver, now: Moment) -> Option<ObjectId> {
        let (spreading, crowd) = (&mut self.spreading, self.limits.crowd);
        if self.keys.len() >= crowd {
            self.optimism.note_crowd(now);
        }
        if !self.optimism.is_crowded(now) && spreading.busy.is_empty() {
            return None;
        }
        spreading.was_full |= self.keys.len() >= FULL * crowd || !self.load.admits(request);
        let is_new = spreading.listeners.insert((request.id.gateway, request.id.gateway_index));
        let object = spreading.is_allowed.then(|| spreading.count(request, now))??;
        if is_new {
            let to = (request.id.gateway, request.id.gateway_index);
            self.outputs.push_back(Output::News(to, self.news(now)));
        }
        Some(object)
    }

    pub fn handle_usage(&mut self, usage: Usage, now: Moment) {
        let spreading = &mut self.spreading;
        spreading.listeners.insert(usage.gateway);
        for (object, count) in usage.hand_overs {
            let sent_aside = spreading.busy.get_mut(&object).filter(|busy| busy.side.is_some());
            sent_aside.into_iter().for_each(|busy| busy.transactions += count as usize);
        }
        if usage.is_stuck && spreading.is_spread() {
            spreading.busy.values_mut().for_each(|busy| busy.side = None);
            (spreading.gathered_until, spreading.news_at) = (now + GATHERED_FOR, now);
        }
    }

    pub(super) fn spread_and_tell(&mut self, now: Moment) {
        if now < self.spreading.next_wakeup() {
            return;
        }
        let (spreading, id) = (&mut self.spreading, self.id);
        let mut has_dealt = false;
        if now >= spreading.period_ends {
            if spreading.was_full && now >= spreading.gathered_until {
                has_dealt = true;
                spreading
                    .deal_out(id.program.hosts(&self.placement).filter(|&it| it != id.host), now);
            }
            spreading.begin_period(self.limits.crowd.div_ceil(BUSY_DIVISOR), now);
        }
        spreading.news_at = now + NEWS_EVERY;
        let (listeners, news) = (std::mem::take(&mut spreading.listeners), self.news(now));
        self.outputs.extend(listeners.into_iter().map(|to| Output::News(to, news.clone())));
        if has_dealt {
            self.send_back_the_moved();
        }
    }

    /// A side lane can begin only once this one has finished with its object, so the queue goes along.
    fn send_back_the_moved(&mut self) {
        let is_aside =
            |it: &&ObjectId| self.spreading.busy.get(*it).is_some_and(|it| it.side.is_some());
        let unrun = self.waiting.iter().filter(|(_, member)| !member.has_run);
        let moved =
            unrun.filter_map(|(&ticket, it)| Some((ticket, it.objects().find(is_aside)?.clone())));
        for (ticket, object) in Vec::from_iter(moved) {
            self.send_back(ticket, Return::Blocked(object));
        }
    }

    fn news(&self, now: Moment) -> News {
        let busy = self.spreading.is_spread().then_some(&self.spreading.busy).into_iter().flatten();
        News {
            lane: self.id,
            is_crowded: self.optimism.is_crowded(now),
            busy: busy.map(|(object, busy)| (object.clone(), busy.side)).collect(),
        }
    }
}

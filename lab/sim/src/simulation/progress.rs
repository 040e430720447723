//! Progress while a fault lasts.
//!
//! A fault is drawn, strikes under load, and is not mended. The load goes to every gateway and every
//! controller, lost or not, so that work which cannot go is always in the way of work which can.
//! What [`Reach`] says can go is **owed**: it must settle, and a letter must arrive.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hopwire_check::{Call, probe};
use hopwire_model::{ControllerId, NodeId, Time};
use hopwire_node::{Limits, Priority, Timing};
use hopwire_protocol::{Answer, Counter, Failure, Found, Ticket};
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use serde_json::json;

use super::LEAP_MIN;
use super::reach::{self, Reach};
use crate::chance::{Chance, ms};
use crate::healing::{await_drained, await_last_move};
use crate::interface;
use crate::plan::{Plan, Stream};
use crate::world::{Notice, Sign, World};

/// Of one send, and for a request to settle in, however often it is sent.
const TIMEOUT: Duration = ms(5_000);
/// After the fault, for elections, detours and withdrawals. No request's time runs before its end.
const ONSET: Duration = ms(2_000);
/// One that is made this long after the fault must settle without being sent again.
const ADJUSTED: Duration = ms(4_000);
/// Outlasts a node's last reading of the time.
const LOAD_LASTS: Duration = ms(10_000);
const RESEND_AFTER: Duration = ms(200);
const SIGNS: [Sign; 6] =
    [Sign::Hop, Sign::Prepare, Sign::Batch, Sign::Report, Sign::Seal, Sign::Outcome];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Sort {
    Plain,
    Contended,
    Read,
    Post,
    /// Looks for the cell that a letter creates.
    Arrival,
}

#[derive(Debug)]
struct Task {
    sort: Sort,
    gateway: NodeId,
    call: Call,
    needs: Vec<ControllerId>,
    began: Duration,
    /// The cell that its letter creates, and what that needs besides.
    letter: Option<(String, [ControllerId; 2])>,
    /// `None` where its gateway died.
    failures: Vec<Option<Failure>>,
    met_a_limit: bool,
}

struct Load<'a> {
    plan: &'a Plan,
    world: &'a mut World,
    random: ChaCha8Rng,
    /// One on each controller, but for those that a split has left with next to no keys.
    hot: BTreeMap<ControllerId, String>,
    numbers_used: u64,
    open: BTreeMap<Ticket, Task>,
    /// By when each is due, and a number.
    resting: BTreeMap<(Duration, u64), Task>,
    /// And when it struck.
    fault: Option<(Reach, Duration)>,
    /// What each needs: the controllers of its sender, its target and its new cell.
    letters: Vec<[ControllerId; 3]>,
    letters_turned_away: u64,
    /// The most that cluster time has been beyond the world's.
    time_ahead: Duration,
    leapt_at: Option<Duration>,
}

/// Takes a cluster that has drained, and leaves it so.
pub(super) fn demand_progress(plan: &Plan, world: &mut World) {
    let mut load = Load {
        plan,
        random: plan.random(Stream::Progress),
        hot: BTreeMap::new(),
        numbers_used: 0,
        open: BTreeMap::new(),
        resting: BTreeMap::new(),
        fault: None,
        time_ahead: world.cluster_time().since(Time(0)).saturating_sub(world.now()),
        leapt_at: None,
        letters: Vec::new(),
        letters_turned_away: world.coverage().times(Counter::LettersTurnedAway),
        world,
    };
    load.open_hot_cells();
    load.strike();
    let end = load.world.now() + LOAD_LASTS;
    while load.world.now() < end {
        load.begin_some();
        let lull = load.random.span(&[100, 400, 400]);
        load.run_for(lull);
    }
    while load.tasks().any(|task| load.is_owed(task)) {
        load.run_for(RESEND_AFTER);
    }
    let calm_at = reach::mend(plan, world);
    world.run_for(calm_at.saturating_sub(world.now()));
    await_last_move(world, plan.balancing.round);
    await_drained(world);
    world.demand_a_whole_record();
}

impl Load<'_> {
    fn open_hot_cells(&mut self) {
        let map = self.world.placement();
        let owner = |number| map.owner(&format!("cell:{number}").parse().expect("well formed"));
        for controller in BTreeSet::from_iter((0..200).map(owner)) {
            let cell = self.new_cell(controller);
            let (call, gateway) = (self.send(&cell, probe::OPEN, &[]), self.any_node());
            self.begin(Sort::Plain, gateway, call, vec![controller], None);
            self.hot.insert(controller, cell);
        }
        while self.tasks().next().is_some() {
            self.run_for(RESEND_AFTER);
        }
    }

    /// Just after some node has taken a step of a commit, if one does.
    fn strike(&mut self) {
        (0..4).for_each(|_| self.begin_some());
        self.world.ambush = Some((self.random.pick(&SIGNS), self.random.random_range(0..6)));
        let sprung = self.run_for(ms(500)).unwrap_or_else(|| self.any_node());
        self.world.ambush = None;
        let reach = Reach::strike(sprung, self.plan, self.world, &mut self.random);
        self.fault = Some((reach, self.world.now()));
    }

    fn begin_some(&mut self) {
        let controllers = Vec::from_iter(self.hot.keys().copied());
        let [x, y, z] = [(); 3].map(|()| self.random.pick(&controllers));
        let [hot_x, hot_y] = [x, y].map(|it| self.hot[&it].clone());
        let gateway = self.any_node();
        match self.random.random_range(0..4) {
            0 => {
                let (cell, other) = (self.new_cell(x), self.new_cell(y));
                let call = self.send(&cell, probe::OPEN, &[format!("create {other}")]);
                self.begin(Sort::Plain, gateway, call, vec![x, y], None);
            }
            // A lane that takes one transaction at a time cannot keep up with bursts.
            1 if !self.has_tiny_lane()
                || !self.tasks().any(|it| it.sort == Sort::Contended && self.is_owed(it)) =>
            {
                let append = format!("append {hot_y}");
                let add = format!("force {hot_x} {hot_y} 1");
                for step in [&append, &append, &add] {
                    let steps = [format!("append {hot_x}"), step.clone()];
                    let (call, gateway) = (self.send(&hot_x, probe::RUN, &steps), self.any_node());
                    self.begin(Sort::Contended, gateway, call, vec![x, y], None);
                }
            }
            1 | 2 => {
                let call = Call::Get { object: hot_x, at: None };
                self.begin(Sort::Read, gateway, call, vec![x], None);
            }
            _ => {
                let (cell, sign) = (self.new_cell(x), self.new_cell(z));
                let steps = [format!("post {hot_y} now create {sign}")];
                let call = self.send(&cell, probe::OPEN, &steps);
                self.letters.push([x, y, z]);
                self.begin(Sort::Post, gateway, call, vec![x], Some((sign, [y, z])));
            }
        }
    }

    fn begin(
        &mut self,
        sort: Sort,
        gateway: NodeId,
        call: Call,
        needs: Vec<ControllerId>,
        letter: Option<(String, [ControllerId; 2])>,
    ) {
        let (began, failures) = (self.world.now(), Vec::new());
        self.put(Task { sort, gateway, call, needs, began, letter, failures, met_a_limit: false });
    }

    fn put(&mut self, task: Task) {
        let request = interface::request(&task.call, Priority::FIRST, TIMEOUT);
        if let Some(ticket) = self.world.request(task.gateway, request) {
            self.open.insert(ticket, task);
        }
    }

    /// Stops early if the ambush springs, and returns its node.
    fn run_for(&mut self, span: Duration) -> Option<NodeId> {
        let end = self.world.now() + span;
        while self.world.now() < end {
            let due = self.resting.keys().next().map_or(end, |&(due, _)| due.min(end));
            match self.world.run_until(due) {
                Some(Notice::Sprung { node, .. }) => return Some(node),
                Some(Notice::Answered(ticket, answer)) => self.handle_answer(ticket, Some(answer)),
                Some(Notice::Unanswered(ticket)) => self.handle_answer(ticket, None),
                None if due < end => {
                    let (_, task) = self.resting.pop_first().expect("one is due");
                    self.put(task);
                }
                None => {}
            }
        }
        self.note_leap();
        self.tasks().for_each(|task| self.demand_in_time(task));
        None
    }

    fn handle_answer(&mut self, ticket: Ticket, answer: Option<Answer>) {
        let Some(mut task) = self.open.remove(&ticket) else { return };
        if !self.is_owed(&task) {
            return;
        }
        self.demand_in_time(&task);
        let failure = match answer {
            Some(Answer::Failed(failure)) => Some(failure),
            Some(Answer::Found { found: Found::Object(None), .. }) => return self.rest(task),
            Some(_) => {
                if let Some((object, more)) = task.letter {
                    let (call, needs) = (Call::Get { object, at: None }, [&task.needs, &more[..]]);
                    self.begin(Sort::Arrival, task.gateway, call, needs.concat(), None);
                }
                return;
            }
            None => None,
        };
        if task.sort == Sort::Post && self.is_for_want_of_room(&failure) {
            return;
        }
        // What has room for only a few requests may be full. They must still get through in time.
        let is_full = match failure {
            Some(Failure::Overloaded(_)) => self.has_little_room(),
            Some(Failure::OverMemoryShare(_)) => {
                self.plan.limits.waiting_bytes < Limits::default().waiting_bytes
            }
            Some(Failure::Contended(_)) => task.sort == Sort::Contended && self.has_tiny_lane(),
            _ => false,
        };
        // As promised, a leap of time may overtake a send.
        self.note_leap();
        let is_overtaken = matches!(failure, Some(Failure::TooOld | Failure::Unknown))
            && self.leapt_at.is_some_and(|at| task.began < at + LEAP_MIN);
        task.failures.push(failure);
        task.met_a_limit |= is_full;
        let is_early = self.fault.as_ref().is_none_or(|(_, at)| task.began < *at + ADJUSTED);
        let may_resend = is_early || is_full || is_overtaken || self.gives_up_early();
        assert!(may_resend, "a request failed {}", self.tell_of(&task));
        self.rest(task);
    }

    fn rest(&mut self, task: Task) {
        self.numbers_used += 1;
        self.resting.insert((self.world.now() + RESEND_AFTER, self.numbers_used), task);
    }

    fn demand_in_time(&self, task: &Task) {
        let onset = self.fault.as_ref().map_or(Duration::ZERO, |(_, struck)| *struck + ONSET);
        // Those that cannot go keep their places until they time out.
        let mut within = TIMEOUT * if task.met_a_limit { 3 } else { 1 };
        if task.sort == Sort::Arrival {
            within += self.first_tries_in_vain();
        }
        let is_late = self.world.now() > task.began.max(onset) + within;
        assert!(!is_late || !self.is_owed(task), "a request stalled {}", self.tell_of(task));
    }

    /// A dispatcher with only a place or two may have given them all to letters that cannot go.
    fn first_tries_in_vain(&self) -> Duration {
        let Some((reach, _)) = &self.fault else { return Duration::ZERO };
        let stuck = self.letters.iter().filter(|needs| !reach.delivers(*needs)).count();
        let longest = self.plan.timing.delivery_timeout.max(Timing::default().delivery_timeout);
        longest * (stuck / self.plan.limits.deliveries) as u32
    }

    fn tell_of(&self, task: &Task) -> String {
        let Some((reach, struck)) = &self.fault else {
            return format!("with no fault: {task:?}");
        };
        format!("at {:?}, after {reach} at {struck:?}: {task:?}", self.world.now())
    }

    fn is_owed(&self, task: &Task) -> bool {
        let Some((reach, _)) = &self.fault else { return true };
        reach.serves(task.gateway, &task.needs)
    }

    fn note_leap(&mut self) {
        let ahead = self.world.cluster_time().since(Time(0)).saturating_sub(self.world.now());
        if ahead > self.time_ahead + LEAP_MIN {
            self.leapt_at = Some(self.world.now());
        }
        self.time_ahead = self.time_ahead.max(ahead);
    }

    /// Whether timeouts were drawn that leave no second try after one has met a silent node.
    fn gives_up_early(&self) -> bool {
        let in_vain = |it: Timing| it.withdraw_after.max(4 * it.ping_every).max(it.lane.patience);
        let (drawn, usual) = (self.plan.timing, Timing::default());
        let patience = drawn.give_up_after.min(usual.give_up_after);
        self.plan.has_drawn_timing && patience < 2 * in_vain(drawn).max(in_vain(usual))
    }

    fn has_little_room(&self) -> bool {
        let (Limits { transactions, reads, waiters, .. }, usual) =
            (self.plan.limits, Limits::default());
        transactions < usual.transactions || reads < usual.reads || waiters < usual.waiters
    }

    fn has_tiny_lane(&self) -> bool {
        let (lane, usual) = (self.plan.limits.lane, Limits::default().lane);
        lane.capacity < usual.capacity
            || lane.batch_transactions < usual.batch_transactions
            || lane.batch_bytes < usual.batch_bytes
    }

    /// Distant timers, and letters that cannot go, keep a tiny room full.
    fn is_for_want_of_room(&self, failure: &Option<Failure>) -> bool {
        self.plan.limits.letters < Limits::default().letters
            && matches!(failure, Some(Failure::Contended(_)))
            && self.world.coverage().times(Counter::LettersTurnedAway) > self.letters_turned_away
    }

    fn tasks(&self) -> impl Iterator<Item = &Task> {
        self.open.values().chain(self.resting.values())
    }

    fn any_node(&mut self) -> NodeId {
        self.random.pick(&self.world.others(&[]))
    }

    fn new_cell(&mut self, controller: ControllerId) -> String {
        loop {
            self.numbers_used += 1;
            let cell = format!("cell:lasting{}", self.numbers_used);
            if self.world.placement().owner(&cell.parse().expect("well formed")) == controller {
                return cell;
            }
        }
    }

    fn send(&mut self, object: &str, message: &str, steps: &[String]) -> Call {
        self.numbers_used += 1;
        let (tag, object, message) = (self.numbers_used, object.into(), message.into());
        let arguments = json!({ "tag": tag, "steps": steps });
        Call::Send { object, message, arguments, key: format!("lasting{tag}") }
    }
}

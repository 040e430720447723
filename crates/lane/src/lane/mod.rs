//! A lane's transactions, from their hand-over to their reply.

mod appointments;
mod flights;
mod large;
mod lines;
mod postponed;
mod queues;
mod roomless;
mod running;
mod scouting;
mod silence;
mod speculating;
mod spreading;
mod unreserved;
mod voting;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use compact_str::CompactString;
use foldhash::{HashMap, HashSet};
use hopwire_directory::CatalogVersion;
use hopwire_model::{
    Claim, ControllerId, Moment, ObjectId, Placement, RequestKey, Subject, Time, Version,
};
use hopwire_vm::Need;

use self::appointments::Appointment;
pub(crate) use self::flights::FLIGHTS_MAX;
use self::large::Large;
use self::lines::{Ahead, Lines};
use self::postponed::Postponed;
use self::queues::Queues;
use self::roomless::Roomless;
pub use self::running::Runner;
pub use self::scouting::Scout;
use self::scouting::Scouting;
use self::silence::Silence;
use self::speculating::Speculation;
use self::spreading::Spreading;
use self::unreserved::{Optimism, Unreserved};
pub use self::voting::Setback;
use self::voting::Votes;
use crate::cache::{Cache, FETCHED_AT_ONCE, Pin};
use crate::load::Load;
use crate::speed::Speed;
use crate::{
    GatewayId, Grants, HandOver, HandOverId, LaneId, Limits, News, Reply, Reservation, Reserve,
    Return, Timing,
};

/// Each message to the leaders sums up the needs of every busy object anew. So with this many
/// transactions in the lane, messages are this far apart.
const CROWD: usize = 2_048;
const QUIET_MAX: Duration = Duration::from_millis(4);

/// Names a transaction in its lane. Older ones have lower tickets.
pub type Ticket = u64;
/// Numbers the times that a lane's node asks the witnesses for a date.
pub type Round = u64;

#[derive(Debug)]
pub enum Output {
    Reply(HandOverId, Reply),
    /// For this controller's leader.
    Reserve(ControllerId, Reserve),
    /// Send this program on its way, and give what it reads to [`Lane::handle_copies`].
    Scout(Box<Scout>),
    News(GatewayId, News),
    Note(Note),
}

/// Something worth counting.
#[derive(Debug)]
pub enum Note {
    Speculated,
    /// In its turn, a transaction touched what its speculation had not.
    Misspeculated,
    AbandonedSpeculation,
    /// A transaction stayed in its queues while it waited for a scout.
    KeptPlace,
    /// A request came after the time of the open batch.
    Deferred,
}

pub struct Lane {
    id: LaneId,
    placement: Arc<Placement>,
    timing: Timing,
    usual_limits: Limits,
    /// A vote takes about as long however large its batch, so they grow while votes are quick.
    limits: Limits,
    speed: Speed,
    cache: Cache,
    queues: Queues,
    load: Load,
    large: Large,
    lines: Lines,
    /// Those that are not in a batch.
    waiting: BTreeMap<Ticket, Box<Member>>,
    /// Those of them that are worth a look.
    ready: VecDeque<Ticket>,
    /// Those that were ready, but for which the node had no time.
    postponed: Postponed,
    /// Who has each key, in a batch or out of one.
    keys: HashMap<Subject, Ticket>,
    /// Who is fetching each missing object.
    scouts: HashMap<Need, Ticket>,
    /// When each speculation was made, oldest first.
    speculations: VecDeque<(Moment, Ticket)>,
    votes: Votes,
    silence: Silence,
    roomless: Roomless,
    optimism: Optimism,
    spreading: Spreading,
    /// The latest that it has heard of. A transaction from before it would fell its batch.
    deployment: CatalogVersion,
    next_ticket: Ticket,
    /// Until then the leaders are told nothing more.
    quiet_until: Moment,
    outputs: VecDeque<Output>,
}

/// A transaction in the lane.
struct Member {
    request: HandOver,
    key: Subject,
    joined: Moment,
    /// Its batch must be dated above. For a guess, that leaves room for the date that will come.
    requested: Time,
    /// If it was handed over on a guess.
    round: Option<Round>,
    /// Its date has not borne the guess out, so it must never be sealed.
    is_wrong: bool,
    /// What it adds to the load.
    work: u64,
    /// What any of its runs touched. All of it stays reserved until one counts.
    pins: Vec<Pin>,
    unreserved: Unreserved,
    /// Its reads at a cut, which never change.
    past: BTreeMap<Need, Version>,
    appointment: Option<Appointment>,
    speculation: Option<Speculation>,
    /// Objects that changed under one of its runs. From then on it keeps its place on them.
    moving: HashSet<ObjectId>,
    /// What led its last run to the object that it lacked.
    relied_on: Vec<Claim>,
    /// It runs without waiting for grants, since it will only be a speculation.
    must_speculate: bool,
    /// It has run, or would have but for the open batch's time. So it is not waiting for want of room.
    has_run: bool,
    /// It was in the last batch, which fell.
    has_fallen: bool,
    /// It is in `ready`, or scouting, or behind a scout, or waits for the next batch or a controller.
    is_busy: bool,
    /// The silent controller that its last run would have enlisted.
    awaits: Option<ControllerId>,
    scouting: Option<Scouting>,
    /// How long its last scout was away.
    scout_took: Duration,
    /// It has waited for a scout before.
    has_lacked: bool,
    /// It has fetched something that did not exist.
    scouted_in_vain: bool,
    /// Those that lacked the same.
    behind: VecDeque<Ticket>,
}

impl Lane {
    /// `time` is the cluster's, or later.
    pub fn new(
        id: LaneId,
        placement: Arc<Placement>,
        timing: Timing,
        limits: Limits,
        time: Time,
    ) -> Self {
        Self {
            id,
            placement: placement.clone(),
            timing,
            usual_limits: limits,
            limits,
            speed: Speed::default(),
            cache: Cache::new(id, placement, timing, time.0),
            queues: Queues::default(),
            load: Load::new(limits.capacity),
            large: Large::default(),
            lines: Lines::default(),
            waiting: BTreeMap::new(),
            ready: VecDeque::new(),
            postponed: Postponed::default(),
            keys: HashMap::default(),
            scouts: HashMap::default(),
            speculations: VecDeque::new(),
            votes: Votes::default(),
            silence: Silence::default(),
            roomless: Roomless::default(),
            optimism: Optimism::default(),
            spreading: Spreading::default(),
            deployment: CatalogVersion::default(),
            next_ticket: time.0,
            quiet_until: Moment::default(),
            outputs: VecDeque::new(),
        }
    }

    /// The links have turned out longer or shorter.
    pub fn suit_links(&mut self, round_trip: Duration, patience: Duration, least_lead: Duration) {
        (self.votes.flights.round_trip, self.timing.patience) = (round_trip, patience);
        self.votes.least_lead = least_lead;
    }

    /// Whether a batch may be put to the vote behind those that are in it.
    pub fn allow_followers(&mut self, is_allowed: bool) {
        self.votes.flights.are_open = is_allowed;
    }

    /// For a hand-over that the node's [`Intake`](crate::Intake) has admitted.
    pub fn handle_hand_over(&mut self, request: HandOver, now: Moment) {
        self.take(request, None, now);
    }

    /// The same for one that has no date yet. That will come in this `round`, and be about `likely`.
    pub fn handle_guess(&mut self, request: HandOver, round: Round, likely: Time, now: Moment) {
        self.take(request, Some((round, likely)), now);
    }

    fn take(&mut self, mut request: HandOver, guess: Option<(Round, Time)>, now: Moment) {
        self.handle_deployment(request.deployment);
        if request.deployment < self.deployment {
            return self.reply(request.id, Reply::Returned(Return::Refused));
        }
        let call = &request.invocation.call;
        let key = Subject::Receipt(call.receipt_key());
        if self.keys.contains_key(&key) {
            return self.reply(request.id, Reply::Returned(Return::Blocked(call.object.clone())));
        }
        if let Some(object) = self.misdirection(&request, now) {
            return self.reply(request.id, Reply::Returned(Return::Blocked(object)));
        }
        let ticket = self.next_ticket;
        if !self.load.admits(&request) || !self.large.admit(ticket, &request, self.keys.len()) {
            return self.reply(request.id, Reply::Returned(Return::Shed(request.cause)));
        }
        let work = self.load.work(&request);
        let unreserved = self.leave_unreserved(&mut request, now);
        self.cache.anticipate(request.needs.iter().map(|(subject, _)| subject));
        let mut copies = std::mem::take(&mut request.copies);
        copies.retain(|(need, _)| need.recent_cut(request.invocation.time).is_none());
        self.next_ticket += 1;
        self.keys.insert(key.clone(), ticket);
        self.load.add(&request, work);
        let must_speculate = self.optimism.expects_finds(now)
            && copies.iter().any(|(need, _)| self.queues.has_queue(&need.object));
        let needs = std::mem::take(&mut request.needs);
        let (pins, past, speculation, scouting, behind) = Default::default();
        let (round, likely) = guess.unzip();
        let member = Member {
            requested: request.invocation.time.max(likely.unwrap_or_default()),
            round,
            is_wrong: false,
            request,
            key,
            joined: now,
            work,
            pins,
            unreserved,
            past,
            appointment: None,
            scout_took: Duration::ZERO,
            speculation,
            moving: HashSet::default(),
            relied_on: Vec::new(),
            must_speculate,
            has_run: false,
            has_fallen: false,
            is_busy: false,
            awaits: None,
            scouted_in_vain: false,
            scouting,
            has_lacked: false,
            behind,
        };
        self.waiting.insert(ticket, Box::new(member));
        self.need(ticket, needs, now);
        self.take_copies(ticket, copies, now);
        // That is done before each run. But one that must wait for grants had better wait only once.
        if self.waiting[&ticket].lacking(&self.cache).is_some() {
            self.reserve_the_doubtful(ticket, now);
        }
        self.consider(ticket);
    }

    pub fn handle_grants(
        &mut self,
        from: ControllerId,
        Grants { heard, grants, settled, .. }: Grants,
        now: Moment,
    ) {
        self.hear_from(from);
        let (mut grants, mut granted) = (grants.into_iter(), Vec::new());
        while grants.len() > 0 {
            self.cache.anticipate(grants.as_slice().iter().map(|grant| &grant.subject));
            for grant in grants.by_ref().take(FETCHED_AT_ONCE) {
                granted.extend(self.cache.take_grant(from, grant, heard, now));
            }
        }
        granted.into_iter().for_each(|ticket| self.consider(ticket));
        for key in settled {
            if let Some(&ticket) = self.keys.get(&Subject::Receipt(key))
                && let Some(member) = self.waiting.get(&ticket)
            {
                let object = member.request.invocation.call.object.clone();
                self.send_back(ticket, Return::Blocked(object));
            }
        }
    }

    /// Does what the passing of time demands, and tells the leaders what has changed.
    pub fn advance(&mut self, now: Moment) {
        self.abandon_stalled_speculations(now);
        self.send_back_overdue(now);
        self.release_the_unwanted(now);
        self.ask_the_silent(now);
        self.lines.forget(now);
        self.spread_and_tell(now);
        let unvoted =
            self.waiting.keys().next().copied().into_iter().chain(self.votes.first_open());
        let news = self.cache.take_news(unvoted.min().unwrap_or(self.next_ticket), now);
        let crowd = self.keys.len().min(CROWD) as u32;
        self.quiet_until = now + QUIET_MAX * (crowd / (CROWD as u32 / 8)) / 8;
        self.outputs.extend(news.into_iter().map(|(to, reserve)| Output::Reserve(to, reserve)));
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// When [`Self::advance`] is next wanted. While a transaction waits, its objects are renewed, so
    /// that is never far off.
    pub fn next_wakeup(&self) -> Moment {
        let news = self.cache.next_news().max(self.quiet_until);
        news.min(self.votes.next_wakeup()).min(self.spreading.next_wakeup())
    }

    /// Whether it has nothing at all, and so may be dropped.
    pub fn is_empty(&self) -> bool {
        self.cache.len() + self.keys.len() + self.outputs.len() == 0 && !self.spreading.is_spread()
    }

    /// The entries in each of its tables, by name.
    pub fn footprint(&self) -> [(&'static str, usize); 5] {
        [
            ("lane transactions", self.keys.len()),
            ("lane objects", self.cache.len()),
            ("lane queues", self.queues.len()),
            ("lane scouts", self.scouts.len()),
            ("lane letters", self.lines.len()),
        ]
    }

    /// Each transaction by the object that sent it here, its key, and whether it is being voted on.
    pub fn transactions(&self) -> impl Iterator<Item = (&ObjectId, &RequestKey, bool)> {
        let waiting = self.waiting.values().map(|member| (&**member, false));
        let all = self.votes.members().chain(waiting);
        all.map(|(Member { request, .. }, is_voting)| {
            (&request.cause, &request.invocation.call.key, is_voting)
        })
    }

    /// Takes the node's latest map. Grants end with their leader's range.
    pub fn follow(&mut self, placement: &Arc<Placement>) {
        if !Arc::ptr_eq(&self.placement, placement) {
            self.placement = placement.clone();
            self.cache.follow(placement.clone());
        }
    }

    fn member(&mut self, ticket: Ticket) -> &mut Member {
        self.waiting.get_mut(&ticket).expect("it is waiting")
    }

    /// Reserves what a run touched.
    fn need(
        &mut self,
        ticket: Ticket,
        needs: impl IntoIterator<Item = (Subject, Reservation)>,
        now: Moment,
    ) {
        let Member { request, pins, .. } =
            &mut **self.waiting.get_mut(&ticket).expect("it is waiting");
        let (home, needs) =
            (self.placement.owner(&request.invocation.call.object), needs.into_iter());
        let earlier = pins.len();
        pins.reserve(needs.size_hint().0.saturating_sub(earlier));
        pins.iter_mut().for_each(|pin| pin.is_awaited = false);
        // Most runs touch what the last did, in the same order, and then this is never made.
        let mut places: Option<HashMap<Subject, usize>> = None;
        for (turn, (subject, need)) in needs.enumerate() {
            let place = match pins.get(turn) {
                Some(pin) if pin.subject == subject => Some(turn),
                _ => {
                    let subjects = pins[..earlier].iter().map(|pin| pin.subject.clone());
                    places.get_or_insert_with(|| subjects.zip(0..).collect()).get(&subject).copied()
                }
            };
            match place {
                Some(place) => self.cache.pin_again(ticket, &mut pins[place], need, now),
                None => pins.push(self.cache.pin(ticket, (subject, need), home, now)),
            }
        }
    }

    /// Reserves one more for a transaction's next run.
    fn pin(&mut self, ticket: Ticket, need: (Subject, Reservation), now: Moment) {
        let member = self.waiting.get_mut(&ticket).expect("it is waiting");
        let home = self.placement.owner(&member.request.invocation.call.object);
        member.pins.push(self.cache.pin(ticket, need, home, now));
    }

    /// Makes it ready, if it has all that it waits for.
    fn consider(&mut self, ticket: Ticket) {
        if self.waiting.get(&ticket).is_some_and(|member| !member.is_busy) && self.may_run(ticket) {
            self.member(ticket).is_busy = true;
            self.ready.push_back(ticket);
        }
    }

    /// If not, it will be considered again when that may have changed.
    fn may_run(&mut self, ticket: Ticket) -> bool {
        let member = &self.waiting[&ticket];
        let has_speculated = member.speculation.is_some() && !member.must_speculate;
        match self.ahead_of(ticket) {
            Ahead::Awaited => return false,
            Ahead::Speculating if has_speculated => return false,
            Ahead::Speculating | Ahead::Passed => {}
        }
        if member.must_speculate {
            return true;
        }
        let mut queued = member.speculation.iter().flat_map(|speculation| &speculation.queued);
        if queued.any(|object| self.queues.first(object) != Some(ticket)) {
            return false;
        }
        let lacking = member.lacking(&self.cache);
        lacking.map(|pin| self.cache.await_grant(ticket, pin)).is_none()
    }

    fn send_back_overdue(&mut self, now: Moment) {
        let patience = self.timing.patience;
        let old = self.waiting.iter().take_while(|(_, member)| now >= member.joined + patience);
        let overdue =
            old.filter(|(_, member)| !member.has_run || now >= member.joined + 2 * patience);
        let reason =
            |ticket, member: &Member| match member.lacking(&self.cache).map(|pin| &pin.subject) {
                _ if let Some(controller) = member.awaits => Return::Unreachable(controller),
                _ if self.ahead_of(ticket) == Ahead::Awaited => {
                    Return::Blocked(member.request.cause.clone())
                }
                Some(Subject::Object(object)) if !member.must_speculate => {
                    Return::Blocked(object.clone())
                }
                None | Some(Subject::Object(_)) if !member.has_run => {
                    Return::Shed(member.request.cause.clone())
                }
                _ => Return::Blocked(member.request.cause.clone()),
            };
        let overdue: Vec<_> =
            overdue.map(|(&ticket, member)| (ticket, reason(ticket, member))).collect();
        overdue.into_iter().for_each(|(ticket, reason)| self.send_back(ticket, reason));
    }

    fn send_back(&mut self, ticket: Ticket, reason: Return) {
        let follower = self.speculating_follower(ticket);
        let member = self.stop_waiting(ticket);
        self.dismiss(ticket, &member, Reply::Returned(reason));
        self.speculate_again(Vec::from_iter(follower));
    }

    fn stop_waiting(&mut self, ticket: Ticket) -> Box<Member> {
        self.leave_queues(ticket);
        self.stop_scouting(ticket);
        let member = self.waiting.remove(&ticket).expect("it is waiting");
        self.load.remove(&member.request, member.work);
        member
    }

    /// The last of a transaction, which is neither waiting nor in a batch any more.
    fn dismiss(&mut self, ticket: Ticket, member: &Member, reply: Reply) {
        member.pins.iter().for_each(|pin| self.cache.unpin(ticket, pin));
        self.keys.remove(&member.key);
        self.large.remove(ticket);
        self.lines.remove(ticket);
        self.reply(member.request.id, reply);
    }

    fn note(&mut self, note: Note) {
        self.outputs.push_back(Output::Note(note));
    }

    fn reply(&mut self, to: HandOverId, reply: Reply) {
        self.outputs.push_back(Output::Reply(to, reply));
    }
}

impl Member {
    fn anticipate(&self, cache: &Cache) {
        cache.anticipate_pins(&self.pins);
        self.unreserved.anticipate();
    }

    /// Whose letters it may send, if it has touched any but the one that it delivers.
    fn poster(&self) -> Option<&CompactString> {
        let HandOver { invocation, payer, .. } = &self.request;
        self.objects()
            .any(|id| id.is_letter() && *id != invocation.call.object)
            .then_some(&payer.name)
    }

    fn objects(&self) -> impl Iterator<Item = &ObjectId> {
        let pinned = self.pins.iter().filter_map(|pin| pin.subject.object());
        pinned.chain(self.unreserved.needs().map(|(object, _)| object))
    }

    fn may_append_to(&self, object: &ObjectId) -> bool {
        let mut appends = self.pins.iter().filter(|pin| pin.is_awaited && pin.need.may_append());
        appends.any(|pin| pin.subject.object() == Some(object))
            || self.unreserved.needs().any(|(it, need)| it == object && need.may_append())
    }

    fn lacking(&self, cache: &Cache) -> Option<&Pin> {
        self.pins.iter().find(|pin| pin.is_awaited && !cache.covers(pin))
    }
}

//! Handing a transaction that has met a conflict to its program's lane.

use std::collections::BTreeMap;

use hopwire_directory::since;
use hopwire_lane::{Ask, HandOver, HandOverId, InLine, LaneId, ProgramId, Reservation, Reserve};
use hopwire_model::{ControllerId, Digest, Moment, NodeId, ObjectId, Subject};
use hopwire_protocol::{Address, Counter, Failure, LeaderRequest, Message, ToLane};
use hopwire_task::{Outputs, View};

use crate::commit::Plan;
use crate::lane_news::LaneNews;
use crate::lost_votes::LostVotes;
use crate::throttle::Throttle;
use crate::transaction::Turn;

const RESERVED_AHEAD_MAX: usize = 500;

/// How a transaction comes to its lane.
#[derive(Clone, Copy)]
pub enum Arrives {
    Dated,
    /// With its token, if it has one.
    OnAGuess(Option<Digest>),
    InLine(InLine),
}

/// What a gateway has heard of lanes. A wrong hint costs only time.
#[derive(Default)]
pub struct LaneHints {
    avoided_until: BTreeMap<ControllerId, Moment>,
    pub throttle: Throttle,
    pub lost_votes: LostVotes,
    pub news: LaneNews,
}

impl LaneHints {
    /// There is no such lane. Its node names `leader`, if it knows one. Returns whether its host seems
    /// to have no leader.
    pub fn note_no_lane(
        &mut self,
        LaneId { host, node, .. }: LaneId,
        leader: Option<NodeId>,
        view: &View,
    ) -> bool {
        let leader = leader.filter(|&leader| view.placement().replicas(host).hosts(leader));
        leader.inspect(|&leader| view.peers.learn_leader(host, leader));
        let is_unable = leader.is_none_or(|leader| leader == node || view.peers.is_suspect(leader));
        if is_unable {
            self.avoided_until.insert(host, view.now + view.timing.avoid_lane_for);
        }
        // A leader without a lane is only waiting for a program, or for the time.
        is_unable && leader != Some(node)
    }

    fn is_avoided(&self, host: ControllerId, view: &View) -> bool {
        self.avoided_until.get(&host).is_some_and(|&until| view.now < until)
            || view.suspects_of(host) > 1
    }

    /// The side lane beside the leader of `host`, unless that seems lost.
    fn find_side(&self, program: ProgramId, host: ControllerId, view: &View) -> Option<LaneId> {
        let is_usable = view.placement().has_controller(host) && !self.is_avoided(host, view);
        let node = is_usable.then(|| view.leader_or_alive(host))??;
        Some(LaneId { program: program.beside(host), host, node })
    }

    /// If a host's leader seems dead, another of its replicas is tried, which can name the next.
    fn find(
        &self,
        program: ProgramId,
        passed_over: &[ControllerId],
        view: &View,
    ) -> Option<LaneId> {
        let hosts = || program.hosts(view.placement());
        let lane = |host| Some(LaneId { program, host, node: view.leader_or_alive(host)? });
        let preferred = || hosts().filter(|&host| !self.is_avoided(host, view));
        let untried = preferred().filter(|host| !passed_over.contains(host));
        untried.chain(preferred()).chain(hosts()).find_map(lane)
    }
}

/// Whether a run whose time is a guess may go to a lane as it is. One that needs only the lane's own
/// controller waits for its date, since its batch may then do without a seal.
pub fn may_be_a_guess(
    Plan { invocation, finished, .. }: &Plan,
    hints: &LaneHints,
    view: &View,
) -> bool {
    let (catalog, placement) = (view.catalog(), view.placement());
    let program = catalog.program(invocation.program).map(|it| ProgramId::named(&it.schema.name));
    let side = program
        .and_then(|it| hints.news.side(it, (&invocation.call, &finished.claims)))
        .map(|(host, _)| host);
    let Some(host) = side.or_else(|| Some(hints.find(program?, &[], view)?.host)) else {
        return false;
    };
    // The next run may give what it creates another name.
    let mut lasting = finished.claims.iter().filter(|claim| !claim.creates());
    catalog.may_use(since::GUESSES) && lasting.any(|claim| placement.owner(&claim.object) != host)
}

/// Returns the hand-over, the lane that it was sent to, and its program.
pub fn hand_over(
    plan: Plan,
    cause: ObjectId,
    (attempts, arrives): (u16, Arrives),
    passed_over: &[ControllerId],
    Turn { memory, view, out }: &mut Turn,
) -> Result<(HandOverId, LaneId, ProgramId), Failure> {
    plan.learn_leaders(view);
    let Plan { invocation, finished, journey } = plan;
    // A letter is tried for as long as the fault lasts, and would keep the rest of its objects reserved.
    let mut owners = finished.claims.iter().map(|claim| view.placement().owner(&claim.object));
    if journey.poster.is_some()
        && let Some(lost) = owners.find(|&owner| view.peers.is_suspect(view.leader(owner)))
    {
        return Err(Failure::Unreachable(lost));
    }
    let (sent, time) = view.passed_time().zip(view.attempt_time()).ok_or(Failure::NoClock)?;
    let deployed = view.catalog().program(invocation.program).ok_or(Failure::OutOfDate)?;
    let program = ProgramId::named(&deployed.schema.name);
    let hints = &mut memory.lanes;
    let side = hints.news.side(program, (&invocation.call, &finished.claims)).and_then(
        |(host, object)| {
            let lane = hints.find_side(program, host, view);
            match lane {
                Some(_) => hints.news.note_hand_over(program, object),
                None => hints.news.note_stuck(program),
            }
            lane
        },
    );
    let lane = side
        .or_else(|| hints.find(program, passed_over, view))
        .ok_or_else(|| Failure::Contended(cause.clone()))?;
    let key = (Subject::Receipt(invocation.call.receipt_key()), Reservation::Exclusive);
    let needs: Vec<_> = Reservation::all_for(&finished, invocation.time).chain([key]).collect();
    // What is reserved for a transaction that is then shed would only get in others' way. And so much
    // as a large one needs is reserved only once the lane has found that its payer has room.
    let is_busy = hints.throttle.is_active() || hints.news.is_crowded(lane.program);
    if !is_busy && needs.len() <= RESERVED_AHEAD_MAX {
        reserve(lane, &needs, &invocation.call.object, memory.address(view), view, out);
    }
    let id = HandOverId {
        deadline: time.max(invocation.time) + view.stretched(view.timing.lane_timeout),
        gateway: view.me,
        gateway_index: memory.index,
        transaction: journey.transaction.serial,
        launch: journey.launch,
    };
    let hand_over = HandOver {
        id,
        sent,
        wanted_until: journey.deadline,
        program: lane.program,
        payer: journey.poster.as_deref().unwrap_or(&invocation.call.caller).clone(),
        invocation,
        cause,
        needs,
        copies: finished.reads,
        fuel: journey.fuel,
        dates: journey.sent,
        send: journey.send(),
        deployment: journey.deployment,
        holds_up_others: journey.holds_up_others,
        attempts,
        hops: journey.hops(),
    };
    out.count(Counter::HandedOver);
    let message = match arrives {
        Arrives::Dated => ToLane::HandOver(hand_over.into()),
        Arrives::OnAGuess(token) => ToLane::Guess(hand_over.into(), token),
        Arrives::InLine(in_line) => ToLane::Letter(hand_over.into(), in_line),
    };
    out.send(lane.node, Message::Lane(lane.host, message));
    Ok((id, lane, program))
}

/// The grants go to the lane, and reach it half a round trip sooner than if it had asked.
fn reserve(
    lane: LaneId,
    needs: &[(Subject, Reservation)],
    addressed: &ObjectId,
    me: Address,
    view: &View,
    out: &mut Outputs,
) {
    let mut asks = BTreeMap::<_, Vec<_>>::new();
    for (subject, need) in needs {
        let ask = Ask { subject: subject.clone(), wanted: Some(need.clone()), is_renewal: false };
        asks.entry(view.placement().owner(subject.object().unwrap_or(addressed)))
            .or_default()
            .push(ask);
    }
    for (owner, asks) in asks {
        let reserve = Reserve { lane, number: None, asks, hot: Vec::new() };
        out.tell_leader(owner, me, LeaderRequest::Reserve(reserve), view);
    }
}

//! Handing a transaction that has met a conflict to its program's lane.

use std::collections::BTreeMap;

use hopwire_lane::{Ask, HandOver, HandOverId, LaneId, ProgramId, Reservation, Reserve};
use hopwire_model::{ControllerId, Digest, Moment, NodeId, ObjectId, Subject};
use hopwire_protocol::{Address, Counter, Failure, LeaderRequest, Message, ToLane};
use hopwire_task::{Outputs, View};

use crate::commit::Plan;
use crate::lost_votes::LostVotes;
use crate::throttle::Throttle;
use crate::transaction::Turn;

const RESERVED_AHEAD_MAX: usize = 500;
const GUESSES_PROTOCOL: u32 = 27;

/// What a gateway has heard of lanes. A wrong hint costs only time.
#[derive(Default)]
pub struct LaneHints {
    avoided_until: BTreeMap<ControllerId, Moment>,
    pub throttle: Throttle,
    pub lost_votes: LostVotes,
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

    /// If a host's leader seems dead, another of its replicas is tried, which can name the next.
    fn find(
        &self,
        program: ProgramId,
        passed_over: &[ControllerId],
        view: &View,
    ) -> Option<LaneId> {
        let is_avoided = |host: &ControllerId| {
            self.avoided_until.get(host).is_some_and(|&until| view.now < until)
                || view.suspects_of(*host) > 1
        };
        let hosts = || program.hosts(view.placement());
        let lane = |host| Some(LaneId { program, host, node: view.leader_or_alive(host)? });
        let preferred = || hosts().filter(|host| !is_avoided(host));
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
    let Some(LaneId { host, .. }) = program.and_then(|it| hints.find(it, &[], view)) else {
        return false;
    };
    // The next run may give what it creates another name.
    let mut lasting = finished.claims.iter().filter(|claim| !claim.creates());
    catalog.may_use(GUESSES_PROTOCOL) && lasting.any(|claim| placement.owner(&claim.object) != host)
}

/// Returns the hand-over, and the lane that it was sent to. A `guess` comes with its token, if any.
pub fn hand_over(
    plan: Plan,
    cause: ObjectId,
    (attempts, guess): (u16, Option<Option<Digest>>),
    passed_over: &[ControllerId],
    Turn { memory, view, out }: &mut Turn,
) -> Result<(HandOverId, LaneId), Failure> {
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
    let lane = memory
        .lanes
        .find(program, passed_over, view)
        .ok_or_else(|| Failure::Contended(cause.clone()))?;
    let key = (Subject::Receipt(invocation.call.receipt_key()), Reservation::Exclusive);
    let needs: Vec<_> = Reservation::all_for(&finished, invocation.time).chain([key]).collect();
    // What is reserved for a transaction that is then shed would only get in others' way. And so much
    // as a large one needs is reserved only once the lane has found that its payer has room.
    if !memory.lanes.throttle.is_active() && needs.len() <= RESERVED_AHEAD_MAX {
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
        program,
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
    let message = match guess {
        Some(token) => ToLane::Guess(hand_over.into(), token),
        None => ToLane::HandOver(hand_over.into()),
    };
    out.send(lane.node, Message::Lane(lane.host, message));
    Ok((id, lane))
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

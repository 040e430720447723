//! What a finished program asks for, and each participant's share of it.

use hopwire_directory::CatalogVersion;
use hopwire_model::{AttemptId, Claim, ControllerId, NodeId, Record, Time, Version};
use hopwire_vm::{Finished, Invocation, Need};

use super::Share;
use crate::context::Context;
use crate::message::{Age, Asker, Journey, Loan, Participants, Prepare, Referral, Stop};

pub struct Plan {
    pub gateway: NodeId,
    pub age: Age,
    pub deployment: CatalogVersion,
    pub record: Record,
    pub ignored_arguments: bool,
    pub claims: Vec<Claim>,
    pub reads: Vec<(Need, Version)>,
    /// The millisecond in which it must commit, if any.
    pub now_ms: Option<u64>,
    pub stops: Vec<Stop>,
    /// Where the transaction ran before. A run that queues at a leader leaves the gateway's
    /// region, and would otherwise have nobody there to report the votes.
    pub earlier_route: Vec<NodeId>,
    pub insist: bool,
    pub decider: Option<ControllerId>,
    pub loan: Option<Loan>,
}

impl Plan {
    /// For a first attempt with no decider.
    pub fn new(
        gateway: NodeId,
        attempt: AttemptId,
        invocation: Invocation,
        Finished { verdict, claims, reads, called_now, ignored_arguments }: Finished,
        journey: Journey,
    ) -> Self {
        let record = Record {
            call: invocation.call,
            program: invocation.program,
            time: invocation.time,
            verdict,
            appended: Claim::appended(&claims),
            amended: Vec::new(),
            attempt,
            attempts: 1,
            hops: journey.hops(),
        };
        let Journey { age, deployment, stops, .. } = journey;
        let (earlier_route, insist, decider, loan) = Default::default();
        let now_ms = called_now.then(|| invocation.now.millisecond());
        Self {
            gateway,
            age,
            deployment,
            record,
            ignored_arguments,
            claims,
            reads,
            now_ms,
            stops,
            earlier_route,
            insist,
            decider,
            loan,
        }
    }

    /// Above the request's time, and so above any cut it read at, and above all that was
    /// acknowledged before it came. If it `is_dated` by `now()`, as early as that allows.
    pub fn name_attempt(
        invocation: &Invocation,
        is_dated: bool,
        cx: &mut Context,
    ) -> Option<AttemptId> {
        let time = match is_dated {
            true => Time::from_millisecond(invocation.now.millisecond()),
            false => cx.attempt_time()?,
        };
        Some(AttemptId { time: time.max(invocation.time.next()), serial: cx.serial() })
    }

    pub(super) fn learn_leaders(&self, cx: &mut Context) {
        self.stops.iter().for_each(|stop| cx.links.learn_leader(stop.leader));
    }

    /// Every controller it read from, even if it read only at a past identifier.
    pub(super) fn participants(&self) -> Participants {
        let mut participants = Participants::new();
        for stop in &self.stops {
            participants.extend(stop.node.controller().filter(|c| !participants.contains(c)));
        }
        participants
    }

    pub(super) fn divide(self, cx: &Context) -> (Record, Vec<Share>) {
        let owners: Participants =
            self.claims.iter().map(|c| cx.topology.owner(&c.object)).collect();
        // The program stopped at all of these, unless what came home is malformed.
        let mut participants = self.participants();
        for owner in owners.iter().chain(&self.decider) {
            participants.extend(Some(*owner).filter(|owner| !participants.contains(owner)));
        }
        let share = |&controller| self.share(controller, &participants, cx);
        let mut shares: Vec<Share> = participants.iter().map(share).collect();
        let place = |controller| participants.iter().position(|&other| other == controller);
        let place = |controller| place(controller).expect("every owner takes part");
        let Self { record, claims, reads, decider, .. } = self;
        if let Some(decider) = decider {
            let voted = claims.iter().filter(|claim| cx.topology.owner(&claim.object) != decider);
            let (record, voted) = (record.clone(), voted.cloned().collect());
            let referral = Referral { record, reads, voted, highest_proposal: Time::default() };
            shares[place(decider)].prepare.referral = Some(Box::new(referral));
        }
        for (claim, owner) in claims.into_iter().zip(owners) {
            shares[place(owner)].prepare.claims.push(claim);
        }
        (record, shares)
    }

    /// As yet without its claims.
    pub(super) fn share(
        &self,
        controller: ControllerId,
        participants: &Participants,
        cx: &Context,
    ) -> Share {
        let (record, reporter) = (&self.record, self.reporter(controller, cx));
        let is_busy = |&node: &NodeId| {
            self.stops.iter().any(|s| s.node == node && s.load >= cx.thrift.relay_load)
        };
        let is_home = controller == cx.topology.owner(&record.call.object);
        let is_party =
            |loan: &Loan| [loan.borrower, cx.topology.owner(&loan.object)].contains(&controller);
        let prepare = Prepare {
            attempt: record.attempt,
            age: self.age,
            coordinator: Asker { node: self.gateway, reporter },
            participants: participants.clone(),
            request: record.call.key.clone(),
            claims: Vec::new(),
            receipt: is_home.then(|| (record.call.receipt_key(), Box::new(self.record_to_keep()))),
            deployment: self.deployment,
            insist: self.insist,
            referral: None,
            now_ms: self.now_ms,
            has_decider: self.decider.is_some(),
            is_bookmark: false,
            loan: self.loan.clone().filter(is_party).map(Box::new),
        };
        Share {
            controller,
            prepare,
            proposal: None,
            resend_at: cx.now + cx.timing.resend_after,
            relay: reporter.filter(is_busy),
        }
    }

    /// A caller must not be able to store what it likes by sending to objects that it may not use.
    /// But a decider runs the program again, and may then find that it can begin.
    fn record_to_keep(&self) -> Record {
        let mut record = self.record.clone();
        if self.ignored_arguments && self.decider.is_none() {
            record.call.abridge();
        }
        record
    }

    /// A replica in the gateway's region that has just run the program, and so is alive and in
    /// touch with its leader. Should it fail to report, the prepare is sent again and the leader
    /// answers.
    fn reporter(&self, controller: ControllerId, cx: &Context) -> Option<NodeId> {
        let is_near = |node| cx.topology.region(node) == cx.topology.region(self.gateway);
        let earlier = self.earlier_route.iter().copied().filter(|&node| !cx.links.is_suspect(node));
        let mut nodes = self.stops.iter().map(|stop| stop.node).chain(earlier);
        nodes.find(|&node| node.controller() == Some(controller) && is_near(node))
    }
}

//! What a finished program asks for.

use std::collections::BTreeSet;

use hopwire_lane::Reservation;
use hopwire_model::{
    AttemptId, Claim, ControllerId, NodeId, ObjectId, Record, Subject, Time, Verdict,
};
use hopwire_vm::{Finished, Invocation};

use crate::context::Context;
use crate::coordinator::{Attempt, Coordinator, Route};
use crate::message::{Journey, Origin};

pub struct Plan {
    pub invocation: Invocation,
    pub finished: Finished,
    pub journey: Journey,
}

impl Plan {
    /// Whether it changes nothing, and so could as well be run at a cut. A refusal is no query: on
    /// fresher values it would probably write.
    pub fn is_query(&self) -> bool {
        matches!(self.finished.verdict, Verdict::Returned(_))
            && !self.finished.claims.iter().any(Claim::appends)
    }

    /// The objects that committing it appends to. A refusal's claims are only held.
    pub fn appended(&self) -> Vec<ObjectId> {
        if self.finished.is_refusal() { Vec::new() } else { Claim::appended(&self.finished.claims) }
    }

    fn origin(&self) -> Origin {
        let holds_more =
            !self.journey.discreet_on.is_empty() || self.finished.claims.iter().any(Claim::appends);
        if self.finished.is_refusal() && holds_more { Origin::Refusal } else { Origin::Gateway }
    }

    fn is_discreet(&self, claim: &Claim) -> bool {
        self.journey.discreet_on.contains(&claim.object)
    }

    /// What to reserve as it is handed over. Another's room is left to the lane, which asks for it last.
    pub fn needs(&self) -> Vec<(Subject, Reservation)> {
        let need = |claim: &Claim| {
            let need =
                if self.is_discreet(claim) { Reservation::READ } else { Reservation::of(claim) };
            (Subject::Object(claim.object.clone()), need)
        };
        let key = (Subject::Receipt(self.invocation.call.receipt_key()), Reservation::Exclusive);
        self.finished.claims.iter().map(need).chain([key]).collect()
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

    pub fn record(&self, attempt: AttemptId, attempts: u16) -> Record {
        Record {
            call: self.finished.call_to_keep(&self.invocation),
            program: self.invocation.program,
            time: self.invocation.time,
            verdict: self.finished.verdict.clone(),
            appended: self.appended(),
            attempt,
            attempts,
            hops: self.journey.hops(),
        }
    }

    /// Every controller that it read from, even if it read only at a past identifier.
    pub fn sources(&self) -> impl Iterator<Item = ControllerId> {
        self.journey.sources().filter_map(|stop| stop.node.controller())
    }

    pub fn learn_leaders(&self, cx: &mut Context) {
        self.journey.sources().for_each(|stop| cx.links.learn_leader(stop.leader));
    }

    /// Gives up its claims to the participants' shares.
    pub(super) fn divide(
        &mut self,
        record: &Record,
        gateway: NodeId,
        cx: &mut Context,
    ) -> Coordinator {
        let now_ms = self.finished.called_now.then(|| self.invocation.now.millisecond());
        let origin = self.origin();
        let may_add = |claim: &Claim| claim.appends() || origin == Origin::Refusal;
        let adds = self.finished.claims.iter().filter(|it| self.is_discreet(it) && may_add(it));
        let discreet_at = BTreeSet::from_iter(adds.map(|claim| cx.topology.owner(&claim.object)));
        let mut attempt = Attempt::new(record.attempt, origin, now_ms, cx.topology);
        attempt.push(
            record,
            std::mem::take(&mut self.finished.claims),
            self.sources(),
            self.journey.sent,
            self.journey.deployment,
            self.journey.payer(&record.call),
        );
        let mut coordinator = self.coordinate(attempt, gateway, cx);
        // A member can see another's hold, and can have its own attempt refused where its key and its
        // objects are. So it must not get a hold on another's room before it is past those.
        let home = cx.topology.owner(&record.call.object);
        coordinator
            .hold_back(|it| discreet_at.contains(&it) && (it != home || discreet_at.len() == 1));
        coordinator
    }

    /// A vote is reported by a replica in the gateway's region that has just run the program, and so
    /// is alive and in touch with its leader. Should it fail to, the prepare is sent again and the
    /// leader answers.
    pub(super) fn coordinate(
        &self,
        attempt: Attempt,
        gateway: NodeId,
        cx: &mut Context,
    ) -> Coordinator {
        self.learn_leaders(cx);
        let is_near = |node| cx.topology.region(node) == cx.topology.region(gateway);
        let route = |controller| {
            let mut stops = self.journey.sources();
            let stop =
                stops.find(|stop| stop.node.controller() == Some(controller) && is_near(stop.node));
            let relay = stop.filter(|stop| stop.load >= cx.thrift.relay_load);
            Route { reporter: stop.map(|stop| stop.node), relay: relay.map(|stop| stop.node) }
        };
        attempt.coordinate(gateway, route, cx)
    }
}

//! What a finished program asks for.

use hopwire_model::{AttemptId, Charge, Claim, ControllerId, Record, Time, Verdict};
use hopwire_protocol::{Address, Journey, Origin};
use hopwire_task::View;
use hopwire_vm::{Finished, Invocation};

use crate::coordinator::{Attempt, Coordinator, Submission, with_owners};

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

    /// Above the request's time, and so above any cut it read at, and, unless that time is too low a
    /// guess, above all that was acknowledged before it came. If it `is_dated` by `now()`, as early as that
    /// allows. It is also above the versions that it read under leases, since their owners propose nothing.
    pub fn name_attempt(
        (invocation, journey): (&Invocation, &Journey),
        is_dated: bool,
        view: &View,
    ) -> Option<AttemptId> {
        let time = match is_dated {
            true => Time::from_millisecond(invocation.now.millisecond()),
            false => view.attempt_time()?,
        };
        let (leased_since, _) = journey.leasing.span.unwrap_or_default();
        Some(AttemptId {
            time: time.max(invocation.time.max(leased_since).next()),
            serial: view.serial(),
        })
    }

    pub fn record(&self, attempt: AttemptId, attempts: u16) -> Record {
        Record {
            call: self.finished.call_to_keep(&self.invocation),
            send: self.journey.send(),
            program: self.invocation.program,
            time: self.invocation.time,
            verdict: self.finished.verdict.clone(),
            appended: Claim::appended(&self.finished.claims),
            leased: self.journey.leasing.reads.clone(),
            attempt,
            attempts,
            hops: self.journey.hops(),
        }
    }

    pub(super) fn submission<'a>(&self, record: &'a Record) -> Submission<'a> {
        let payer = self.journey.payer(&self.invocation.call);
        Submission {
            record,
            charge: Charge::to(&payer.caller, self.finished.entry_bytes),
            payer,
            sent: self.journey.sent,
            deployment: self.journey.deployment,
            recent_reads: Vec::new(),
        }
    }

    /// Every controller that it read from, even if it read only at a past identifier.
    pub fn sources(&self) -> impl Iterator<Item = ControllerId> {
        self.journey.sources().map(|stop| stop.controller)
    }

    /// If so, it cannot commit without seals, whatever splits.
    pub fn has_several_voters(&self) -> bool {
        let mut sources = self.sources();
        sources.next().is_some_and(|first| sources.any(|it| it != first))
    }

    pub fn learn_leaders(&self, view: &View) {
        self.journey
            .sources()
            .for_each(|stop| view.peers.learn_leader(stop.controller, stop.leader));
    }

    /// Gives up its claims to the participants' shares, but for those that leases make true.
    pub(super) fn divide(
        &mut self,
        record: &Record,
        owners: &[ControllerId],
        gateway: Address,
        view: &View,
    ) -> Coordinator {
        let now_ms = self.finished.called_now.then(|| self.invocation.now.millisecond());
        let mut attempt = Attempt::new(record.attempt, Origin::Gateway, now_ms)
            .not_after(self.finished.valid_until());
        attempt.note_leasing(&self.journey.leasing);
        let recent_reads =
            with_owners(self.finished.recent_reads(self.invocation.time), view.placement());
        self.finished.claims = attempt.push(
            Submission { recent_reads, ..self.submission(record) },
            (std::mem::take(&mut self.finished.claims), owners),
            self.journey.sources().map(|stop| stop.controller),
        );
        self.coordinate(attempt, gateway, view)
    }

    /// A vote is reported by a replica in the gateway's region that has just run the program, and so
    /// is alive and in touch with its leader. Should it fail to, the prepare is sent again and the
    /// leader answers.
    pub(super) fn coordinate(
        &self,
        attempt: Attempt,
        gateway: Address,
        view: &View,
    ) -> Coordinator {
        self.learn_leaders(view);
        let is_near = |&node: &_| view.placement().share_a_region(node, gateway.node);
        let reporter = |controller| {
            let stops = self.journey.sources().filter(|stop| stop.controller == controller);
            stops.map(|stop| stop.node).find(is_near)
        };
        attempt.coordinate(gateway, reporter, view)
    }
}

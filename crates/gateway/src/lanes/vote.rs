//! Putting a lane's batches to the vote, one at a time.

use hopwire_lane::{Batch, Executed, Lane, LaneId, Setback};
use hopwire_model::{AttemptId, Claim, ControllerId, Moment, Record, Time};
use hopwire_protocol::{Address, Counter, Objection, Origin, Payer, Reason, Report, Task};
use hopwire_task::{Outputs, View};
use hopwire_vm::Invocation;

use crate::coordinator::{
    Attempt, Coordinator, Decision, Reminders, Submission, owners, with_owners,
};

pub struct Votes {
    lane: LaneId,
    current: Option<Vote>,
    /// The last batch. Its outcome is sent again if the next falls, in case it was lost.
    previous: Option<(Coordinator, Decision)>,
}

struct Vote {
    coordinator: Coordinator,
    records: Vec<Record>,
    began: Moment,
    /// A commit that is dated ahead is announced only once the clock has got there. It raises the
    /// closed timestamps, and would push every later identifier into the future.
    decision: Option<Decision>,
}

impl Votes {
    pub fn new(lane: LaneId) -> Self {
        Self { lane, current: None, previous: None }
    }

    pub fn begin(&mut self, batch: Batch, time: Time, view: &View, out: &mut Outputs) {
        let (Batch { transactions, now, not_after, .. }, LaneId { program, host, node }) =
            (batch, self.lane);
        let id = AttemptId { time, serial: view.serials(transactions.len() as u64) };
        let now_ms = now.map(Time::millisecond);
        let mut attempt = Attempt::new(id, Origin::Lane(program), now_ms).not_after(not_after);
        // The lane can always reach its own controller, and so can always learn how a batch ends.
        attempt.enlist(host);
        let mut records = Vec::with_capacity(transactions.len());
        for (serial, transaction) in (id.serial..).zip(transactions) {
            let Executed {
                invocation,
                verdict,
                claims,
                recent_reads,
                sources,
                charge,
                dates,
                send,
                deployment,
                payer,
                holds_up_others,
                attempts,
                hops,
            } = transaction;
            let Invocation { call, program, time, .. } = invocation;
            let (appended, own) = (Claim::appended(&claims), AttemptId { serial, ..id });
            let record = Record {
                call,
                send,
                program,
                time,
                verdict,
                appended,
                leased: Vec::new(),
                attempt: own,
                attempts,
                hops,
            };
            let owners = owners(&record, &claims, view.placement());
            let payer = Payer { caller: payer, holds_up_others };
            let recent_reads = with_owners(recent_reads, view.placement());
            let submission = Submission {
                record: &record,
                charge,
                payer,
                sent: dates,
                deployment,
                recent_reads,
            };
            attempt.push(submission, (claims, &owners), sources);
            records.push(record);
        }
        // The leaders report as well, so a follower that does not costs little.
        let reporter = |controller| Some(view.nearest(controller)).filter(|&it| view.is_near(it));
        let coordinator =
            attempt.coordinate(Address { node, task: Task::Lanes(host) }, reporter, view);
        coordinator.ask(|_| true, view, out);
        self.current = Some(Vote { coordinator, records, began: view.now, decision: None });
    }

    pub fn handle_report(
        &mut self,
        Report { from, attempt, status, .. }: &Report,
        view: &View,
        out: &mut Outputs,
    ) {
        let is_open =
            |vote: &&mut Vote| vote.coordinator.attempt() == *attempt && vote.decision.is_none();
        let Some(vote) = self.current.as_mut().filter(is_open) else { return };
        vote.decision = vote.coordinator.count(*from, status.clone(), view, out);
        // A No that names nobody may come again and again, so the next batch does without its voter.
        if let Some(Decision::Aborted { objections, silent }) = &mut vote.decision
            && objections.is_empty()
            && silent.is_empty()
        {
            silent.push(*from);
        }
    }

    /// Tells `lane` how its batch has fared, once that is known.
    pub fn advance(
        &mut self,
        lane: &mut Lane,
        reminders: &mut Reminders,
        view: &View,
        out: &mut Outputs,
    ) {
        if let Some(Vote { coordinator, began, decision: None, .. }) = &mut self.current {
            // A whole lane waits for it.
            coordinator.mind_silence(*began, view, out);
            coordinator.tick(reminders, view, out);
        }
        if view.now < self.next_wakeup(view) {
            return;
        }
        let Some(Vote { coordinator, records, decision: Some(decision), .. }) = self.current.take()
        else {
            unreachable!("only a decision is ever due");
        };
        coordinator.announce(&decision, view, out);
        let setback = match &decision {
            Decision::Committed(id) => {
                out.count(Counter::BatchCommitted);
                let receipts = (0..).map(|place| id.of_place(place)).zip(records);
                lane.handle_commit(coordinator.attempt(), receipts, view.now);
                lane.handle_silence(coordinator.silent_after_commit(view));
                self.previous = Some((coordinator, decision));
                return;
            }
            Decision::Forgotten => return lane.handle_unknown(),
            Decision::Overruled => Setback::default(),
            Decision::Mistimed(..) => Setback { was_late: true, ..Setback::default() },
            Decision::Misrouted(at, places) => {
                let places = places.iter().map(|&place| place.into()).collect();
                Setback { misrouted: Some((*at, places)), ..Setback::default() }
            }
            Decision::Aborted { objections, silent } => setback(objections, silent),
        };
        out.count(Counter::BatchFell);
        lane.handle_abort(setback);
        if let Some((previous, decision)) = self.previous.replace((coordinator, decision)) {
            previous.announce(&decision, view, out);
        }
    }

    /// When the batch that is being voted on was sent.
    pub fn began(&self) -> Option<Moment> {
        self.current.as_ref().map(|vote| vote.began)
    }

    /// When its decision may be announced.
    pub fn next_wakeup(&self, view: &View) -> Moment {
        match (self.current.as_ref().and_then(|vote| vote.decision.as_ref()), view.fresh_time()) {
            (None, _) => Moment::MAX,
            (Some(Decision::Committed(id)), Some(upper)) => view.now + id.time.since(upper),
            (Some(_), _) => view.now,
        }
    }
}

fn setback(objections: &[Objection], silent: &[ControllerId]) -> Setback {
    let mut setback = Setback { silent: silent.to_vec(), ..Setback::default() };
    for objection in objections {
        let place = usize::from(objection.place);
        setback.losers.push((place, objection.object().cloned()));
        setback.leased.extend(objection.lease());
        match objection.reason {
            Reason::TooOld => setback.too_old.push(place),
            Reason::DiskFull(controller) => setback.full.push((place, controller)),
            Reason::Conflict(_) | Reason::Leased(..) | Reason::Refused => {}
        }
    }
    setback
}

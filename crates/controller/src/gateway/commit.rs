//! Coordinating one attempt: ask every participant at once, and count the votes.
//!
//! The attempt is committed the moment every vote is a durable Yes, whether or not anyone has
//! counted them. The coordinator only finds out, so it needs no log.
//!
//! If the attempt has a *decider*, the owner of a hot object, that one is asked last. It runs the
//! program again, and its vote is the outcome.

use hopwire_model::{AttemptId, Claim, ControllerId, Moment, NodeId, Record, Time, Version};
use hopwire_vm::Need;

use crate::api::{Counter, Failure, Receipt};
use crate::context::Context;
use crate::message::{
    Age, Asker, Commitment, Contest, Errand, Outcome, Participants, Prepare, Referral, Standing,
    Stop,
};
use crate::timing::{RESEND_AFTER, WITHDRAW_AFTER};

pub struct Commit {
    record: Record,
    shares: Vec<Share>,
    stage: Stage,
    resend_at: Moment,
}

enum Stage {
    Voting {
        withdraw_at: Moment,
    },
    /// The decider may commit at any moment, so there is no withdrawing.
    Referred,
    /// An unsealed Yes may turn into a No, and no longer counts.
    Withdrawn {
        over: ControllerId,
    },
}

struct Share {
    controller: ControllerId,
    prepare: Prepare,
    proposal: Option<Time>,
    /// If the controller is busy, its replica in our region. It passes errands on to the leader,
    /// except those that are sent again.
    relay: Option<NodeId>,
}

pub enum Decision {
    Committed(Box<Receipt>),
    Aborted {
        failure: Failure,
        contested: Vec<Contest>,
    },
    /// The participants have moved on. Only the receipt can tell what happened.
    Forgotten,
}

/// What a finished program asks for.
pub struct Plan {
    pub age: Age,
    pub record: Record,
    pub claims: Vec<Claim>,
    pub stops: Vec<Stop>,
    pub insist: bool,

    /// With all that the program read, for the second run.
    pub decider: Option<(ControllerId, Vec<(Need, Version)>)>,
}

impl Commit {
    pub fn begin(plan: Plan, cx: &mut Context) -> Self {
        plan.stops.iter().for_each(|stop| cx.links.learn_leader(stop.leader));
        let (record, shares) = divide(plan, cx);
        let stage = Stage::Voting { withdraw_at: cx.now + WITHDRAW_AFTER };
        let mut commit = Self { record, shares, stage, resend_at: cx.now + RESEND_AFTER };
        for share in commit.shares.iter().filter(|share| share.is_awaited()) {
            let (to, prepare) = cx.route(share.controller, share.relay, share.errand());
            cx.send(to, prepare);
        }
        commit.refer_if_due(cx);
        commit
    }

    pub fn attempt(&self) -> AttemptId {
        self.record.attempt
    }

    /// Counts one report. If that decides the attempt, tells the participants.
    pub fn count(
        &mut self,
        from: ControllerId,
        standing: Standing,
        cx: &mut Context,
    ) -> Option<Decision> {
        let proposal = match standing {
            Standing::Yes(_) if matches!(self.stage, Stage::Withdrawn { .. }) => return None,
            Standing::Yes(proposal) | Standing::Sealed(proposal) => proposal,
            Standing::Committed(commitment) => return Some(self.commit(commitment, cx)),
            Standing::Aborted(contested) => return Some(self.abort(contested, cx)),
            Standing::Forgotten => return Some(Decision::Forgotten),
        };
        self.shares.iter_mut().find(|share| share.controller == from)?.proposal = Some(proposal);
        self.refer_if_due(cx);
        let highest = self.shares.iter().try_fold(Time(0), |t, s| Some(t.max(s.proposal?)))?;
        Some(self.commit(Commitment::as_voted(self.attempt().committed_at(highest)), cx))
    }

    fn refer_if_due(&mut self, cx: &mut Context) {
        if !matches!(self.stage, Stage::Voting { .. }) || self.shares.iter().any(Share::is_awaited)
        {
            return;
        }
        let highest = self.shares.iter().filter_map(|share| share.proposal).max();
        for share in &mut self.shares {
            if let Some(referral) = &mut share.prepare.referral {
                referral.highest_proposal = highest.unwrap_or_default();
                cx.tell_leader(share.controller, share.errand());
                self.stage = Stage::Referred;
                self.resend_at = cx.now + RESEND_AFTER;
            }
        }
    }

    pub fn tick(&mut self, cx: &mut Context) {
        if matches!(self.stage, Stage::Voting { withdraw_at } if cx.now >= withdraw_at) {
            self.withdraw(cx);
        }
        if cx.now < self.resend_at {
            return;
        }
        self.resend_at = cx.now + RESEND_AFTER;
        for share in &self.shares {
            let errand = match self.stage {
                Stage::Voting { .. } if share.is_awaited() => share.errand(),
                Stage::Referred if share.prepare.referral.is_some() => share.errand(),
                Stage::Withdrawn { .. } => Errand::Withdraw(self.attempt()),
                _ => continue,
            };
            cx.press_leader(share.controller, errand);
        }
    }

    /// Stops waiting for a silent participant, so that the others can drop their holds.
    fn withdraw(&mut self, cx: &mut Context) {
        cx.count(Counter::Withdrawn);
        let silent = self.shares.iter().find(|share| share.is_awaited());
        self.stage = Stage::Withdrawn { over: silent.expect("a vote is missing").controller };
        self.shares.iter_mut().for_each(|share| share.proposal = None);
        self.resend_at = cx.now;
    }

    fn commit(&self, commitment: Commitment, cx: &mut Context) -> Decision {
        let record = commitment.record(&self.record).clone();
        let history_id = commitment.id;
        self.announce(&Outcome::Committed(commitment), &record.amended, cx);
        Decision::Committed(Box::new(Receipt { history_id, record }))
    }

    fn abort(&self, contested: Vec<Contest>, cx: &mut Context) -> Decision {
        self.announce(&Outcome::Aborted, &[], cx);
        let failure = match (contested.first(), &self.stage) {
            (Some(contest), _) => Failure::Contended(contest.object.clone()),
            (None, Stage::Withdrawn { over }) => Failure::Unreachable(*over),
            (None, _) => Failure::Contended(self.record.call.object.clone()),
        };
        Decision::Aborted { failure, contested }
    }

    /// After an abort, asks every participant to keep all that the attempt claimed for the next.
    pub fn reserve_everything(&self, cx: &mut Context) {
        for Share { controller, prepare, .. } in &self.shares {
            let wanted = prepare.claims.iter().map(|claim| Contest::over(claim, false)).collect();
            cx.tell_leader(*controller, Errand::Reserve(prepare.age, wanted));
        }
    }

    /// Sent once. A participant that misses it asks the others.
    fn announce(&self, outcome: &Outcome, to_confirm: &[ControllerId], cx: &mut Context) {
        for Share { controller, prepare, relay, .. } in &self.shares {
            let asker = to_confirm.contains(controller).then_some(prepare.coordinator);
            let errand =
                Errand::Outcome { attempt: self.attempt(), outcome: outcome.clone(), asker };
            let (to, message) = cx.route(*controller, *relay, errand);
            // No client waits for it, and a busy replica will soon be sent something else.
            if relay.is_some() && asker.is_none() && matches!(outcome, Outcome::Committed(_)) {
                cx.send_unhurried(to, message);
            } else {
                cx.send(to, message);
            }
        }
    }
}

impl Share {
    /// Whether its vote is wanted before anything else can happen.
    fn is_awaited(&self) -> bool {
        self.proposal.is_none() && self.prepare.referral.is_none()
    }

    fn errand(&self) -> Errand {
        Errand::Prepare(Box::new(self.prepare.clone()))
    }
}

/// Gives each participant its share of the claims.
fn divide(plan: Plan, cx: &Context) -> (Record, Vec<Share>) {
    let Plan { age, record, claims, stops, insist, decider } = plan;
    // Every controller it read from votes, even if it read only at a past identifier.
    let mut participants = Participants::new();
    for stop in &stops {
        participants.extend(stop.node.controller().filter(|c| !participants.contains(c)));
    }
    let home = cx.topology.owner(&record.call.object);
    let share = |&controller| Share {
        controller,
        proposal: None,
        relay: reporter(controller, &stops, cx)
            .filter(|&node| stops.iter().any(|stop| stop.node == node && stop.is_busy)),
        prepare: Prepare {
            attempt: record.attempt,
            age,
            coordinator: Asker { node: cx.me, reporter: reporter(controller, &stops, cx) },
            participants: participants.clone(),
            request: record.call.key.clone(),
            claims: Vec::new(),
            receipt: (controller == home)
                .then(|| (record.call.receipt_key(), Box::new(record.clone()))),
            insist,
            referral: None,
        },
    };
    let mut shares: Vec<Share> = participants.iter().map(share).collect();
    let place = |controller| participants.iter().position(|&other| other == controller);
    let place = |controller| place(controller).expect("the program stopped at every owner");
    if let Some((decider, reads)) = decider {
        let voted = claims.iter().filter(|claim| cx.topology.owner(&claim.object) != decider);
        let (record, voted) = (record.clone(), voted.cloned().collect());
        let referral = Referral { record, reads, voted, highest_proposal: Time::default() };
        shares[place(decider)].prepare.referral = Some(Box::new(referral));
    }
    for claim in claims {
        shares[place(cx.topology.owner(&claim.object))].prepare.claims.push(claim);
    }
    (record, shares)
}

/// A replica in our region that has just run the program, and so is alive and in touch with its
/// leader. Should it fail to report, the prepare is sent again and the leader answers.
fn reporter(controller: ControllerId, stops: &[Stop], cx: &Context) -> Option<NodeId> {
    let region = |node| cx.topology.region(node);
    let mut nodes = stops.iter().map(|stop| stop.node);
    nodes.find(|&node| node.controller() == Some(controller) && region(node) == region(cx.me))
}

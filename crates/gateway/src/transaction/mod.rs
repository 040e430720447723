//! One client request, from its arrival to its answer.
//!
//! ```text
//!  Resting ──► Running ──► Voting ──► Answered
//!     ▲         │   └─► Early ─┘ │        ▲
//!     │         └──► InLane ◄────┘        │
//!     └───────────────┴───────────────────┘
//! ```
//!
//! The program is launched, what it brings home is put to the vote, and if that meets a conflict it
//! is handed to a lane. After any other setback it rests, and is launched again. Each phase is a type
//! with a file of its own, whose methods consume it and return the next. What outlasts a phase is
//! the [`Request`]. The first try does not wait for its date, and may be held up as [`undated`].

mod answered;
mod failing;
mod in_lane;
mod patience;
mod request;
mod resting;
mod running;
mod times;
mod undated;
mod voting;

use std::sync::Arc;
use std::time::Duration;

use hopwire_lane::{HandOverId, Reply};
use hopwire_model::{AttemptId, ControllerId, Moment};
use hopwire_protocol::{AttemptStatus, Journey, RunResult};
use hopwire_slots::prefetch;
use hopwire_task::{Outputs, View};

use self::answered::Answered;
use self::failing::Failing;
use self::in_lane::InLane;
pub use self::patience::Pauses;
use self::request::Request;
use self::resting::Resting;
use self::running::Running;
use self::undated::Undated;
use self::voting::{Early, Voting};
use crate::commit::Commit;
use crate::commit_wait::Final;
use crate::coordinator::Round;
use crate::memory::Memory;
use crate::{NamedCall, Requester};

pub struct Transaction {
    request: Request,
    phase: Phase,
}

enum Phase {
    Resting(Resting),
    /// The directory is being asked for programs that this node may not have heard of.
    Refreshing,
    Running(Running),
    Early(Early),
    Voting(Voting),
    Undated(Undated),
    InLane(InLane),
    Failing(Failing),
    Answered(Answered),
}

/// What its gateway lends a transaction for one step.
pub struct Turn<'a> {
    pub memory: &'a mut Memory,
    pub view: &'a View<'a>,
    pub out: &'a mut Outputs,
}

impl Transaction {
    pub fn begin(
        requester: Requester,
        call: NamedCall,
        place: Arc<()>,
        timeout: Duration,
        turn: &mut Turn,
    ) -> Self {
        let mut request = Request::new(requester, call, place, timeout, turn.view);
        let phase = request.begin(turn);
        let mut transaction = Self { request, phase };
        transaction.step(turn, |phase, _, _| phase);
        transaction
    }

    pub fn serial(&self) -> u64 {
        self.request.serial
    }

    /// Its place among its caller's open transactions.
    pub fn place(&self) -> Arc<()> {
        self.request.place.clone()
    }

    /// The attempt that is being voted on.
    pub fn attempt(&self) -> Option<AttemptId> {
        self.commit().map(Commit::attempt)
    }

    /// A trace shows when each report came, so one that is traced must be shown each at once.
    pub fn round(&self) -> Round {
        let commit = self.commit().filter(|_| !self.request.requester.is_traced());
        commit.map(Commit::round).unwrap_or_default()
    }

    /// Its larger parts are named, since the whole is more than one call takes.
    pub fn prefetch(&self) {
        prefetch(&self.phase);
        prefetch(&self.request);
        prefetch(&self.request.times);
        prefetch(&self.request.serial);
        prefetch(&self.request.launches);
    }

    pub fn commit(&self) -> Option<&Commit> {
        let Phase::Voting(voting) = &self.phase else { return None };
        Some(&voting.commit)
    }

    /// Whether it is waiting for this run.
    pub fn awaits(&self, journey: &Journey) -> bool {
        self.request.times.is_own(journey)
            && matches!(&self.phase, Phase::Running(running) if running.awaits(journey))
    }

    pub fn handle_run_result(&mut self, result: RunResult, turn: &mut Turn) {
        if !self.request.times.is_own(&result.journey) {
            return;
        }
        self.step(turn, |phase, request, turn| match phase {
            Phase::Running(running) if running.awaits(&result.journey) => {
                running.handle_result(result, request, turn)
            }
            Phase::Voting(mut voting) => {
                voting.commit.commit_snapshot(result, turn.view, turn.out);
                Phase::Voting(voting)
            }
            phase => phase,
        });
    }

    /// A report on its [`attempt`](Self::attempt).
    pub fn handle_report(&mut self, from: ControllerId, status: AttemptStatus, turn: &mut Turn) {
        self.step(turn, |phase, request, turn| match phase {
            Phase::Voting(voting) => voting.count(from, status, request, turn),
            phase => phase,
        });
    }

    pub fn handle_lane_reply(&mut self, id: HandOverId, reply: Reply, turn: &mut Turn) {
        self.step(turn, |phase, request, turn| match phase {
            Phase::InLane(in_lane) if in_lane.awaits(id) => {
                in_lane.handle_reply(reply, request, turn)
            }
            phase => phase,
        });
    }

    pub fn handle_refreshed(&mut self, is_fresh: bool, turn: &mut Turn) {
        self.step(turn, |phase, request, turn| match phase {
            Phase::Refreshing => request.handle_refreshed(is_fresh, turn),
            phase => phase,
        });
    }

    /// The witnesses have given the date that it may be waiting for.
    pub fn wake(&mut self, turn: &mut Turn) {
        self.step(turn, |phase, request, turn| match phase.heed_date(request, turn) {
            Phase::Resting(resting) => resting.tick(request, turn),
            Phase::Running(running) => running.tick(request, turn),
            phase => phase,
        });
    }

    /// Until then it is not overdue, and [`Self::tick`] does nothing.
    pub fn next_due(&self) -> Moment {
        let Request { patience, recalls, times, .. } = &self.request;
        patience.deadline().min(recalls.next_due()).min(times.guess_due()).min(match &self.phase {
            Phase::Resting(resting) => times.asks_at(resting.until),
            Phase::Running(running) => times.asks_at(running.relaunch_at),
            Phase::Voting(voting) => voting.commit.next_due(),
            Phase::Refreshing | Phase::Undated(_) | Phase::Answered(_) => Moment::MAX,
            Phase::InLane(in_lane) => in_lane.due,
            Phase::Early(_) | Phase::Failing(_) => Moment::default(),
        })
    }

    pub fn tick(&mut self, turn: &mut Turn) {
        if turn.view.now >= self.request.recalls.next_due() {
            self.request.send_recalls(turn);
        }
        self.step(turn, |phase, request, turn| match phase.heed_date(request, turn) {
            Phase::Resting(resting) => resting.tick(request, turn),
            Phase::Running(running) => running.tick(request, turn),
            Phase::Early(early) => early.tick(request, turn),
            Phase::Voting(voting) => voting.tick(turn),
            Phase::InLane(in_lane) => in_lane.tick(request, turn),
            phase => phase,
        });
    }

    pub fn is_overdue(&self, now: Moment) -> bool {
        now >= self.request.patience.deadline()
    }

    /// Answers the client now. An attempt that is being voted on goes on without it.
    pub fn abandon(&mut self, turn: &mut Turn) -> Option<Box<Commit>> {
        let mut commit = None;
        self.step(turn, |phase, request, turn| {
            request.may_have_committed |= matches!(phase, Phase::Voting(_) | Phase::InLane(_));
            match phase {
                Phase::Voting(voting) if request.times.is_guessing() => {
                    voting.commit.discard(turn.view, turn.out)
                }
                Phase::Voting(voting) => commit = Some(voting.commit),
                Phase::Failing(_) => return phase,
                _ => {}
            }
            request.give_up()
        });
        commit
    }

    pub fn is_answered(&self) -> bool {
        matches!(self.phase, Phase::Answered(_))
    }

    /// For one that [`is_answered`](Self::is_answered).
    pub fn into_final(self) -> Final {
        let Phase::Answered(Answered { answer, after }) = self.phase else {
            unreachable!("it has no answer")
        };
        let Request { requester, patience, .. } = self.request;
        Final { requester, answer, after, deadline: patience.deadline() }
    }

    fn step(
        &mut self,
        turn: &mut Turn,
        step: impl FnOnce(Phase, &mut Request, &mut Turn) -> Phase,
    ) {
        let phase = std::mem::replace(&mut self.phase, Phase::Refreshing);
        self.phase = match step(phase, &mut self.request, turn) {
            Phase::Failing(failing) => failing.conclude(&mut self.request, turn),
            phase @ Phase::Undated(_) => {
                turn.memory.witnesses.want_date(self.request.serial);
                phase
            }
            phase => phase,
        };
    }
}

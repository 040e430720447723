//! Turns a transaction's story into spans on one time line, the gateway's.
//!
//! Runs, votes and pauses are timed by the gateway, and waits by the node where they happened. No
//! two clocks are compared: in one region a hop is shorter than they can be known to agree. What
//! is left of a run after its waits is shared out among its hops, so one hop's time is an estimate.

use hopwire_directory::Catalog;
use hopwire_model::{ControllerId, Moment, NodeId, ObjectId, Placement};
use hopwire_protocol::trace::{self, Event, Mark, Vote};
use hopwire_protocol::{Answer, Failure};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Sampled;
use crate::metrics::Ending;

/// How many times longer a hop between regions is taken to be than one inside a region.
const CROSSING_WEIGHT: u64 = 50;

/// A bulk opening changes hundreds of objects, and every glance goes through the recent ones.
const CHANGES_MAX: usize = 16;

/// One sampled transaction.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Trace {
    pub trace_id: String,
    pub span_id: String,
    /// From the caller's `traceparent`.
    pub parent_span_id: Option<String>,
    pub gateway: String,
    pub object: String,
    pub message: String,
    pub caller: String,
    pub key: String,
    /// `committed`, `refused`, `unknown`, `rejected`, or why it was aborted.
    pub outcome: String,
    pub history_id: Option<String>,
    pub attempts: u16,
    /// The first objects that its last attempt would change.
    pub changes: Vec<String>,
    /// By the gateway's wall clock.
    pub began_unix_us: u64,
    pub took_us: u64,
    /// Each comes after its parent.
    pub spans: Vec<Span>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Span {
    pub step: Step,
    pub name: String,
    /// An index into the trace's spans. Null for a child of the transaction itself.
    pub parent: Option<usize>,
    /// From the start of the trace.
    pub start_us: u64,
    pub end_us: u64,
    /// The object that it waited for, or lost.
    pub object: Option<String>,
    pub failed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Step {
    Run,
    Hop,
    Wait,
    Attempt,
    Vote,
    Pause,
    Answer,
}

impl Step {
    pub fn name(self) -> &'static str {
        match self {
            Self::Run => "run",
            Self::Hop => "hop",
            Self::Wait => "wait",
            Self::Attempt => "attempt",
            Self::Vote => "vote",
            Self::Pause => "pause",
            Self::Answer => "answer",
        }
    }
}

struct Builder<'a> {
    me: NodeId,
    placement: &'a Placement,
    spans: Vec<Span>,
    /// The span that the next run, attempt or pause brings to an end.
    open: Option<usize>,
    /// The span of each launch.
    runs: Vec<(u16, usize)>,
    attempts: u16,
    changes: Vec<String>,
}

impl Trace {
    pub(super) fn assemble(
        me: NodeId,
        catalog: &Catalog,
        Sampled { call, parent, wall }: Sampled,
        story: &trace::Trace,
        answer: &Answer,
    ) -> Self {
        let placement = catalog.placement();
        let micros = |at: Moment| at.since(story.began).as_micros() as u64;
        let mut builder = Builder::new(me, placement);
        story.events.iter().for_each(|(at, event)| builder.add(micros(*at), event));
        builder.close(micros(story.ended));
        let history_id = match answer {
            Answer::Settled { receipt, .. } => {
                Some(catalog.eras().publish(receipt.history_id).to_string())
            }
            _ => None,
        };
        Self {
            trace_id: hex::encode(parent.map_or_else(rand::random, |parent| parent.trace_id)),
            span_id: hex::encode(rand::random::<[u8; 8]>()),
            parent_span_id: parent.map(|parent| hex::encode(parent.span_id)),
            gateway: placement.name(me).into(),
            object: call.object.to_string(),
            message: call.message.into(),
            caller: call.caller.name.into(),
            key: call.key.into(),
            outcome: Ending::of(answer).name().into(),
            history_id,
            attempts: builder.attempts,
            changes: builder.changes,
            began_unix_us: wall.0 / 1000,
            took_us: micros(story.ended),
            spans: builder.spans,
        }
    }
}

impl<'a> Builder<'a> {
    fn new(me: NodeId, placement: &'a Placement) -> Self {
        let (spans, runs, changes) = Default::default();
        let (open, attempts) = Default::default();
        Self { me, placement, spans, open, runs, attempts, changes }
    }

    fn add(&mut self, now: u64, event: &Event) {
        match event {
            Event::Launched(launch) => {
                let run = self.begin(Step::Run, format!("run {launch}"), now);
                // Until it comes home.
                self.spans[run].failed = true;
                self.runs.push((*launch, run));
            }
            Event::CameHome { launch, marks } => self.add_journey(*launch, marks, now),
            Event::Asked { changes } => {
                self.attempts += 1;
                self.begin(Step::Attempt, format!("attempt {}", self.attempts), now);
                self.changes = changes.iter().take(CHANGES_MAX).map(ObjectId::to_string).collect();
            }
            Event::HandedOver { lane, cause, changes } => {
                self.attempts += 1;
                let name = format!("in the lane on {}", self.name(*lane));
                let span = self.begin(Step::Attempt, name, now);
                self.spans[span].object = Some(cause.to_string());
                self.changes = changes.iter().take(CHANGES_MAX).map(ObjectId::to_string).collect();
            }
            Event::Heard(controller, vote) => self.add_vote(*controller, vote, now),
            Event::Rested(failure) => drop(self.begin(Step::Pause, pause_after(failure), now)),
            Event::Settled => drop(self.begin(Step::Answer, "hold the answer".into(), now)),
        }
    }

    fn begin(&mut self, step: Step, name: String, now: u64) -> usize {
        self.close(now);
        self.open = Some(self.spans.len());
        self.push(step, name, None, (now, now));
        self.spans.len() - 1
    }

    fn close(&mut self, now: u64) {
        if let Some(open) = self.open.take() {
            self.spans[open].end_us = now;
        }
    }

    fn push(
        &mut self,
        step: Step,
        name: String,
        parent: Option<usize>,
        us: (u64, u64),
    ) -> &mut Span {
        let (start_us, end_us) = us;
        self.spans.push_mut(Span {
            step,
            name,
            parent,
            start_us,
            end_us,
            object: None,
            failed: false,
        })
    }

    fn add_vote(&mut self, from: ControllerId, vote: &Vote, now: u64) {
        let Some(attempt) = self.open else { return };
        let asked = self.spans[attempt].start_us;
        let (name, lost) = match vote {
            Vote::Yes => (format!("c{} votes Yes", from.0), None),
            Vote::Sealed => (format!("c{} seals", from.0), None),
            Vote::No(lost) => (format!("c{} votes No", from.0), lost.as_ref()),
        };
        let failed = matches!(vote, Vote::No(_));
        let span = self.push(Step::Vote, name, Some(attempt), (asked, now));
        (span.failed, span.object) = (failed, lost.map(ObjectId::to_string));
        self.spans[attempt].failed |= failed;
    }

    fn add_journey(&mut self, launch: u16, marks: &[Mark], now: u64) {
        let Some(&(_, run)) = self.runs.iter().find(|(number, _)| *number == launch) else {
            return;
        };
        (self.spans[run].end_us, self.spans[run].failed) = (now, false);
        let stays: Vec<&[Mark]> =
            marks.chunk_by(|a, b| (a.node, a.controller) == (b.node, b.controller)).collect();
        let stops = stays.iter().map(|stay| stay[0].node);
        let route: Vec<NodeId> = [self.me].into_iter().chain(stops).chain([self.me]).collect();
        let weights: Vec<u64> = route.windows(2).map(|leg| self.weight(leg[0], leg[1])).collect();
        let mut at = self.spans[run].start_us;
        let waits = stays.iter().flat_map(|stay| waits_in(stay)).map(|(_, micros)| micros);
        let travelled = (now - at).saturating_sub(waits.fold(0, u64::saturating_add));
        let share = |weight| travelled * weight / weights.iter().sum::<u64>();
        let mut advance = |micros: u64| {
            let until = at.saturating_add(micros).min(now);
            (std::mem::replace(&mut at, until), until)
        };
        for (number, (stay, weight)) in stays.iter().zip(&weights).enumerate() {
            let stop = format!("c{} on {}", stay[0].controller, self.name(stay[0].node));
            let name =
                if number == 0 { format!("start at {stop}") } else { format!("hop to {stop}") };
            self.push(Step::Hop, name, Some(run), advance(share(*weight)));
            for (object, micros) in waits_in(stay) {
                let wait =
                    self.push(Step::Wait, format!("wait at {stop}"), Some(run), advance(micros));
                wait.object = Some(object.to_string());
            }
        }
    }

    fn weight(&self, from: NodeId, to: NodeId) -> u64 {
        let region = |node| self.placement.has_node(node).then(|| self.placement.region(node));
        if region(from) == region(to) { 1 } else { CROSSING_WEIGHT }
    }

    /// Marks come from other nodes, so their ids are not trusted to be in the map.
    fn name(&self, node: NodeId) -> &'a str {
        if self.placement.has_node(node) { self.placement.name(node) } else { "an unknown node" }
    }
}

/// What a program waited for during one stay at a replica, and for how many microseconds.
fn waits_in(stay: &[Mark]) -> Vec<(&ObjectId, u64)> {
    let mut waits: Vec<(&ObjectId, u64)> = Vec::new();
    for pair in stay.windows(2) {
        let Some(object) = &pair[0].waits_for else { continue };
        let micros = pair[1].nanos.saturating_sub(pair[0].nanos) / 1000;
        match waits.last_mut() {
            // It was roused, and had to wait on.
            Some((last, sum)) if *last == object => *sum = sum.saturating_add(micros),
            _ => waits.push((object, micros)),
        }
    }
    waits
}

fn pause_after(failure: &Failure) -> String {
    match failure {
        Failure::Contended(_) => "pause: contended".into(),
        Failure::Unreachable(controller) => format!("pause: c{} is unreachable", controller.0),
        Failure::NoClock => "pause: no cluster time".into(),
        _ => "pause".into(),
    }
}

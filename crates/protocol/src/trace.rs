//! The story of a sampled transaction, as its gateway saw it and as its program brought it home.
//!
//! Nothing here bears on any decision. A transaction that is not sampled costs one byte in its
//! journey.

use hopwire_model::{ControllerId, Moment, NodeId, ObjectId};
use serde::{Deserialize, Serialize};

use crate::{AttemptStatus, Failure, Journey};

const EVENTS_MAX: usize = 256;
const MARKS_MAX: usize = 64;

#[derive(Clone, Debug)]
pub struct Trace {
    pub began: Moment,
    pub events: Vec<(Moment, Event)>,
    pub ended: Moment,
}

#[derive(Clone, Debug)]
pub enum Event {
    /// With the number of the launch.
    Launched(u16),
    CameHome {
        launch: u16,
        marks: Vec<Mark>,
    },
    /// An attempt was put to the vote.
    Asked {
        changes: Vec<ObjectId>,
    },
    /// It met a conflict over this object, and went to the lane on this node.
    HandedOver {
        lane: NodeId,
        cause: ObjectId,
        changes: Vec<ObjectId>,
    },
    Heard(ControllerId, Vote),
    Rested(Failure),
    /// Only the answer's waits are left.
    Settled,
}

#[derive(Clone, Debug)]
pub enum Vote {
    Yes,
    Sealed,
    /// With the first object that was in the way, if any was.
    No(Option<ObjectId>),
}

/// A program arrived at a replica, began to wait there, or stopped waiting.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Mark {
    pub node: NodeId,
    pub controller: ControllerId,
    /// On that node's own clock, so it can be compared only with that node's other marks.
    pub nanos: u64,
    pub waits_for: Option<ObjectId>,
}

impl Trace {
    pub fn begin(now: Moment) -> Self {
        Self { began: now, events: Vec::new(), ended: now }
    }

    pub fn note(&mut self, event: Event, now: Moment) {
        if self.events.len() < EVENTS_MAX {
            self.events.push((now, event));
        }
    }
}

impl Journey {
    pub fn mark(
        &mut self,
        (node, controller): (NodeId, ControllerId),
        waits_for: Option<&ObjectId>,
        now: Moment,
    ) {
        if let Some(marks) = self.marks.as_mut().filter(|marks| marks.len() < MARKS_MAX) {
            marks.push(Mark { node, controller, nanos: now.0, waits_for: waits_for.cloned() });
        }
    }

    pub fn came_home(&self) -> Event {
        let marks = self.marks.iter().flatten().take(MARKS_MAX).cloned().collect();
        Event::CameHome { launch: self.launch, marks }
    }
}

impl Vote {
    pub fn of(status: &AttemptStatus) -> Self {
        match status {
            AttemptStatus::Yes(_) | AttemptStatus::Doubting | AttemptStatus::Committed(_) => {
                Self::Yes
            }
            AttemptStatus::Sealed(_) => Self::Sealed,
            AttemptStatus::Aborted(objections) => {
                Self::No(objections.iter().find_map(|no| no.object().cloned()))
            }
            AttemptStatus::Forgotten | AttemptStatus::Mistimed(_) | AttemptStatus::Misrouted(_) => {
                Self::No(None)
            }
        }
    }
}

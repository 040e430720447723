//! Asks every node how it is.

use std::collections::BTreeMap;

use hopwire_model::{Moment, NodeId};
use hopwire_protocol::{Answer, Message, Status, Ticket, ToNode};
use hopwire_task::{Footprint, Outputs, View};

/// Requests that arrive during a survey share the next one, so that a flood of them costs the
/// cluster no more than one caller in a loop.
#[derive(Default)]
pub struct Surveys {
    current: Option<Survey>,
    queued: Vec<Ticket>,
}

struct Survey {
    serial: u64,
    tickets: Vec<Ticket>,
    deadline: Moment,
    replies: BTreeMap<NodeId, Status>,
}

impl Surveys {
    pub fn begin(&mut self, ticket: Ticket) {
        self.queued.push(ticket);
    }

    pub fn handle_status(&mut self, serial: u64, status: Status) {
        if let Some(survey) = self.current.as_mut().filter(|survey| survey.serial == serial) {
            survey.replies.insert(status.node, status);
        }
    }

    pub fn advance(&mut self, view: &View, out: &mut Outputs) {
        self.finish_if_due(view, out);
        if self.current.is_none() && !self.queued.is_empty() {
            let serial = view.serial();
            for node in view.placement().nodes() {
                out.send(node, Message::Node(ToNode::AskStatus { survey: serial }));
            }
            let tickets = std::mem::take(&mut self.queued);
            let deadline = view.now + view.timing.survey_timeout;
            self.current = Some(Survey { serial, tickets, deadline, replies: BTreeMap::new() });
        }
    }

    pub fn next_wakeup(&self) -> Moment {
        self.current.as_ref().map_or(Moment::MAX, |survey| survey.deadline)
    }

    fn finish_if_due(&mut self, view: &View, out: &mut Outputs) {
        let nodes = view.placement().nodes().count();
        let is_due = |s: &mut Survey| s.replies.len() >= nodes || view.now >= s.deadline;
        if let Some(survey) = self.current.take_if(is_due) {
            for ticket in survey.tickets {
                out.answer(
                    ticket,
                    Answer::Survey(survey.replies.values().cloned().collect()),
                    None,
                );
            }
        }
    }

    pub fn measure(&self, footprint: &mut Footprint) {
        footprint.insert("surveys", self.queued.len());
    }
}

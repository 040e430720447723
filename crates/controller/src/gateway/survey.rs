//! Asks every node how it is.

use std::collections::BTreeMap;

use hopwire_model::{Moment, NodeId};

use crate::api::{Answer, Status, Ticket};
use crate::context::Context;
use crate::limits::Footprint;
use crate::message::Message;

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
    pub fn begin(&mut self, ticket: Ticket, cx: &mut Context) {
        self.queued.push(ticket);
        self.tick(cx);
    }

    pub fn handle_status(&mut self, serial: u64, status: Status, cx: &mut Context) {
        if let Some(survey) = self.current.as_mut().filter(|survey| survey.serial == serial) {
            survey.replies.insert(status.node, status);
            self.finish_if_due(cx);
        }
    }

    pub fn tick(&mut self, cx: &mut Context) {
        self.finish_if_due(cx);
        if self.current.is_none() && !self.queued.is_empty() {
            let serial = cx.serial();
            for node in cx.topology.nodes() {
                cx.send(node, Message::AskStatus { survey: serial });
            }
            let tickets = std::mem::take(&mut self.queued);
            let deadline = cx.now + cx.timing.survey_timeout;
            self.current = Some(Survey { serial, tickets, deadline, replies: BTreeMap::new() });
        }
    }

    pub fn is_idle(&self) -> bool {
        self.current.is_none() && self.queued.is_empty()
    }

    fn finish_if_due(&mut self, cx: &mut Context) {
        let nodes = cx.topology.nodes().len();
        let is_due = |s: &mut Survey| s.replies.len() == nodes || cx.now >= s.deadline;
        if let Some(survey) = self.current.take_if(is_due) {
            for ticket in survey.tickets {
                cx.answer(ticket, Answer::Survey(survey.replies.values().cloned().collect()));
            }
        }
    }

    pub fn measure(&self, footprint: &mut Footprint) {
        footprint.insert("surveys", self.queued.len());
    }
}

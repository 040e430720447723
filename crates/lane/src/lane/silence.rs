//! Keeping a controller that has let a batch down out of the next ones.
//!
//! The want of a grant does that for most transactions. But one that names an object by the time,
//! or reads at a cut, enlists a controller that has granted it nothing.

use std::collections::BTreeSet;

use hopwire_model::{ControllerId, Moment, ReceiptKey, Subject};
use hopwire_vm::Finished;

use super::{Lane, Output, Ticket};
use crate::{Ask, Reservation, Reserve};

/// No request has it, so any leader can grant it.
const SPARE_KEY: Subject = Subject::Receipt(ReceiptKey([0; 16]));

#[derive(Default)]
pub struct Silence {
    /// Those that have granted nothing since.
    pub controllers: BTreeSet<ControllerId>,
    ask_at: Moment,
}

impl Lane {
    pub(super) fn silent_participant(&self, run: &Finished) -> Option<ControllerId> {
        let silent = &self.silence.controllers;
        if silent.is_empty() {
            return None;
        }
        let read = run.reads.iter().map(|(need, _)| &need.object);
        let touched = run.claims.iter().map(|claim| &claim.object).chain(read);
        touched.map(|object| self.placement.owner(object)).find(|owner| silent.contains(owner))
    }

    /// It waits in nobody's way, until `controller` is heard or its patience ends.
    pub(super) fn await_controller(&mut self, ticket: Ticket, controller: ControllerId) {
        let member = self.member(ticket);
        (member.awaits, member.is_busy, member.has_fallen) = (Some(controller), true, false);
    }

    pub(super) fn hear_from(&mut self, controller: ControllerId) {
        if !self.silence.controllers.remove(&controller) {
            return;
        }
        for (&ticket, member) in &mut self.waiting {
            if member.awaits.take_if(|awaited| *awaited == controller).is_some() {
                self.ready.push_back(ticket);
            }
        }
    }

    /// It asks as a gateway would, for something that nobody needs and that lapses by itself.
    pub(super) fn ask_the_silent(&mut self, now: Moment) {
        if self.silence.controllers.is_empty() || now < self.silence.ask_at {
            return;
        }
        self.silence.ask_at = now + self.timing.renew_every;
        for &controller in &self.silence.controllers {
            let ask =
                Ask { subject: SPARE_KEY, wanted: Some(Reservation::Exclusive), is_renewal: false };
            let reserve = Reserve { lane: self.id, number: None, asks: vec![ask], hot: Vec::new() };
            self.outputs.push_back(Output::Reserve(controller, reserve));
        }
    }
}

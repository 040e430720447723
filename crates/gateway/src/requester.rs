//! Who is waiting for a request's answer.

use hopwire_model::letter::Bounce;
use hopwire_model::{ControllerId, Moment};
use hopwire_protocol::trace::{Event, Trace};
use hopwire_protocol::{Answer, Failure, Ticket};
use hopwire_task::{Local, Outputs};

/// Answering consumes it, so nobody is answered twice.
pub enum Requester {
    /// With the story of its transaction so far, if that is sampled.
    Client(Ticket, Option<Box<Trace>>),
    /// One of this node's leaders, which is delivering a letter.
    Dispatcher(ControllerId, u64),
}

impl Requester {
    pub(crate) fn is_traced(&self) -> bool {
        matches!(self, Self::Client(_, Some(_)))
    }

    /// `event` is made only if the transaction is sampled.
    pub(crate) fn trace(&mut self, now: Moment, event: impl FnOnce() -> Event) {
        if let Self::Client(_, Some(trace)) = self {
            trace.note(event(), now);
        }
    }

    pub(crate) fn answer(self, answer: Answer, now: Moment, out: &mut Outputs) {
        match self {
            Self::Client(ticket, mut trace) => {
                trace.iter_mut().for_each(|trace| trace.ended = now);
                out.answer(ticket, answer, trace);
            }
            Self::Dispatcher(to, serial) => {
                let result = match answer {
                    Answer::Failed(failure) => Err(failure),
                    Answer::Settled { receipt, route }
                        if !route.is_empty() && Bounce::code_in(&receipt.record).is_some() =>
                    {
                        out.note_possible_bounce(receipt);
                        Ok(())
                    }
                    _ => Ok(()),
                };
                out.tell(Local::Delivered { to, serial, result });
            }
        }
    }

    pub(crate) fn fail(self, failure: Failure, now: Moment, out: &mut Outputs) {
        self.answer(Answer::Failed(failure), now, out);
    }
}

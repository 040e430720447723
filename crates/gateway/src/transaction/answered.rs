//! The ways in which a transaction ends.

use hopwire_model::{HistoryId, Record};
use hopwire_protocol::trace::Event;
use hopwire_protocol::{Answer, Counter, Failure, Receipt};

use super::{Phase, Request, Turn};

pub struct Answered {
    pub answer: Answer,
    /// The identifier that the answer reveals.
    pub after: Option<HistoryId>,
}

impl Request {
    /// An attempt of this very send has committed.
    pub(super) fn answer_committed(
        &mut self,
        history_id: HistoryId,
        record: Record,
        turn: &mut Turn,
    ) -> Phase {
        turn.out.count(Counter::Committed);
        if !record.leased.is_empty() {
            turn.out.count(Counter::CommittedUnderLease);
        }
        let (receipt, route) =
            (Box::new(Receipt { history_id, record }), std::mem::take(&mut self.route));
        self.settle(Answer::Settled { receipt, route }, history_id, turn)
    }

    /// Its key has been settled, by this send or another.
    pub(super) fn answer_from(&mut self, receipt: Receipt, turn: &mut Turn) -> Phase {
        let id = receipt.history_id;
        let may_be_own = self.may_have_committed && receipt.record.send.serial == self.serial;
        let answer = match self.call.is_resend_of(&receipt.record, turn.view.catalog()) {
            Some(true) if may_be_own => return self.answer_committed(id, receipt.record, turn),
            Some(true) => Answer::Settled { receipt: Box::new(receipt), route: Vec::new() },
            Some(false) => Answer::Failed(Failure::KeyReused),
            None => return self.refresh(turn),
        };
        turn.out.count(Counter::AnsweredFromReceipt);
        self.settle(answer, id, turn)
    }

    fn settle(&mut self, answer: Answer, id: HistoryId, turn: &Turn) -> Phase {
        self.trace(turn, || Event::Settled);
        Phase::Answered(Answered { answer, after: Some(id) })
    }
}

//! Transactions that are voted on together, as one attempt.

use hopwire_directory::CatalogVersion;
use hopwire_model::{
    Caller, Charge, Claim, ControllerId, RecentRead, SendId, Sent, Time, Verdict, Write,
};
use hopwire_vm::Invocation;

use crate::Round;
use crate::speed::Amount;

/// An add is small in the log, but its entry in the history holds the whole object, and a replica
/// cannot pause in the middle of a batch. So that counts too, at this discount.
const COPIED_BYTES_PER_BYTE: usize = 8;

/// Its transactions commit in this order, at one time, or none of them does.
#[derive(Debug, Default)]
pub struct Batch {
    pub transactions: Vec<Executed>,
    /// The time that its programs were told, if any of them asked. It must commit at that time.
    pub now: Option<Time>,
    /// The earliest of its runs' [`not_after`](hopwire_vm::Finished::not_after).
    pub not_after: Option<Time>,
    /// The latest time of its requests. It must be dated above.
    pub requested: Time,
    /// The last round of questions that any of its guesses is dated by.
    pub round: Option<Round>,
    pub(crate) amount: Amount,
}

/// A transaction, run on what those before it left.
#[derive(Debug)]
pub struct Executed {
    pub invocation: Invocation,
    pub verdict: Verdict,
    pub claims: Vec<Claim>,
    pub recent_reads: Vec<RecentRead>,
    /// The owners of what it read at a cut, which no claim names.
    pub sources: Vec<ControllerId>,
    pub charge: Option<Charge>,
    /// When its client sent it.
    pub dates: Sent,
    pub send: SendId,
    pub deployment: CatalogVersion,
    pub payer: Caller,
    pub holds_up_others: bool,
    pub attempts: u16,
    pub hops: u16,
}

impl Batch {
    /// It adds to objects of `copied` bytes in all.
    pub(crate) fn push(&mut self, transaction: Executed, copied: usize, work: u64) {
        let bytes = transaction.bytes() + copied / COPIED_BYTES_PER_BYTE;
        self.amount = self.amount.plus(Amount { transactions: 1, bytes, work });
        self.transactions.push(transaction);
    }
}

impl Executed {
    /// About what it adds to the messages and the logs.
    fn bytes(&self) -> usize {
        let written =
            |claim: &Claim| claim.write.as_ref().and_then(Write::plain).map_or(0, |p| p.len());
        let claims = self.claims.iter().map(|claim| {
            24 * (1 + claim.tallies.len()) + claim.object.as_str().len() + written(claim)
        });
        let answer = match &self.verdict {
            Verdict::Returned(result) => result.len(),
            Verdict::Refused { message, .. } => message.len(),
        };
        let recent = self.recent_reads.iter().map(RecentRead::bytes);
        claims.chain(recent).sum::<usize>() + self.invocation.call.arguments.len() + answer
    }
}

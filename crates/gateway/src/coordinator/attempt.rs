//! Dividing an attempt into each participant's share.

use std::cell::Cell;

use hopwire_directory::CatalogVersion;
use hopwire_model::{
    AttemptId, Charge, Claim, ControllerId, NodeId, Placement, RecentRead, Record, Sent, Time,
};
use hopwire_protocol::{
    Address, LeaseUse, Leasing, NewReceipt, Origin, Part, Participants, Payer, Prepare, ReplyTo,
};
use hopwire_task::View;
use smallvec::SmallVec;

use super::{Coordinator, PARTICIPANTS_USUALLY, Share, Stage, Standing};

type Owners = SmallVec<[ControllerId; 24]>;

/// One transaction, or a lane's batch of them, before it is put to the vote.
pub struct Attempt {
    id: AttemptId,
    origin: Origin,
    now_ms: Option<u64>,
    not_after: Option<Time>,
    sample: u16,
    shares: Vec<(ControllerId, SmallVec<[Part; 1]>)>,
    transactions: u16,
}

/// What the voters are told of one transaction, besides its claims.
pub struct Submission<'a> {
    pub record: &'a Record,
    pub charge: Option<Charge>,
    pub payer: Payer,
    pub sent: Sent,
    pub deployment: CatalogVersion,
    /// Each with its owner.
    pub recent_reads: Vec<(ControllerId, RecentRead)>,
}

impl Attempt {
    /// `id` must be the first of a block of serials, one for each transaction.
    pub fn new(id: AttemptId, origin: Origin, now_ms: Option<u64>) -> Self {
        Self {
            id,
            origin,
            now_ms,
            not_after: None,
            sample: 0,
            shares: Vec::with_capacity(PARTICIPANTS_USUALLY),
            transactions: 0,
        }
    }

    /// Every voter is told, since any one's proposal may become the identifier.
    pub fn not_after(mut self, last: Option<Time>) -> Self {
        self.not_after = self.not_after.into_iter().chain(last).min();
        self
    }

    pub fn note_leasing(&mut self, leasing: &Leasing) {
        self.not_after = self.not_after.into_iter().chain(leasing.end()).min();
        self.sample = if let LeaseUse::Sample(one_in) = leasing.lease_use { one_in } else { 0 };
    }

    pub fn participants(&self) -> impl Iterator<Item = ControllerId> {
        self.shares.iter().map(|(controller, _)| *controller)
    }

    /// Makes `controller` take part, even if nothing of its is claimed.
    pub fn enlist(&mut self, controller: ControllerId) -> &mut SmallVec<[Part; 1]> {
        let known = self.shares.iter().position(|(other, _)| *other == controller);
        let place = known.unwrap_or_else(|| {
            self.shares.push((controller, SmallVec::new()));
            self.shares.len() - 1
        });
        &mut self.shares[place].1
    }

    /// Adds the next transaction, divided by its [`owners`]. Invariant: that is done once, and no
    /// share is ever sent elsewhere, whatever splits. Seals and recovery count these participants.
    ///
    /// It has a part on each of its `sources`, even where it claims nothing, so that they too can refuse
    /// a replaced version. Gives back the claims that need no vote: mere reads, which the record names as leased.
    pub fn push(
        &mut self,
        mut submission: Submission,
        (mut claims, owners): (Vec<Claim>, &[ControllerId]),
        sources: impl IntoIterator<Item = ControllerId>,
    ) -> Vec<Claim> {
        sources.into_iter().for_each(|source| _ = self.part(source, &submission));
        for (owner, read) in std::mem::take(&mut submission.recent_reads) {
            self.part(owner, &submission).recent_reads.push(read);
        }
        let Submission { record, sent, .. } = submission;
        let (key, charge) = (record.call.receipt_key(), submission.charge.clone());
        let receipt = Box::new(NewReceipt { key, record: record.clone(), charge, sent });
        self.part(owners[0], &submission).receipt = Some(receipt);
        let (mut owners, owner) = (owners[1..].iter(), Cell::new(None));
        let is_voted_on = |claim: &mut Claim| {
            owner.set(owners.next().copied());
            claim.appends()
                || record.leased.binary_search_by(|read| read.object.cmp(&claim.object)).is_err()
        };
        for claim in claims.extract_if(.., is_voted_on) {
            let Some(owner) = owner.get() else { break };
            self.part(owner, &submission).claims.push(claim);
        }
        // No voter could notice: each sees only its own share.
        assert_eq!(self.appends_of_the_next(), record.appended.len(), "every append is in a vote");
        self.transactions += 1;
        claims
    }

    /// How many are in the shares, of the transaction that is being pushed.
    fn appends_of_the_next(&self) -> usize {
        let parts = self.shares.iter().filter_map(|(_, parts)| parts.last());
        let own = parts.filter(|part| part.place == self.transactions);
        own.flat_map(|part| &part.claims).filter(|claim| claim.appends()).count()
    }

    fn part(&mut self, controller: ControllerId, submission: &Submission) -> &mut Part {
        let place = self.transactions;
        let parts = self.enlist(controller);
        if parts.last().is_none_or(|part| part.place != place) {
            let call = &submission.record.call;
            let (request, payer) = (call.key.clone(), submission.payer.clone());
            let deployment = submission.deployment;
            parts.push(Part {
                place,
                request,
                deployment,
                payer,
                is_delivery: call.is_delivery(),
                claims: Vec::new(),
                recent_reads: Vec::new(),
                receipt: None,
            });
        }
        parts.last_mut().expect("there is one now")
    }

    /// Nobody is asked until [`Coordinator::ask`]. A participant's `reporter` is its node in the
    /// coordinator's region, which can pass the prepare on, and report the vote soonest.
    pub fn coordinate(
        self,
        address: Address,
        reporter: impl Fn(ControllerId) -> Option<NodeId>,
        view: &View,
    ) -> Coordinator {
        let Self { id: attempt, origin, now_ms, not_after, sample, shares, .. } = self;
        let participants: Participants = shares.iter().map(|(controller, _)| *controller).collect();
        let share = |(controller, parts)| {
            let (coordinator, participants) =
                (ReplyTo { address, reporter: reporter(controller) }, participants.clone());
            let prepare = Prepare {
                attempt,
                coordinator,
                participants,
                origin,
                now_ms,
                not_after,
                sample,
                parts,
            };
            let resend_at = view.now + view.timing.resend_after;
            Share { controller, prepare: prepare.into(), standing: Standing::Asked, resend_at }
        };
        let stage = Stage::Voting { withdraw_at: view.now + view.vote_patience() };
        let shares = shares.into_iter().map(share).collect();
        Coordinator {
            attempt,
            address,
            shares,
            stage,
            least: Some(attempt.time),
            has_stood_still: false,
        }
    }
}

/// Of a transaction's receipt, and then of each of its claims.
pub fn owners(record: &Record, claims: &[Claim], placement: &Placement) -> Owners {
    let objects = [&record.call.object].into_iter().chain(claims.iter().map(|it| &it.object));
    objects.map(|object| placement.owner(object)).collect()
}

pub fn with_owners(
    reads: impl IntoIterator<Item = RecentRead>,
    placement: &Placement,
) -> Vec<(ControllerId, RecentRead)> {
    reads.into_iter().map(|read| (placement.owner(&read.object), read)).collect()
}

#[cfg(test)]
mod tests {
    use hopwire_model::{Call, Caller, LeasedRead, Revision, Role, Seq, TallyClaim, Verdict};

    use super::*;

    /// Pushes a transaction that adds to an object which its record also names as leased.
    fn push_an_add(owners: &[ControllerId]) -> (Attempt, Vec<Claim>) {
        let add = Claim {
            object: "purse:payee".parse().unwrap(),
            revision: Revision::new(Time(1), 1),
            tallies: [TallyClaim { index: 0, min: 0, max: 100, delta: 10 }].into(),
            write: None,
        };
        let caller = Caller { role: Role::Operator, name: "olga".into() };
        let record = Record {
            call: Call {
                object: "purse:payer".parse().unwrap(),
                message: "pay".into(),
                arguments: Default::default(),
                caller: caller.clone(),
                key: "key".into(),
            },
            send: Default::default(),
            program: Default::default(),
            time: Time(2),
            verdict: Verdict::Returned(Default::default()),
            appended: vec![add.object.clone()],
            leased: vec![LeasedRead { object: add.object.clone(), seq: Seq(1) }],
            attempt: AttemptId { time: Time(3), serial: 1 },
            attempts: 1,
            hops: 0,
        };
        let submission = Submission {
            record: &record,
            charge: None,
            payer: Payer { caller, holds_up_others: false },
            sent: Sent::first(record.time),
            deployment: CatalogVersion(1),
            recent_reads: Vec::new(),
        };
        let mut attempt = Attempt::new(record.attempt, Origin::Gateway, None);
        let unvoted = attempt.push(submission, (vec![add], owners), []);
        (attempt, unvoted)
    }

    #[test]
    fn no_lease_spares_an_append_its_vote() {
        let (mut attempt, unvoted) = push_an_add(&[ControllerId(0), ControllerId(1)]);
        assert_eq!(unvoted, []);
        assert!(attempt.enlist(ControllerId(1))[0].claims[0].appends());
    }

    #[test]
    #[should_panic(expected = "every append is in a vote")]
    fn a_transaction_with_an_append_in_no_share_is_never_put_to_the_vote() {
        push_an_add(&[ControllerId(0)]);
    }
}

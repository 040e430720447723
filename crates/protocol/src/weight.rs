//! About how much memory a message takes while it waits.

use std::sync::Arc;

use hopwire_lane::{HandOver, Reply};
use hopwire_model::{Call, Caller, Claim, ControllerId, NodeId, Record, Verdict, Version, Write};
use hopwire_vm::{Finished, Need};

use crate::{
    AttemptStatus, Ending, Failure, Fetched, Job, LeaderRequest, Message, Part, Pool, Portion,
    Report, Run, RunResult, Stay, ToGateway, ToLane, ToReplica,
};

/// Whatever waits counts as at least this much, so no payer can fill a queue with small things.
pub const BYTES_PER_WAITER: usize = 8 << 10;
/// See [`Pool::take_if_large`].
pub const UNCOUNTED_BYTES_MAX: usize = 16 << 10;
/// An object's name and bookkeeping.
const BYTES_PER_OBJECT: usize = 128;
/// An attempt's name, and a time or an identifier.
const BYTES_PER_BUNDLED: usize = 64;

impl Run {
    pub fn bytes(&self) -> usize {
        let program = self.suspended.as_ref().map_or(0, |(_, program)| {
            let objects: usize = program.object_sizes().map(|it| BYTES_PER_OBJECT + it).sum();
            program.program_bytes() + objects + BYTES_PER_OBJECT * program.prefetched().len()
        });
        let read = self.stay.interrupted.iter().flat_map(|it| it.versions());
        let copies: usize =
            self.stay.copies.values().map(|it| &it.version).chain(read).map(of_version).sum();
        let stops = size_of_val(self.journey.stops.as_slice());
        let journey = stops + BYTES_PER_OBJECT * self.journey.at_hand.len();
        self.invocation.call.arguments.len() + journey + program + copies
    }

    /// For a program that is about to wait, or has grown while waiting. False if it has no room.
    pub fn take_portion(&mut self, pool: &Pool) -> bool {
        self.stay.portion = None;
        self.stay.portion = pool.take(Some(self.payer()), self.bytes()).map(Arc::new);
        self.stay.portion.is_some()
    }
}

impl Job {
    pub fn bytes(&self) -> usize {
        match self {
            Self::Run(run) => run.bytes(),
            Self::Fetch(fetch) => BYTES_PER_OBJECT * fetch.needs.len(),
        }
    }

    /// As [`Run::take_portion`].
    pub fn take_portion(&mut self, pool: &Pool) -> bool {
        self.stay().portion = None;
        let portion = pool.take(Some(self.payer()), self.bytes()).map(Arc::new);
        let Stay { portion: held, .. } = self.stay();
        *held = portion;
        held.is_some()
    }

    /// What to tell whoever waits for it, if it has found no room.
    pub fn turn_away(self, at: Option<ControllerId>) -> Option<(NodeId, Message)> {
        let failure = Failure::OverMemoryShare(at);
        match self {
            Self::Run(run) => {
                let Run { home, journey, .. } = *run;
                let result = RunResult { journey, ending: Ending::TurnedAway(failure) };
                Some((home.node, home.task.run_result(result)?))
            }
            Self::Fetch(fetch) => {
                let fetched = Fetched { id: fetch.id, answer: Err(failure), payer: None };
                Some((fetch.asker, Message::Fetched(Box::new(fetched))))
            }
        }
    }

    /// Whether its program is known to burn more than `fuel`.
    pub fn exceeds(&self, fuel: u64) -> bool {
        matches!(self, Self::Run(run) if run.stay.interrupted.is_some() || run.journey.fuel > fuel)
    }

    /// Whether its program can go on without the answer.
    pub fn is_hint(&self) -> bool {
        matches!(self, Self::Fetch(fetch) if !fetch.is_awaited)
    }
}

impl RunResult {
    fn payer(&self) -> Option<&Caller> {
        self.journey.poster.as_deref().or(match &self.ending {
            Ending::Finished { invocation, .. } => Some(&invocation.call.caller),
            Ending::Receipt(receipt) => Some(&receipt.record.call.caller),
            Ending::Scouted(_) | Ending::Stopped(_) | Ending::TurnedAway(_) => None,
        })
    }

    /// As it comes home, where it stays until its vote is over. Without room, it is turned away. One
    /// whose vote has begun cannot be, and is small.
    pub fn take_portion(&mut self, pool: &Pool) {
        if let Ending::Finished { invocation, finished, ahead: None } = &self.ending
            && let Some(payer) = self.payer()
        {
            match pool.take_if_large(payer, result_bytes(&invocation.call, finished)) {
                Ok(portion) => self.journey.portion = portion,
                Err(_) => self.ending = Ending::TurnedAway(Failure::OverMemoryShare(None)),
            }
        }
    }
}

impl Message {
    /// Who has decided its size. Nobody has for the log or for a lane's own messages, which are for many.
    pub fn payer(&self) -> Option<&Caller> {
        match self {
            Self::Job(job) => Some(job.payer()),
            Self::Fetched(fetched) => fetched.payer.as_ref(),
            Self::Gateway(_, ToGateway::RunResult(result))
            | Self::Lane(_, ToLane::RunResult(result)) => result.payer(),
            Self::Gateway(_, ToGateway::Found { payer, .. }) => payer.as_ref(),
            Self::Gateway(_, ToGateway::LaneReply(_, Reply::Committed(_, record))) => {
                Some(&record.call.caller)
            }
            Self::Lane(
                _,
                ToLane::HandOver(hand_over)
                | ToLane::Guess(hand_over, _)
                | ToLane::Letter(hand_over, _),
            ) => Some(&hand_over.payer),
            Self::Replica(_, ToReplica::ForLeader { request, .. }) => request.payer(),
            Self::Forwarded(forwarded) => forwarded.payer.as_ref(),
            _ => None,
        }
    }

    /// What a program counts as against its payer. Whoever keeps its encoding keeps this too.
    pub fn portion(&self) -> Option<Arc<Portion>> {
        match self {
            Self::Job(Job::Run(run)) => run.stay.portion.clone(),
            Self::Forwarded(forwarded) => forwarded.portion.clone(),
            _ => None,
        }
    }
}

impl LeaderRequest {
    /// Whose it is, and its bytes, if it can be large. All of those are sent again if they are dropped.
    /// A lane's is nobody's.
    pub fn weight(&self) -> Option<(Option<&Caller>, usize)> {
        let bytes = match self {
            Self::Prepare(prepare) => prepare.parts.iter().map(of_part).sum(),
            Self::CommitSnapshot(_, record, _) => of_record(record),
            Self::Reserve(reserve) => BYTES_PER_OBJECT * reserve.asks.len(),
            _ => return None,
        };
        Some((self.payer(), bytes))
    }

    /// About what it adds to a bundle.
    pub fn bundled_bytes(&self) -> usize {
        let unweighed = match self {
            Self::Prepare(prepare) => {
                let receipts = prepare.parts.iter().filter_map(|part| part.receipt.as_deref());
                let leased: usize = receipts.map(|it| of_leased(&it.record)).sum();
                BYTES_PER_OBJECT + leased + size_of_val(&prepare.participants[..])
            }
            Self::CommitSnapshot(_, record, _) => BYTES_PER_OBJECT + of_leased(record),
            _ => 0,
        };
        BYTES_PER_BUNDLED + unweighed + self.weight().map_or(0, |(_, bytes)| bytes)
    }

    fn payer(&self) -> Option<&Caller> {
        match self {
            Self::Prepare(it) if it.lane().is_none() => Some(&it.parts.first()?.payer.caller),
            Self::CommitSnapshot(_, record, _) => Some(&record.call.caller),
            _ => None,
        }
    }
}

impl Report {
    /// About what it adds to a bundle.
    pub fn bundled_bytes(&self) -> usize {
        let reasons = match &self.status {
            AttemptStatus::Aborted(objections) => objections.len(),
            AttemptStatus::Misrouted(places) => places.len(),
            _ => 0,
        };
        BYTES_PER_BUNDLED + BYTES_PER_OBJECT * reasons
    }
}

pub fn result_bytes(call: &Call, Finished { verdict, claims, reads, .. }: &Finished) -> usize {
    call.arguments.len()
        + verdict.bytes()
        + claims.iter().map(of_claim).sum::<usize>()
        + of_reads(reads)
}

pub fn hand_over_bytes(HandOver { invocation, needs, copies, .. }: &HandOver) -> usize {
    invocation.call.arguments.len() + BYTES_PER_OBJECT * needs.len() + of_reads(copies)
}

fn of_reads(reads: &[(Need, Version)]) -> usize {
    reads.iter().map(|(_, version)| of_version(version)).sum()
}

fn of_claim(claim: &Claim) -> usize {
    match &claim.write {
        Some(Write::Put(_, plain)) => BYTES_PER_OBJECT + plain.len(),
        _ => BYTES_PER_OBJECT,
    }
}

fn of_part(part: &Part) -> usize {
    let receipt = part.receipt.as_ref().map_or(0, |receipt| of_record(&receipt.record));
    let recent: usize = part.recent_reads.iter().map(|read| read.bytes()).sum();
    receipt + recent + part.claims.iter().map(of_claim).sum::<usize>()
}

fn of_record(Record { call, verdict, appended, .. }: &Record) -> usize {
    let answer = match verdict {
        Verdict::Returned(result) => result.len(),
        Verdict::Refused { message, .. } => message.len(),
    };
    call.arguments.len() + answer + BYTES_PER_OBJECT * appended.len()
}

fn of_leased(record: &Record) -> usize {
    record.leased.iter().map(|read| read.object.as_str().len() + size_of_val(&read.seq)).sum()
}

fn of_version(version: &Version) -> usize {
    BYTES_PER_OBJECT + version.state.as_ref().map_or(0, |state| state.plain.len())
}

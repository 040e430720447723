//! What the directory logs of a controller's group, and how it judges the group's requests.
//!
//! The directory is the only authority on a controller's term and members. It holds one
//! [`GroupRecord`] for each, and answers every [`GroupRequest`] with the record as it then stands.
//! A reply is therefore a fact about the directory's committed log. It stays true however late it
//! comes, and requests and replies may be lost, repeated or reordered.
//!
//! The invariant: **whoever is granted a term holds every entry that has committed, or ever will,
//! in an earlier term.** Under a short landmark no entry commits beyond the landmark, so it is
//! enough to reach that. Under a full one every commit is on all the named incarnations, so it is
//! enough to be one of them, or to be no shorter than a member whose disk has forgotten nothing.

use hopwire_model::{LogPosition, REPLICAS, ReplicaId, ReplicaSet};
use serde::{Deserialize, Serialize};

use crate::Aim;
use crate::configuration::VOTERS_MAX;
use crate::disk::FOUNDING;
use crate::fence::Incarnation;

/// A members entry of a controller's log. It governs itself and the entries up to the next one.
///
/// Under a *short* one, an entry commits once two members have synced it and a landmark covers it.
/// Under a *full* one, an entry commits once all the named incarnations have synced it, and a
/// landmark of the same term covers the members entry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Members {
    /// The directory's order that wanted these replicas.
    pub epoch: u32,
    pub replicas: ReplicaSet,
    /// If it is full, an incarnation of each replica, in their order. Otherwise none.
    pub named: Vec<Incarnation>,
}

/// A position in a controller's log that enough members have synced, and the members entry that
/// governs it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Landmark {
    pub position: LogPosition,
    pub members: Members,
}

/// A replica's request to lead a term. It has saved that term, and accepts no earlier leader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TermRequest {
    pub term: u64,
    pub by: Claimant,
    /// The end of its log.
    pub last: LogPosition,
    /// Its own among them.
    pub votes: Vec<Vote>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claimant {
    pub replica: ReplicaId,
    pub incarnation: Incarnation,
}

/// A replica has saved the claim's term, and its log is no longer than the claimant's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    pub by: ReplicaId,
    /// The end of its log, unless it knows that log to have been emptied or cut short.
    pub intact_to: Option<LogPosition>,
}

/// From a controller's replica to the directory. A later one from the same replica supersedes an
/// earlier one, and the replica repeats what it still needs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GroupRequest {
    /// A trial claim: the replica judges the reply itself, before it raises its term. It is not
    /// logged, and is answered only by a replica of the directory that could log a claim.
    Inquiry,
    Claim(TermRequest),
    /// Unless it `is_awaited`, no commit waits for it, and it may wait for the next batch.
    Landmark {
        landmark: Landmark,
        is_awaited: bool,
    },
}

/// The directory's answer to any request, from committed state alone. The replica reads a grant or
/// a refusal from it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupReply {
    pub record: GroupRecord,
    pub hosts: Hosts,
}

/// What the directory's catalog says of a group's replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hosts {
    /// Those that have not been dropped.
    pub hosted: ReplicaSet,
    /// Those of them whose machines are revoked, and so will never run again.
    pub revoked: ReplicaSet,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupRecord {
    pub term: u64,
    /// Who was granted the term. Nobody leads the founding term.
    pub leader: Option<Claimant>,
    pub landmark: Landmark,
}

/// Why a request leaves the record as it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Refusal {
    Malformed,
    /// The claim's term has been granted, or the landmark's term is not the logged one.
    WrongTerm,
    /// The claimant's log ends below the landmark, or the new landmark is no later than it.
    BelowLandmark,
    /// The claimant, or a member that the landmark lists, has been dropped.
    Dropped,
    /// The claimant's machine is revoked.
    Revoked,
    /// The claimant is not named, and a member that is not revoked has not voted.
    LacksVotes,
    /// Every member that voted is known to have lost some of its log.
    NoIntactVoter,
}

/// How far a group has carried out an order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Carried {
    NotYet,
    /// The wanted replicas are its members, so programs and reads should go to them.
    Listed,
    /// All of them hold the log, so the other replicas may be dropped.
    Fully,
}

impl Members {
    pub fn short(epoch: u32, replicas: ReplicaSet) -> Self {
        Self { epoch, replicas, named: Vec::new() }
    }

    pub fn is_full(&self) -> bool {
        !self.named.is_empty()
    }

    pub fn names(&self, replica: ReplicaId, incarnation: Incarnation) -> bool {
        self.replicas.iter().zip(&self.named).any(|it| it == (&replica, &incarnation))
    }

    pub(crate) fn is_well_formed(&self) -> bool {
        (usize::from(REPLICAS)..=VOTERS_MAX).contains(&self.replicas.len())
            && self.replicas.iter().all(|it| it.serial > 0)
            && [0, self.replicas.len()].contains(&self.named.len())
    }
}

impl GroupRecord {
    /// The record of a new group, or of a split's child when the split is ordered.
    pub fn founding(Aim { epoch, wanted, .. }: Aim) -> Self {
        let landmark = Landmark { position: FOUNDING, members: Members::short(epoch, wanted) };
        Self { term: FOUNDING.term, leader: None, landmark }
    }

    /// Applies a request from the directory's log. A refused one changes nothing.
    pub fn apply(&mut self, request: &GroupRequest, hosts: &Hosts) -> Result<(), Refusal> {
        self.judge(request, hosts)?;
        match request {
            GroupRequest::Inquiry => {}
            GroupRequest::Claim(claim) => (self.term, self.leader) = (claim.term, Some(claim.by)),
            GroupRequest::Landmark { landmark, .. } => self.landmark = landmark.clone(),
        }
        Ok(())
    }

    /// What [`Self::apply`] would say.
    pub fn judge(&self, request: &GroupRequest, hosts: &Hosts) -> Result<(), Refusal> {
        match request {
            GroupRequest::Inquiry => Ok(()),
            GroupRequest::Claim(claim) => self.judge_claim(claim, hosts),
            GroupRequest::Landmark { landmark, .. } => self.judge_landmark(landmark, hosts),
        }
    }

    /// Dropping a replica any sooner would let two forgetful disks leave no copy of an entry.
    pub fn carried(&self, Aim { epoch, wanted, .. }: Aim) -> Carried {
        match &self.landmark.members {
            members if (members.epoch, members.replicas) != (epoch, wanted) => Carried::NotYet,
            members if members.is_full() => Carried::Fully,
            _ => Carried::Listed,
        }
    }

    pub(crate) fn judge_claim(&self, claim: &TermRequest, hosts: &Hosts) -> Result<(), Refusal> {
        let Landmark { position, members } = &self.landmark;
        let Claimant { replica, incarnation } = claim.by;
        require(claim.last.term < claim.term && claim.term < TERM_MAX, Refusal::Malformed)?;
        require(claim.term > self.term, Refusal::WrongTerm)?;
        require(hosts.hosted.contains(&replica), Refusal::Dropped)?;
        require(!hosts.revoked.contains(&replica), Refusal::Revoked)?;
        require(claim.last >= *position, Refusal::BelowLandmark)?;
        if !members.is_full() || members.names(replica, incarnation) {
            return Ok(());
        }
        // Of three members two may have forgotten, and nothing tells which. So all must vote.
        let voters = members.replicas.without(&hosts.revoked);
        let vote_of = |voter: &ReplicaId| claim.votes.iter().find(|vote| vote.by == *voter);
        require(voters.iter().all(|it| vote_of(it).is_some()), Refusal::LacksVotes)?;
        let is_intact = |vote: &Vote| vote.intact_to >= Some(*position);
        require(voters.iter().filter_map(vote_of).any(is_intact), Refusal::NoIntactVoter)
    }

    fn judge_landmark(&self, landmark: &Landmark, hosts: &Hosts) -> Result<(), Refusal> {
        let Landmark { position, members } = landmark;
        require(members.is_well_formed() && self.leader.is_some(), Refusal::Malformed)?;
        // Once a later term is granted, a deposed leader can commit nothing by a landmark.
        require(position.term == self.term, Refusal::WrongTerm)?;
        require(*position > self.landmark.position, Refusal::BelowLandmark)?;
        require(members.replicas.without(&hosts.hosted).is_empty(), Refusal::Dropped)
    }
}

/// No honest term comes near this.
const TERM_MAX: u64 = 1 << 61;

fn require(is_so: bool, otherwise: Refusal) -> Result<(), Refusal> {
    if is_so { Ok(()) } else { Err(otherwise) }
}

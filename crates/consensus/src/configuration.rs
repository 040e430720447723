//! Who votes in a group, and the steps by which that changes.
//!
//! Every change of voters takes three entries: one enters a joint configuration, one leaves it, and
//! one changes no voter. Plain Raft needs no third. Here a replica that starts must hear from the
//! voters of the configuration before (see `rejoin`), and the third entry is what lets it stop.
//!
//! Learners are not logged, since no quorum counts them. A leader feeds whatever is hosted.

use bytes::Bytes;
use hopwire_model::encoding::encode;
use hopwire_model::{EntryKind, LogEntry, LogPosition, NodeId, ReplicaId, ReplicaSet, Replicas};
use serde::{Deserialize, Serialize};

/// The rules for asking have been checked for no more.
pub const VOTERS_MAX: usize = 5;

/// What the placement map says of a group. It may be out of date, and proves nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Aim {
    /// Counts the directory's orders.
    pub epoch: u32,
    pub wanted: ReplicaSet,
    /// All the replicas that exist or are about to, wanted or not.
    pub hosted: ReplicaSet,
    /// Leadership returns to the voter on this node whenever it is healthy.
    pub preferred_leader: NodeId,
}

/// The default has no voters, and is all that an empty disk knows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Configuration {
    /// The last order that the group took up,
    pub epoch: u32,
    /// and the replicas that it wanted.
    pub members: ReplicaSet,
    /// The members, but for at most one that has been demoted.
    pub voters: ReplicaSet,
    pub stage: Stage,
}

/// How far a change has got, with the voters from before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// A quorum is a majority of these too.
    Joint(ReplicaSet),
    /// These no longer count, but one may not know it yet.
    Left(ReplicaSet),
    #[default]
    Settled,
}

/// A configuration, and the entry that holds it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Logged {
    pub position: LogPosition,
    pub configuration: Configuration,
}

impl From<&Replicas> for Aim {
    fn from(&Replicas { epoch, wanted, hosted, preferred_leader, .. }: &Replicas) -> Self {
        Self { epoch, wanted, hosted, preferred_leader }
    }
}

impl Logged {
    pub fn read(position: LogPosition, kind: EntryKind, data: &[u8]) -> Option<Self> {
        let data = Some(data).filter(|_| kind == EntryKind::Configuration)?;
        Some(Self { position, configuration: Configuration::decode(data)? })
    }

    pub fn of(entry: &LogEntry) -> Option<Self> {
        Self::read(entry.position, entry.kind, &entry.data)
    }
}

impl Configuration {
    /// The voters from before the change that is under way.
    pub fn previous_voters(&self) -> Option<&ReplicaSet> {
        match &self.stage {
            Stage::Joint(previous) | Stage::Left(previous) => Some(previous),
            Stage::Settled => None,
        }
    }

    /// A quorum is a majority of each.
    pub(crate) fn electorates(&self) -> impl Iterator<Item = &ReplicaSet> + Clone {
        let outgoing = if let Stage::Joint(previous) = &self.stage { Some(previous) } else { None };
        [&self.voters].into_iter().chain(outgoing)
    }

    pub fn is_voter(&self, replica: ReplicaId) -> bool {
        self.electorates().any(|voters| voters.contains(&replica))
    }

    pub fn is_quorum(&self, is_in: impl Fn(ReplicaId) -> bool) -> bool {
        self.electorates().all(|voters| is_majority(voters, &is_in))
    }

    /// The highest value that a quorum has reached.
    pub(crate) fn quorum_value<T: Ord + Copy>(&self, of: impl Fn(ReplicaId) -> T) -> Option<T> {
        let values = self.electorates().flat_map(|voters| voters.iter().map(|&it| of(it)));
        values.filter(|&value| self.is_quorum(|it| of(it) >= value)).max()
    }

    /// The next step, if one is due. A voter `is_fit` unless it has long been silent, and any other
    /// replica only if it has caught up.
    pub(crate) fn next(&self, aim: &Aim, is_fit: impl Fn(ReplicaId) -> bool) -> Option<Self> {
        match self.stage {
            Stage::Joint(previous) => Some(Self { stage: Stage::Left(previous), ..*self }),
            Stage::Left(_) => Some(Self { stage: Stage::Settled, ..*self }),
            Stage::Settled => (aim.epoch > self.epoch)
                .then(|| self.with_members(aim.epoch, aim.wanted, &is_fit))
                .flatten()
                // An order that has to wait must not put off a demotion.
                .filter(|next| is_majority(&next.voters, &is_fit))
                .or_else(|| self.with_members(self.epoch, self.members, &is_fit))
                .filter(|next| next != self),
        }
    }

    /// Three members may have two voters, and five may have four: a commit then needs as many disks
    /// as before, and a restart no longer waits for the one that is silent.
    fn with_members(
        &self,
        epoch: u32,
        members: ReplicaSet,
        is_fit: impl Fn(ReplicaId) -> bool,
    ) -> Option<Self> {
        let unfit = members.into_iter().filter(|&it| !is_fit(it));
        let demoted = (unfit.clone().min_by_key(|it| self.voters.contains(it)))
            .filter(|it| matches!(members.len(), 3 | 5) && self.members.contains(it));
        let voters = members.without(demoted.as_slice());
        let promotes_the_unfit =
            unfit.into_iter().any(|it| voters.contains(&it) && !self.voters.contains(&it));
        let stage = if voters == self.voters { Stage::Settled } else { Stage::Joint(self.voters) };
        Some(Self { epoch, members, voters, stage })
            .filter(|next| next.is_well_formed() && !promotes_the_unfit)
    }

    pub(crate) fn is_well_formed(&self) -> bool {
        let is_valid = |set: &ReplicaSet| {
            (1..=VOTERS_MAX).contains(&set.len()) && set.iter().all(|it| it.serial > 0)
        };
        [&self.members, &self.voters].into_iter().chain(self.previous_voters()).all(is_valid)
    }

    pub(crate) fn encode(&self) -> Bytes {
        encode(self).into()
    }

    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        hopwire_model::encoding::decode(bytes).ok().filter(Self::is_well_formed)
    }
}

pub(crate) fn is_majority(voters: &ReplicaSet, is_in: impl Fn(ReplicaId) -> bool) -> bool {
    2 * voters.iter().filter(|&&it| is_in(it)).count() > voters.len()
}

//! Who votes in the directory's group, and the steps by which that changes.
//!
//! Every change of voters takes three entries: one enters a joint configuration, one leaves it, and
//! one changes no voter. Plain Raft needs no third. Here a replica that starts must hear from the
//! voters of the configuration before (see `rejoin`), and the third entry is what lets it stop.
//!
//! Learners are not logged, since no quorum counts them. A leader feeds whatever is hosted.

use hopwire_model::{LogPosition, NodeId, ReplicaId, ReplicaSet, Replicas};
use serde::{Deserialize, Serialize};

use crate::change::{Change, Roster};

/// The rules for asking have been checked for no more.
pub const VOTERS_MAX: usize = 5;
/// With more members than this, every quorum has this many voters: one more than may forget.
const QUORUM_MIN: usize = 3;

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
    /// The members, but for those that have been demoted.
    pub voters: ReplicaSet,
    pub stage: Stage,
    /// While it is joint: whether the voters from before were of more than three members.
    pub was_large: bool,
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
    pub fn of(&Change { position, ref roster }: &Change) -> Option<Self> {
        let configuration = match *roster {
            Roster::Founders { epoch, replicas } => Configuration::settled(epoch, replicas),
            Roster::Voters(configuration) => configuration,
            Roster::Members(_) => return None,
        };
        Some(Self { position, configuration })
    }
}

impl Configuration {
    pub fn settled(epoch: u32, members: ReplicaSet) -> Self {
        Self { epoch, members, voters: members, stage: Stage::Settled, was_large: false }
    }

    /// The voters from before the change that is under way.
    pub fn previous_voters(&self) -> Option<&ReplicaSet> {
        match &self.stage {
            Stage::Joint(previous) | Stage::Left(previous) => Some(previous),
            Stage::Settled => None,
        }
    }

    /// A quorum needs enough of each.
    pub(crate) fn electorates(&self) -> impl Iterator<Item = &ReplicaSet> + Clone {
        let outgoing = if let Stage::Joint(previous) = &self.stage { Some(previous) } else { None };
        [&self.voters].into_iter().chain(outgoing)
    }

    pub fn is_voter(&self, replica: ReplicaId) -> bool {
        self.electorates().any(|voters| voters.contains(&replica))
    }

    pub fn is_quorum(&self, is_in: impl Fn(ReplicaId) -> bool) -> bool {
        self.is_quorum_without(&[], is_in)
    }

    /// The machines of the nodes that are `gone` will never run again.
    pub fn is_quorum_without(&self, gone: &[NodeId], is_in: impl Fn(ReplicaId) -> bool) -> bool {
        let are_large = [self.is_large(), self.was_large];
        let mut sides = self.electorates().zip(are_large);
        sides.all(|(voters, is_large)| self.are_enough((voters, is_large), gone, &is_in))
    }

    /// Whether these alone may have committed a later entry than this one. The outgoing voters commit a
    /// joint configuration by themselves, and with it whatever they have of the entries after it.
    pub fn may_have_committed(&self, is_in: impl Fn(ReplicaId) -> bool) -> bool {
        match &self.stage {
            Stage::Joint(previous) => self.are_enough((previous, self.was_large), &[], is_in),
            Stage::Left(_) | Stage::Settled => self.is_quorum(is_in),
        }
    }

    fn is_large(&self) -> bool {
        self.members.len() > QUORUM_MIN
    }

    /// A voter that is gone is one of the two that may forget, so it counts towards the three. It
    /// never counts towards a majority, which is what makes any two quorums meet.
    ///
    /// But of two voters every quorum has both. So once one is gone, every quorum still has the
    /// other, and a demoted member may supply the second disk.
    fn are_enough(
        &self,
        (voters, is_large): (&ReplicaSet, bool),
        gone: &[NodeId],
        is_in: impl Fn(ReplicaId) -> bool,
    ) -> bool {
        let is_present = |it: &&ReplicaId| !gone.contains(&it.node) && is_in(**it);
        let present = voters.iter().filter(is_present).count();
        let lost = voters.nodes().filter(|node| gone.contains(node)).count();
        if (voters.len(), present, lost) == (2, 1, 1) {
            return self.members.without(voters).iter().any(|it| is_present(&it));
        }
        2 * present > voters.len() && (!is_large || present + lost >= QUORUM_MIN)
    }

    /// The next step, if one is due. A voter `is_fit` unless it has long been silent, and any other
    /// replica only if it has caught up.
    pub(crate) fn next(
        &self,
        aim: &Aim,
        gone: &[NodeId],
        is_fit: impl Fn(ReplicaId) -> bool,
    ) -> Option<Self> {
        match self.stage {
            Stage::Joint(previous) => {
                Some(Self { stage: Stage::Left(previous), was_large: false, ..*self })
            }
            Stage::Left(_) => Some(Self { stage: Stage::Settled, ..*self }),
            Stage::Settled => (aim.epoch > self.epoch)
                .then(|| self.with_members(aim.epoch, aim.wanted, &is_fit))
                .flatten()
                // An order that has to wait must not put off a demotion.
                .filter(|next| next.are_enough((&next.voters, next.is_large()), gone, &is_fit))
                .or_else(|| self.with_members(self.epoch, self.members, &is_fit))
                .filter(|next| next != self),
        }
    }

    /// Three members may have two voters, and more may have three: a commit then needs as many disks
    /// as before, and a restart no longer waits for those that are silent.
    fn with_members(
        &self,
        epoch: u32,
        members: ReplicaSet,
        is_fit: impl Fn(ReplicaId) -> bool,
    ) -> Option<Self> {
        let fewest = if members.len() > QUORUM_MIN { QUORUM_MIN } else { 2 };
        let mut unfit = Vec::from_iter(members.into_iter().filter(|&it| !is_fit(it)));
        unfit.sort_by_key(|it| self.voters.contains(it));
        let demoted = unfit.iter().copied().filter(|it| self.members.contains(it));
        let demoted = ReplicaSet::from_iter(demoted.take(members.len().saturating_sub(fewest)));
        let voters = members.without(&demoted);
        let promotes_the_unfit =
            unfit.iter().any(|it| voters.contains(it) && !self.voters.contains(it));
        let is_joint = voters != self.voters;
        let stage = if is_joint { Stage::Joint(self.voters) } else { Stage::Settled };
        Some(Self { epoch, members, voters, stage, was_large: is_joint && self.is_large() })
            .filter(|next| next.is_well_formed() && !promotes_the_unfit)
    }

    pub(crate) fn is_well_formed(&self) -> bool {
        let is_valid = |set: &ReplicaSet| {
            (1..=VOTERS_MAX).contains(&set.len()) && set.iter().all(|it| it.serial > 0)
        };
        [&self.members, &self.voters].into_iter().chain(self.previous_voters()).all(is_valid)
    }
}

pub(crate) fn is_majority(voters: &ReplicaSet, is_in: impl Fn(ReplicaId) -> bool) -> bool {
    2 * voters.iter().filter(|&&it| is_in(it)).count() > voters.len()
}

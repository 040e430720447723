//! No leader lacks a commit. Many entries show in no history, so clients would not notice their loss.

use std::collections::BTreeMap;

use hopwire_consensus::Role;
use hopwire_model::{GroupId, NodeId};

use super::World;

/// The highest index that any replica of one group has known to be committed, in each term.
pub struct Commits {
    group: GroupId,
    by_term: BTreeMap<u64, u64>,
}

impl World {
    /// This looks at a node after each of its turns, which costs too much for every group.
    pub(crate) fn watch_commits_of(&mut self, group: GroupId) {
        self.watched = Some(Commits { group, by_term: BTreeMap::new() });
    }

    pub(super) fn demand_commits_of_a_leader(&mut self, node: NodeId) {
        let group = self.watched.as_ref().map(|it| it.group);
        let group = group.filter(|&group| self.store(node, group).is_some());
        let Some(replica) = group.and_then(|group| self.replica(node, group)) else { return };
        let (log, by_term) =
            (replica.consensus, &mut self.watched.as_mut().expect("it is").by_term);
        // A new leader's log ends with the entry that opens its term.
        let lacks = |&(&term, &index): &(&u64, &u64)| {
            log.role == Role::Leader && log.last.index < index + u64::from(term < log.term)
        };
        let lost = by_term.range(..=log.term).find(lacks);
        assert_eq!(lost, None, "{node:?} leads without the commit of this term and index: {log:?}");
        // A replica that rejoins may have a checkpoint from beyond the term that it knows.
        if log.role != Role::Rejoining {
            let known = by_term.entry(log.term.max(log.last.term)).or_default();
            *known = log.committed.max(*known);
        }
    }

    /// Whether the watched group is a controller, and the directory has a landmark of its last commit.
    pub(crate) fn is_every_commit_marked(&self) -> bool {
        self.watched.as_ref().is_some_and(|Commits { group, by_term }| {
            let landmark = group.controller().and_then(|it| self.landmarks.of(it));
            landmark
                .zip(by_term.values().max())
                .is_some_and(|(it, &last)| it.position.index >= last)
        })
    }

    /// Whether `group` has no leader, and one of its replicas says that commits are missing.
    pub fn has_stopped_for_a_loss(&self, group: GroupId) -> bool {
        let nodes = self.members(group).into_iter();
        let mut logs = nodes.filter_map(|node| self.replica(node, group)).map(|it| it.consensus);
        self.leader(group).is_none() && logs.any(|log| log.lacks_commits())
    }

    /// As any running replica of `group` sees it.
    pub fn leader(&self, group: GroupId) -> Option<NodeId> {
        self.members(group).into_iter().find_map(|node| self.replica(node, group)?.leader)
    }
}

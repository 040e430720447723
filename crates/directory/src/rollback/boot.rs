//! Which of the directory's machines must not all have rebooted.
//!
//! A snapshot of a whole machine takes its node's landmarks back too, but it comes with a new boot. So
//! a replica whose machine has rebooted tells no time until its node has looked into that, which
//! `hopwire_node`'s `reboots` does.

use hopwire_consensus::{Configuration, Group};
use hopwire_model::NodeId;

/// Who could commit when a replica started. Later demotions do not change that.
#[derive(Clone, Debug)]
pub struct Electorate {
    configurations: Vec<Configuration>,
    gone: Vec<NodeId>,
}

impl Electorate {
    pub(crate) fn of(group: &Group) -> Self {
        Self { configurations: group.configurations_at_start().into(), gone: group.gone().into() }
    }

    /// The voters that can still be asked. One may be named more than once.
    pub fn voters(&self) -> impl Iterator<Item = NodeId> {
        let sets =
            self.configurations.iter().flat_map(|it| [Some(&it.voters), it.previous_voters()]);
        sets.flatten().flat_map(|it| it.nodes()).filter(|it| !self.gone.contains(it))
    }

    /// Whether these may have committed by themselves. A machine that is gone or revoked counts among
    /// them, since it can no longer say what it had.
    pub fn is_quorum(&self, is_in: impl Fn(NodeId) -> bool) -> bool {
        let counts = |node| self.gone.contains(&node) || is_in(node);
        self.configurations.iter().any(|it| it.may_have_committed(|voter| counts(voter.node)))
    }
}

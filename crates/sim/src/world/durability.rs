//! Nothing is told before it is durable. Clients would notice a lapse only if several machines
//! failed within the same few milliseconds, so the world looks for it directly.

use std::collections::BTreeMap;

use hopwire_consensus::Role;
use hopwire_controller::{Answer, Message, Output};
use hopwire_model::{ControllerId, NodeId, REPLICAS};

use super::{Sign, World};

/// The highest index that any replica of one group has known to be committed, in each term.
pub struct Commits {
    group: Option<ControllerId>,
    by_term: BTreeMap<u64, u64>,
    /// The same, as it was when the directory last gave an answer, a decision or a catalog. That errs on
    /// the strict side: what was told may rest on less.
    told: BTreeMap<u64, u64>,
}

impl World {
    /// From now on, each of its leaders must have every commit. Many entries show in no history.
    pub fn watch_commits_of(&mut self, group: Option<ControllerId>) {
        self.watched = Some(Commits { group, by_term: BTreeMap::new(), told: BTreeMap::new() });
    }

    pub(crate) fn count_commits_as_told(&mut self) {
        if let Some(Commits { by_term, told, .. }) = &mut self.watched {
            told.clone_from(by_term);
        }
    }

    /// The directory's commits since its last answer, decision or catalog may be lost. Later ones may not.
    /// Landmarks and grants of time among them were told too, and their loss is not judged.
    pub(crate) fn excuse_untold_commits(&mut self) {
        let watched = self.watched.as_mut().filter(|it| it.group.is_none());
        let Commits { by_term, told, .. } = watched.expect("the directory is watched");
        by_term.clone_from(told);
    }

    pub(super) fn note_what_is_told(&mut self, node: NodeId, output: &Output, sign: Option<Sign>) {
        let is_decision = node.controller().is_none() && sign == Some(Sign::Referral);
        let is_answer = matches!(output, Output::Answer { answer: Answer::Directory(_), .. });
        if is_decision || is_answer || matches!(output, Output::CatalogChanged) {
            self.count_commits_as_told();
        }
    }

    pub(super) fn demand_commits_of_a_leader(&mut self, node: NodeId) {
        if self.watched.as_ref().is_none_or(|it| it.group != node.controller()) {
            return;
        }
        let log = self.status(node).expect("it has just had a turn").consensus;
        let Commits { by_term, .. } = self.watched.as_mut().expect("it is watched");
        // A new leader's log ends with the entry that opens its term.
        let lacks = |&(&term, &index): &(&u64, &u64)| {
            log.role == Role::Leader && log.last.index < index + u64::from(term < log.term)
        };
        let lost = by_term.range(..=log.term).find(lacks);
        assert_eq!(lost, None, "{node} leads without the commit of this term and index: {log:?}");
        // A replica that rejoins may have a checkpoint from beyond the term that it knows.
        if log.role != Role::Rejoining {
            let known = by_term.entry(log.term.max(log.last.term)).or_default();
            *known = log.committed.max(*known);
        }
    }

    pub(super) fn demand_durability(&self, node: NodeId, output: &Output) {
        if matches!(output, Output::Send { message, .. } if is_report_by(node, message)) {
            self.demand_majority(node);
        }
    }

    /// A report rests on all that its sender has applied.
    fn demand_majority(&self, node: NodeId) {
        let applied = self.status(node).expect("it has just spoken").consensus.applied;
        let has_it = |&replica: &u8| self.machine(node.sibling(replica)).highest_synced >= applied;
        let disks = (0..REPLICAS).filter(has_it).count();
        assert!(disks >= 2, "{node} reports on entry {applied}, which is on {disks} disks");
    }
}

/// An aide only passes a parcel on, and vouches for nothing in it.
fn is_report_by(node: NodeId, message: &Message) -> bool {
    let said = match message {
        Message::Parcel(parcel) => parcel.peek().filter(|_| parcel.from == node),
        Message::Envelope(it) | Message::FarEnvelope(it, _) => {
            return it.from == node && it.open().is_some_and(|said| is_report_by(node, &said));
        }
        _ => Some(message),
    };
    matches!(said, Some(Message::Report { .. }))
}

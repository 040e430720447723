//! Having the nodes save a landmark, before an answer of the directory's that rests on it is acted on.
//!
//! The node that has the answer asks every node, and each tells it once its disk has the landmark.
//! `outsiders` has the rule for how many must.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hopwire_model::{GroupId, Moment, NodeId};
use serde::{Deserialize, Serialize};

use crate::rollback::quorum::{Missing, admitted, outsiders};
use crate::{Catalog, Landmark};

/// How long an answer waits for nodes that it may do without.
pub(crate) const PATIENCE: Duration = Duration::from_secs(1);
/// One more than may forget.
const DISKS: usize = 3;
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(200);

/// What an answer rests on.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Basis {
    pub landmark: Landmark,
    pub need: Need,
}

/// Most outsiders are enough for any answer. This says what else is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Need {
    /// As for `WellNodes`, but only if no more outsiders are missing than one fault would take.
    Outsiders,
    /// Every node that is well and prompt. This is for what must work while a cluster is being mended.
    WellNodes,
    /// Those, or enough of the directory's own. This is for what keeps objects held meanwhile.
    ThreeDisks,
}

/// The side that asks.
#[derive(Debug, Default)]
pub(crate) struct Reminders {
    saved_by: BTreeMap<NodeId, Landmark>,
    suspects: BTreeSet<NodeId>,
    /// While any answer waits: the highest landmark that was asked for, and when to ask again.
    asked: Option<(Landmark, Moment)>,
}

/// The side that saves.
#[derive(Debug)]
pub(crate) struct Saving {
    saved: Landmark,
    askers: BTreeMap<NodeId, Landmark>,
    /// The askers whose landmark the node has yet to be given for saving.
    due: BTreeSet<NodeId>,
}

impl Reminders {
    pub fn note_saved(&mut self, node: NodeId, landmark: Landmark) {
        let known = self.saved_by.entry(node).or_default();
        *known = landmark.max(*known);
    }

    pub fn note_suspects(&mut self, catalog: &Catalog, is_suspect: impl Fn(NodeId) -> bool) {
        self.suspects.clear();
        if self.asked.is_some() {
            self.suspects.extend(admitted(catalog).filter(|&node| is_suspect(node)));
        }
    }

    pub fn is_saved(&self, basis: Basis, has_waited: bool, catalog: &Catalog) -> bool {
        let lacks_it = |node| self.lacks(node, basis.landmark);
        let missing = Missing::among(outsiders(catalog), lacks_it);
        let own = catalog.placement().replicas(GroupId::Directory).serving;
        let is_on_three = || own.nodes().filter(|&node| !lacks_it(node)).count() >= DISKS;
        if (missing.are_a_minority() && missing.outsiders > 0)
            || (basis.need == Need::ThreeDisks && is_on_three())
        {
            return true;
        }
        let is_awaited = |node| lacks_it(node) && !self.suspects.contains(&node);
        // A directory of three commits on two disks, so the same fault must explain its third.
        let map = catalog.placement();
        let is_explained = |node| {
            map.regions().len() > 1 && missing.nodes.iter().all(|&it| map.share_a_region(it, node))
        };
        let is_one_fault = missing.absence(map).is_some()
            && (own.len() > DISKS || own.nodes().filter(|&it| lacks_it(it)).all(is_explained));
        let may_do_without =
            basis.need != Need::Outsiders || missing.nodes.is_empty() || is_one_fault;
        may_do_without && (has_waited || !admitted(catalog).any(is_awaited))
    }

    /// Whom to ask now for `wanted`, which is the highest landmark that any answer waits for.
    pub fn take_due(
        &mut self,
        wanted: Option<Landmark>,
        catalog: &Catalog,
        now: Moment,
    ) -> Vec<(NodeId, Landmark)> {
        let Some(wanted) = wanted else {
            self.asked = None;
            return Vec::new();
        };
        if self.asked.is_some_and(|(asked, again_at)| wanted <= asked && now < again_at) {
            return Vec::new();
        }
        self.asked = Some((wanted, now + ASK_AGAIN_AFTER));
        admitted(catalog).filter(|&it| self.lacks(it, wanted)).map(|it| (it, wanted)).collect()
    }

    pub fn next_wakeup(&self) -> Moment {
        self.asked.map_or(Moment::MAX, |(_, again_at)| again_at)
    }

    fn lacks(&self, node: NodeId, landmark: Landmark) -> bool {
        self.saved_by.get(&node).is_none_or(|&saved| saved < landmark)
    }
}

impl Saving {
    pub fn new(saved: Landmark) -> Self {
        Self { saved, askers: BTreeMap::new(), due: BTreeSet::new() }
    }

    /// Returns what to tell the asker, if the disk has that much already.
    pub fn handle_ask(&mut self, from: NodeId, wanted: Landmark) -> Option<Landmark> {
        if self.saved >= wanted {
            return Some(self.saved);
        }
        let known = self.askers.entry(from).or_default();
        *known = wanted.max(*known);
        self.due.insert(from);
        None
    }

    /// Whether to save `own` now. An asker that wants a higher one waits until the node has that.
    pub fn take_due(&mut self, own: Landmark) -> bool {
        let is_reached = |node: &NodeId| self.askers.get(node).is_none_or(|&it| it <= own);
        self.due.extract_if(.., is_reached).count() > 0
    }

    /// Returns whom to tell. One that has since asked for more may have an older answer waiting too.
    pub fn note_saved(&mut self, saved: Landmark) -> Vec<NodeId> {
        self.saved = saved;
        let askers = self.askers.keys().copied().collect();
        self.askers.retain(|_, wanted| *wanted > saved);
        askers
    }
}

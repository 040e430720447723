//! Whether the cluster can do without a machine. A revocation cannot be undone, so it asks first.

use std::collections::BTreeMap;
use std::sync::Arc;

use hopwire_directory::{Catalog, Survey};
use hopwire_model::{GroupId, NodeId};
use hopwire_protocol::{ReplicaStatus, Status};

use super::catalog;
use super::cluster::outages::time_waits_for;
use super::cluster::{SURVEYS_MAX, survey};
use crate::api::Api;
use crate::api::problem::{Code, Problem};

/// What would go with the machine.
#[derive(Clone, Copy)]
enum Loss {
    Quorum,
    Seats,
    Commits(GroupId),
}

/// What the admitted nodes have said in some surveys.
struct Inquiry<'a> {
    catalog: &'a Catalog,
    leaver: NodeId,
    first: BTreeMap<NodeId, Status>,
    latest: BTreeMap<NodeId, Status>,
}

/// Gives `command` once the cluster can do without `leaver`. If another revocation comes first, it asks again.
pub async fn when_bearable<F: Future<Output = Result<(), Problem>>>(
    api: &Api,
    mut catalog: Arc<Catalog>,
    leaver: NodeId,
    command: impl Fn(Survey) -> F,
) -> Result<(), Problem> {
    loop {
        let reached = check(api, &catalog, leaver).await?;
        let revocations = catalog.revoked().count() as u32;
        match command(Survey { revocations, reached }).await {
            Err(problem) if problem.is_overtaken() => {
                catalog = catalog::refreshed(api).await?;
                if catalog.revoked().count() as u32 == revocations {
                    return Err(problem);
                }
            }
            result => return result,
        }
    }
}

/// Returns [`Survey::reached`].
pub async fn check(api: &Api, catalog: &Catalog, leaver: NodeId) -> Result<Option<u32>, Problem> {
    let directory = catalog.placement().replicas(GroupId::Directory);
    let is_needed = catalog.is_admitted(leaver);
    if !is_needed && !directory.is_moving() {
        return Ok(None);
    }
    let mut reached = None;
    let mut inquiry = Inquiry { catalog, leaver, first: BTreeMap::new(), latest: BTreeMap::new() };
    for _ in 0..SURVEYS_MAX {
        for status in survey(api).await?.into_iter().filter(|it| catalog.is_admitted(it.node)) {
            inquiry.first.entry(status.node).or_insert_with(|| status.clone());
            inquiry.latest.insert(status.node, status);
        }
        let others = inquiry.others(GroupId::Directory);
        reached = others.filter_map(|(_, it)| it.consensus.reached).max().max(reached);
        // A leader says nothing of that while it changes a vote.
        if inquiry.loss().is_none() && (reached.is_some() || !directory.is_moving()) {
            break;
        }
    }
    let name = catalog.placement().name(leaver);
    let why = match inquiry.loss().filter(|_| is_needed) {
        None => return Ok(reached),
        Some(Loss::Quorum) => format!("the directory would lose its majority without {name}"),
        // What a silent machine has is missed already, and only the operator knows if it will be back.
        // But while time needs it, the directory is to go on counting the members that it is moving from.
        Some(_) if !inquiry.latest.contains_key(&leaver) => {
            return Ok(reached.filter(|_| inquiry.loss_to_the_directory().is_none()));
        }
        Some(Loss::Seats) => format!("the cluster's time would stop without {name}"),
        Some(Loss::Commits(group)) => format!("{name} has the only current replica of {group}"),
    };
    Err(Code::Unsafe.because(format_args!(
        "{why}; start the nodes that are down, or wait until others have taken over from those \
         that are down or revoked, and then try again"
    )))
}

impl Inquiry<'_> {
    fn loss(&self) -> Option<Loss> {
        self.catalog.placement().groups_on(self.leaver).find_map(|group| match group {
            GroupId::Directory => self.loss_to_the_directory(),
            GroupId::Controller(_) => self.takes_commits(group).then_some(Loss::Commits(group)),
        })
    }

    /// A stolen machine may lie, so the others' word is taken wherever it is enough.
    fn others(&self, group: GroupId) -> impl Iterator<Item = (NodeId, &ReplicaStatus)> {
        let nodes = self.catalog.placement().replicas(group).hosted.nodes();
        (nodes.filter(|&node| node != self.leaver))
            .filter_map(move |node| Some((node, self.latest.get(&node)?.replica(group)?)))
    }

    fn loss_to_the_directory(&self) -> Option<Loss> {
        let others = BTreeMap::from_iter(self.others(GroupId::Directory));
        let Some(newest) = others.values().max_by_key(|it| it.consensus.applied) else {
            return Some(Loss::Quorum);
        };
        let gone = Vec::from_iter(self.catalog.revoked().chain([self.leaver]));
        let configuration = newest.consensus.configuration;
        let counts = |node| others.get(&node).is_some_and(|it| has_all_it_saved(it));
        if !configuration.is_quorum_without(&gone, |it| counts(it.node)) {
            return Some(Loss::Quorum);
        }
        let awaited = time_waits_for(&newest.seats_need, |node| !others.contains_key(&node));
        (!awaited.is_empty()).then_some(Loss::Seats)
    }

    fn takes_commits(&self, group: GroupId) -> bool {
        let hosted = self.catalog.placement().replicas(group).hosted;
        // Every commit was on two disks, so if none of the others has forgotten any, one of them has it.
        let sound = || self.others(group).filter(|(_, it)| has_all_it_saved(it));
        let are_all_sound = sound().count() + 1 == hosted.len();
        let heeded = hosted.nodes().filter(|&node| node != self.leaver || !are_all_sound);
        // By the first answers, since a busy log grows between one node's answer and the next's.
        let earlier = heeded.filter_map(|node| self.first.get(&node)?.replica(group));
        let committed = earlier.map(|it| it.consensus.committed).max().unwrap_or_default();
        !sound().any(|(_, it)| it.consensus.last.index >= committed)
    }
}

/// One that has restarted, perhaps with an empty disk, is ready only once it has caught up.
fn has_all_it_saved(ReplicaStatus { consensus, .. }: &ReplicaStatus) -> bool {
    consensus.ready && !consensus.lacks_commits()
}

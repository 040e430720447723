//! What to do about groups that are stopped.

use std::collections::{BTreeMap, BTreeSet};

use hopwire_client::{Cluster, Node, Outage};

use super::group_name;

const GROUPS_NAMED_MAX: usize = 8;

pub fn show(Cluster { outages, nodes, .. }: &Cluster) {
    let (mending, stuck): (Vec<_>, Vec<_>) =
        outages.iter().cloned().partition(|it| it.mends_itself);
    if !mending.is_empty() {
        list("These groups are stopped, and will mend themselves:", &mending);
        say!(
            "Each has a replica with all its commits. Keep that one running: it fills new ones once"
        );
        say!(
            "the others have been silent for `replace_after`. To end the wait, start those again."
        );
    }
    if !stuck.is_empty() {
        list("These groups are stopped, and cannot mend themselves:", &stuck);
        advise(&stuck, nodes);
    }
}

fn list(heading: &str, outages: &[Outage]) {
    let mut by_cause = BTreeMap::<_, Vec<_>>::new();
    for Outage { controller, needs, lacks_commits, .. } in outages {
        by_cause.entry((needs, *lacks_commits)).or_default().push(group_name(*controller));
    }
    say!("\n{heading}");
    for ((needs, lacks_commits), groups) in by_cause {
        let named = groups[..groups.len().min(GROUPS_NAMED_MAX)].join(", ");
        let rest = groups.len().saturating_sub(GROUPS_NAMED_MAX);
        let rest = if rest > 0 { format!(" and {rest} more") } else { String::new() };
        let lacking = lacks_commits.then_some("a disk with all its commits");
        let wants = Vec::from_iter(needs.iter().map(String::as_str).chain(lacking));
        say!("  for want of {}: {named}{rest}", wants.join(" and "));
    }
}

fn advise(outages: &[Outage], nodes: &[Node]) {
    let needed = BTreeSet::from_iter(outages.iter().flat_map(|it| &it.needs));
    let may_return = |name: &&str| nodes.iter().any(|it| it.name == *name && !it.revoked);
    let (down, revoked): (Vec<_>, Vec<_>) =
        needed.iter().map(|it| it.as_str()).partition(may_return);
    revoked.iter().for_each(|node| say!("{node} is revoked, and cannot come back."));
    if !down.is_empty() {
        let which = if revoked.is_empty() { "those nodes".into() } else { down.join(" and ") };
        say!("Start {which} again.");
        say!("If one now runs at another address, give that to `PUT /v1/members/NAME`.");
    }
    if outages.iter().any(|it| it.at_risk) {
        say!("Keep every disk of those groups: one may hold the only copy of a transaction.");
    }
    show_writing_off(outages);
    if !needed.is_empty() && outages.iter().all(|it| it.controller.is_some()) {
        say!("For one whose machine is gone for good, run on another machine:");
        for node in needed {
            say!("  hopwire replace --name {node} --address HOST --data-dir DIR");
        }
    }
    let is_hopeless = |it: &Outage| it.controller.is_none() && it.waiting.is_empty();
    if outages
        .iter()
        .any(|it| it.at_risk && !it.has_survivor && it.waiting.is_empty() || is_hopeless(it))
    {
        say!("If those disks cannot be brought back, make a new cluster with `hopwire restore`.");
        if outages.iter().all(|it| it.controller.is_some()) {
            say!(
                "Run `hopwire halt` now, since that restore would lose what the others commit meanwhile."
            );
        }
    }
}

/// One node's word is enough. The directory's comes first, since it must run to revoke anything.
fn show_writing_off(outages: &[Outage]) {
    let curable = || outages.iter().filter(|it| !it.waiting.is_empty());
    let Some(first) = curable().min_by_key(|it| it.controller) else { return };
    let gone = BTreeSet::from_iter(curable().flat_map(|it| &it.needs));
    let flags = String::from_iter(gone.into_iter().map(|node| format!(" --gone {node}")));
    say!(
        "Or, only if their machines will never run again, stop {0} and start it once with:",
        first.waiting[0]
    );
    say!("  hopwire node --name {} --data-dir DIR{flags}", first.waiting[0]);
}

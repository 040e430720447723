//! What to do about groups that cannot mend themselves.

use std::collections::{BTreeMap, BTreeSet};

use hopwire_client::{Cluster, Outage};

use super::group_name;

const GROUPS_NAMED_MAX: usize = 8;

pub fn show(Cluster { outages, .. }: &Cluster) {
    if outages.is_empty() {
        return;
    }
    let mut by_needs = BTreeMap::<_, Vec<_>>::new();
    for Outage { controller, needs, .. } in outages {
        by_needs.entry(needs).or_default().push(group_name(*controller));
    }
    say!("\nThese groups are stopped, and cannot mend themselves:");
    for (needs, groups) in by_needs {
        let named = groups[..groups.len().min(GROUPS_NAMED_MAX)].join(", ");
        let rest = groups.len().saturating_sub(GROUPS_NAMED_MAX);
        let rest = if rest > 0 { format!(" and {rest} more") } else { String::new() };
        say!("  for want of {}: {named}{rest}", needs.join(" and "));
    }

    say!("Start those nodes again. For one whose machine or disk is gone, run on another machine:");
    for node in BTreeSet::from_iter(outages.iter().flat_map(|it| &it.needs)) {
        say!("  hopwire replace --name {node} --address HOST --data-dir DIR");
    }
    if outages.iter().any(|it| it.controller.is_none()) {
        say!(
            "While the directory is stopped it cannot admit a new key, so bring the node's old one."
        );
    }
    if outages.iter().any(|it| it.at_risk) {
        say!(
            "Keep the disk of at least one of a group's nodes, or acknowledged transactions may be lost."
        );
    }

    let trustable = BTreeSet::from_iter(outages.iter().flat_map(|it| &it.trustable));
    if !trustable.is_empty() {
        say!("Or, only if you are sure that its disk was not restored or damaged, start once:");
    }
    for node in trustable {
        say!("  hopwire node --name {node} --data-dir DIR --trust-disk-and-risk-losing-commits");
    }
}

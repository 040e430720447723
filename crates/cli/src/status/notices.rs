//! Whatever in a cluster's status needs an operator's eye.

use std::collections::BTreeMap;
use std::time::Duration;

use bytesize::ByteSize;
use hopwire_client::{
    Balancer, BlockedLetter, Cluster, Detour, Move, Node, ReplicaStatus, Service, ShortOfStorage,
};
use hopwire_machine::tls::authority_warning;
use hopwire_machine::{WallOffset, clock};

use super::group_name;
use crate::output::Table;

/// When a node is in trouble, so may be all its thousand replicas.
const LINES_MAX: usize = 40;

pub fn show(cluster: &Cluster) {
    explain_balancer(&cluster.balancer);
    explain_waiting_drains(cluster);
    explain_services(cluster);
    explain_full_disks(cluster);
    list_storage_quotas(cluster);
    list_programs_on_earlier_engines(cluster);
    explain_certificates(cluster);
    explain_detours(cluster);
    explain_rejoins(cluster);
    explain_drift(cluster);
    name_wrong_clocks(cluster);
    explain_wall_offset(cluster);
    describe_backup(cluster);
    list_archive_failures(cluster);
    list_damage(cluster);
    list_holds_in_doubt(cluster);
    list_blocked_letters(cluster);
    count_refused_letters(cluster);
}

fn replicas(cluster: &Cluster) -> impl Iterator<Item = (&Node, &ReplicaStatus)> {
    cluster.nodes.iter().flat_map(|node| node.replicas.iter().map(move |replica| (node, replica)))
}

fn explain_balancer(Balancer { paused, moves, given_up, lost_regions, slow }: &Balancer) {
    list("Moving:", moves.iter().map(describe_move).collect());
    let line = |(node, percent)| format!("{node}, at {percent}% of the usual speed");
    list("These nodes are slow, and are given less:", slow.iter().map(line).collect());
    if !given_up.is_empty() {
        say!(
            "
Given up for dead: {}. The replicas are made again elsewhere, if a disk is large enough.
If none is, add a machine with `hopwire join`.
A node that returns is used again. If it never will, retire it with `hopwire drain`.",
            given_up.join(", ")
        );
    }
    if !lost_regions.is_empty() {
        say!(
            "
Most nodes are silent in {}. Their replicas stay where they are, since copying them would
overload the rest. If they will not return, have others join and `hopwire drain` these.",
            lost_regions.join(" and ")
        );
    }
    if *paused {
        say!("\nThe balancer is switched off. It still drains nodes, and replaces the dead.");
    }
}

fn explain_waiting_drains(cluster: &Cluster) {
    let draining = cluster.nodes.iter().filter(|it| it.draining).map(|it| it.name.as_str());
    let waiting = left_by_none(draining, &cluster.balancer.moves);
    if !waiting.is_empty() {
        say!(
            "
Being drained, but nothing is leaving: {}. If that lasts, no working node in the same region has a
disk that is large enough. Add one with `hopwire join`, or use `hopwire drain --force` or `--cancel`.",
            waiting.join(", ")
        );
    }
}

fn left_by_none<'a>(nodes: impl IntoIterator<Item = &'a str>, moves: &[Move]) -> Vec<&'a str> {
    let is_left = |node| moves.iter().flat_map(|it| &it.from).any(|it| it == node);
    nodes.into_iter().filter(|&node| !is_left(node)).collect()
}

fn describe_move(Move { controller, from, to, reason }: &Move) -> String {
    let why = match reason.as_str() {
        "load" => "to even the load",
        "dead" => "to replace a dead node",
        "drain" => "to drain a node",
        "safety" => "to survive more faults",
        "stalled" => "to take back a move that had stalled",
        other => other,
    };
    let part = |word, nodes: &[String]| match nodes {
        [] => String::new(),
        nodes => format!(" {word} {}", nodes.join(" and ")),
    };
    format!("{}{}{}, {why}", group_name(*controller), part("from", from), part("to", to))
}

fn explain_services(cluster: &Cluster) {
    let lines = Vec::from_iter(cluster.nodes.iter().filter_map(describe_service).take(LINES_MAX));
    if !lines.is_empty() {
        say!("\n{}", lines.join("\n"));
    }
}

fn describe_service(Node { name, service, .. }: &Node) -> Option<String> {
    let Service { state, share, cause } = service.as_ref()?;
    let why = match cause.as_deref()? {
        "cores" => "gets far less processor time than its peers",
        "disk" => "has a far slower disk than its peers",
        "returning" => "is returning to service by degrees",
        "catching_up" => "is catching up",
        "cut_off" => "has lost touch with the rest of a group",
        other => other,
    };
    let takes = format!("It takes {share}% of its usual programs and clients");
    Some(match state.as_str() {
        "out" => format!("{name} {why}. It is out of service."),
        "follower_only" => format!("{name} {why}. {takes}, and leaves the leads to others."),
        _ => format!("{name} {why}. {takes}."),
    })
}

fn explain_full_disks(cluster: &Cluster) {
    let full = cluster.nodes.iter().filter(|node| node.disk_nearly_full);
    let names: Vec<_> = full.map(|node| node.name.as_str()).collect();
    if !names.is_empty() {
        say!(
            "
The disk is nearly full on {}.
A group goes on without one such node. A group that cannot serves reads, but takes no new work.
Make room, or `hopwire drain` the node.",
            names.join(", ")
        );
    }
}

fn explain_certificates(cluster: &Cluster) {
    let date = cluster.rest.get("authority_expires").and_then(|date| date.as_str());
    let expires = date.and_then(|date| humantime::parse_rfc3339(date).ok()).map(clock::as_time);
    if let Some(warning) = expires.and_then(authority_warning) {
        say!("\nWarning: {warning}.");
    }
    let all = || cluster.nodes.iter().filter_map(|node| Some((node, node.certificate.as_ref()?)));
    if let Some(first) = all().map(|(_, it)| &it.expires).min()
        && !all().any(|(_, it)| it.signer)
    {
        say!(
            "
No node that is up can renew certificates, and clients will refuse the first at {first}.
Put ca.key beside ca.pem on two or three machines. They need no restart."
        );
    }
    let overdue = all().filter(|(_, it)| it.overdue);
    let lines = overdue.map(|(node, it)| format!("{} until {}", node.name, it.expires));
    list("Some certificates should have been renewed by now. They hold:", lines.collect());
}

fn list_storage_quotas(cluster: &Cluster) {
    let line = |ShortOfStorage { member, stored_bytes, quota_bytes }: &_| {
        let state = if stored_bytes >= quota_bytes { ", and IS REFUSED" } else { "" };
        format!(
            "{member} has stored {} of {}{state}",
            ByteSize(*stored_bytes),
            ByteSize(*quota_bytes)
        )
    };
    let lines = cluster.short_of_storage.iter().map(line).collect();
    list("These members need more storage, from `hopwire quota set MEMBER --storage SIZE`:", lines);
}

fn list_programs_on_earlier_engines(cluster: &Cluster) {
    let names = cluster.rest.get("on_earlier_engines").and_then(|names| names.as_array());
    let lines = names.into_iter().flatten().filter_map(|name| Some(name.as_str()?.to_owned()));
    let heading = "These TypeScript programs are on an earlier JavaScript engine, which can compute wrong values that no audit finds.
Build each again with this release, and deploy it:";
    list(heading, lines.collect());
}

fn explain_detours(cluster: &Cluster) {
    let lines = cluster.nodes.iter().flat_map(|node| {
        let line =
            |Detour { to, through }: &_| format!("{} reaches {to} through {through}", node.name);
        node.broken_links.iter().map(line)
    });
    list("Some links are down, so their traffic goes by way of a third node:", lines.collect());
}

fn explain_rejoins(cluster: &Cluster) {
    let lines = cluster.nodes.iter().filter_map(|node| {
        let waiting = node.replicas.iter().filter(|replica| !replica.waiting_for.is_empty());
        let mut peers: Vec<_> = waiting.clone().flat_map(|it| it.waiting_for.clone()).collect();
        peers.sort();
        peers.dedup();
        let (count, all) = (waiting.count(), node.replicas.len());
        let (name, peers) = (&node.name, peers.join(" and "));
        (count > 0).then(|| {
            format!("{name} waits to hear from {peers}, for {count} of its {all} replicas")
        })
    });
    let why = "A node that has started cannot tell whether its disk is current, so each replica first asks those that would know:";
    list(why, lines.collect());
}

/// Each node knows only that it differs from some others. Blame goes to those that differ from most.
fn explain_drift(cluster: &Cluster) {
    let mut gains = BTreeMap::<&str, BTreeMap<&str, i64>>::new();
    for node in &cluster.nodes {
        let peers = node.rest.get("drifting_peers").and_then(|peers| peers.as_object());
        for (peer, ppm) in peers.into_iter().flatten() {
            let ppm = ppm.as_i64().unwrap_or_default();
            gains.entry(peer).or_default().insert(&node.name, ppm);
            gains.entry(&node.name).or_default().insert(peer, -ppm);
        }
    }
    let mut lines = Vec::new();
    while let Some((node, others)) = gains.clone().into_iter().max_by_key(|(_, on)| on.len()) {
        let ppm = others.values().sum::<i64>() / others.len() as i64;
        let (verb, others) =
            (if ppm > 0 { "gains" } else { "loses" }, Vec::from_iter(others.into_keys()));
        lines.push(format!("{node} {verb} {} ppm against {}", ppm.abs(), others.join(", ")));
        gains.retain(|&other, on| {
            on.remove(node);
            other != node && !on.is_empty()
        });
    }
    let heading = "These machines' clocks drift further than the 200 ppm that is assumed. Time may stop, or a request miss
what came just before it. Stop those nodes, and mend their clock source or drain them:";
    list(heading, lines);
}

fn name_wrong_clocks(cluster: &Cluster) {
    let named = cluster.nodes.iter().filter_map(|node| node.rest.get("wrong_clock")?.as_str());
    for name in std::collections::BTreeSet::from_iter(named) {
        say!("\nThe monotonic clock of {name} seems wrong. If that lasts, replace its machine.");
    }
}

/// The largest that any witness sees.
pub fn wall_offset(cluster: &Cluster) -> Option<WallOffset> {
    let offsets = cluster.nodes.iter().filter_map(|node| node.rest.get("wall_offset").cloned());
    let offsets = offsets.filter_map(|offset| serde_json::from_value(offset).ok());
    offsets.max_by_key(|offset: &WallOffset| offset.ahead_ms.unsigned_abs())
}

fn explain_wall_offset(cluster: &Cluster) {
    if let Some(offset) = wall_offset(cluster).filter(WallOffset::is_large) {
        say!("\n{offset}");
    }
}

fn describe_backup(cluster: &Cluster) {
    if cluster.rest.contains_key("went_back") {
        say!(
            "\nThe cluster has gone back in time: a backup has history that the cluster no longer has.\n\
             Run `hopwire halt`, keep that backup, and make a new cluster from it with `hopwire restore`."
        );
    } else if let Some(backup) = cluster.rest.get("backup")
        && let (Some(time), Some(lag_ms)) = (backup["time"].as_str(), backup["lag_ms"].as_f64())
    {
        say!("\nThe backup is complete through {time}, {:.1} s ago.", lag_ms / 1e3);
    }
}

fn list_archive_failures(cluster: &Cluster) {
    let lines = replicas(cluster).filter_map(|(node, replica)| {
        let failure = replica.rest.get("archive_failure")?.as_str()?;
        let waiting = replica.rest.get("files_to_archive")?;
        Some(format!("{}, with {waiting} files to archive: {failure}", location(node, replica)))
    });
    let heading = "The archive is failing. Commits go on, but old reads may fail, and history piles up on the disks:";
    list(heading, lines.collect());
}

fn list_damage(cluster: &Cluster) {
    let mut lines = Vec::new();
    let logs = cluster.nodes.iter().map(|node| (node, node.rest.get("log"), "its log".into()));
    let stores =
        replicas(cluster).map(|(node, it)| (node, it.rest.get("disk"), group_name(it.controller)));
    for (Node { name, .. }, disk, part) in stores.chain(logs) {
        let Some(disk) = disk else { continue };
        if let Some(segment) = disk["diverged_at"].as_u64() {
            lines.push(format!(
                "{name} CANNOT REPAIR a history that differs from a peer's by segment {segment} ({part})"
            ));
        }
        if let Some(repaired @ 1..) = disk["repaired"].as_u64() {
            lines.push(format!("{name} has repaired {repaired} damaged places ({part})"));
        }
        for damage in disk["damage"].as_array().into_iter().flatten() {
            let state =
                if damage["unrepairable"] == true { "CANNOT REPAIR" } else { "is repairing" };
            let what = damage["what"].as_str().unwrap_or("");
            lines.push(format!("{name} {state} {what} ({part})"));
        }
    }
    lines.sort_by_key(|line| !line.contains("CANNOT REPAIR"));
    list("Disks have been damaged. Empty no disk of a group that has damage to repair:", lines);
}

fn list_holds_in_doubt(cluster: &Cluster) {
    let mut attempts: Vec<_> = replicas(cluster)
        .flat_map(|(node, replica)| replica.in_doubt.iter().map(move |held| (node, replica, held)))
        .collect();
    if attempts.is_empty() {
        let scope =
            if cluster.nodes.iter().all(|node| node.up) { "" } else { " on the nodes that are up" };
        return say!("\nNothing is in doubt{scope}.");
    }
    attempts.sort_by_key(|(.., held)| std::cmp::Reverse(held.waited_ms));
    let rows = attempts.iter().take(LINES_MAX).map(|(node, replica, held)| {
        let awaited: Vec<_> = held.waiting_for.iter().map(|&id| group_name(Some(id))).collect();
        let (on, waited) = (location(node, replica), span(held.waited_ms));
        [on, held.attempt.clone(), waited, awaited.join(", "), held.holds.join(" ")]
    });
    say!(
        "\nThe oldest attempts in doubt. Their holds stay until the directory or the awaited controllers answer:"
    );
    say!("{:2}", Table::new(["AT", "ATTEMPT", "WAITED", "WAITS FOR", "HOLDS"], rows));
    mention_the_rest(attempts.len());
}

fn count_refused_letters(cluster: &Cluster) {
    let leaders = replicas(cluster).filter(|(_, replica)| replica.leader);
    // A deposed leader may not know it yet.
    let counts = BTreeMap::from_iter(leaders.map(|(_, it)| (it.controller, it.letters_refused)));
    if let count @ 1.. = counts.values().sum::<i64>() {
        say!(
            "\nRefused letters: {count}. Nothing tries them again. See `hopwire letters --refused`."
        );
    }
}

fn list_blocked_letters(cluster: &Cluster) {
    let mut letters: Vec<_> = replicas(cluster)
        .flat_map(|(node, it)| it.blocked_letters.iter().map(|letter| (location(node, it), letter)))
        .collect();
    if letters.is_empty() {
        return;
    }
    letters.sort_by_key(|(_, letter)| std::cmp::Reverse(letter.waited_ms));
    let rows = letters.iter().take(LINES_MAX).map(|(on, blocked)| {
        let BlockedLetter { letter, waited_ms, behind, reason } = (*blocked).clone();
        [on.clone(), letter, span(waited_ms), behind.to_string(), reason]
    });
    say!(
        "\nThe oldest blocked letters. Each is tried until it arrives, and holds up those behind it:"
    );
    say!("{:2}", Table::new(["AT", "LETTER", "WAITED", "BEHIND", "BECAUSE"], rows));
    mention_the_rest(letters.len());
}

fn list(heading: &str, lines: Vec<String>) {
    if !lines.is_empty() {
        say!("\n{heading}");
        lines.iter().take(LINES_MAX).for_each(|line| say!("  {line}"));
        mention_the_rest(lines.len());
    }
}

fn mention_the_rest(count: usize) {
    if count > LINES_MAX {
        say!("  and {} more, which --json lists", count - LINES_MAX);
    }
}

fn location(node: &Node, replica: &ReplicaStatus) -> String {
    format!("{} on {}", group_name(replica.controller), node.name)
}

fn span(milliseconds: u64) -> String {
    format!("{:.1?}", Duration::from_millis(milliseconds))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_drain_waits_unless_a_replica_is_leaving_its_node() {
        let (from, to) = (vec!["a".into()], vec!["b".into()]);
        let moves = [Move { controller: None, from, to, reason: "drain".into() }];
        assert_eq!(left_by_none(["a", "b", "c"], &moves), ["b", "c"]);
    }
}

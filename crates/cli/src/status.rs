//! `hopwire status`: a line for each node, one for each group, and then what needs attention.

mod notices;
mod outages;

use std::process::ExitCode;

use anyhow::Result;
use hopwire_client::{Cluster, Node, ReplicaStatus};

pub use self::notices::wall_offset;
use crate::connection::Reporting;
use crate::output::{Table, say_json};

/// Beyond so many groups, only the worst are shown.
const GROUPS_SHOWN_MAX: usize = 24;

#[derive(clap::Args)]
pub struct Args {
    /// Show every group, however many there are
    #[arg(long)]
    all: bool,
    /// Show only the nodes, with their addresses, and no group
    #[arg(long, conflicts_with = "all")]
    nodes: bool,
    #[command(flatten)]
    reporting: Reporting,
}

pub async fn run(Args { all, nodes, reporting }: Args) -> Result<ExitCode> {
    let cluster = reporting.client()?.cluster().await?;
    if reporting.json {
        say_json(&cluster)?;
        return Ok(ExitCode::SUCCESS);
    }
    say!("{}\n\n{}", headline(&cluster), node_table(&cluster));
    if !nodes {
        show_groups(&cluster, all);
    }
    if let Some(unconfirmed) = &cluster.unconfirmed {
        say!("\n{}", crate::reboots::explain(unconfirmed));
    } else if cluster.closed {
        say!(
            "\nThe cluster is CLOSED, so no send runs and no letter is delivered. `hopwire open` opens it."
        );
    }
    crate::upgrade::explain(&cluster);
    notices::show(&cluster);
    outages::show(&cluster);
    Ok(ExitCode::SUCCESS)
}

fn headline(
    Cluster { controllers, placement, link_delay_ms, nodes, protocol, .. }: &Cluster,
) -> String {
    let ready = nodes.iter().filter(|node| node.ready).count();
    let mut line = format!(
        "{ready} of {} nodes are ready. {controllers} controllers, {placement}",
        nodes.len()
    );
    if *link_delay_ms > 0.0 {
        line += &format!(", with {link_delay_ms} ms added between regions");
    }
    format!("{line}. Protocol {protocol}.")
}

fn node_table(cluster: &Cluster) -> Table<9> {
    let rows = cluster.nodes.iter().map(|node| {
        let state = match node {
            Node { revoked: true, .. } => "REVOKED",
            Node { up: false, .. } => "DOWN",
            Node { ready: false, .. } => "NOT READY",
            Node { disk_nearly_full: true, .. } => "DISK FULL",
            Node { draining: true, .. } => "draining",
            Node { service: Some(_), .. } => "stepped aside",
            _ => "ready",
        };
        let Node { name, region, url, replicas, .. } = node;
        let leaders = replicas.iter().filter(|replica| replica.leader).count();
        let [held, leaders] = [replicas.len(), leaders].map(|count| count.to_string());
        let [busy, requests] = node.load.map_or_else(Default::default, |load| {
            [format!("{:.0}%", 100.0 * load.busy), load.requests_per_second.to_string()]
        });
        let build = node.build.as_ref().map(|it| it.version.clone()).unwrap_or_default();
        [
            name.clone(),
            region.clone(),
            state.into(),
            held,
            leaders,
            busy,
            requests,
            url.clone(),
            build,
        ]
    });
    Table::new(
        ["NODE", "REGION", "STATE", "REPLICAS", "LEADS", "BUSY", "REQUESTS/S", "URL", "BUILD"],
        rows,
    )
}

fn show_groups(cluster: &Cluster, all: bool) {
    let groups = cluster.groups().into_iter();
    let mut rows: Vec<_> = groups.map(|group| group_row(cluster, group)).collect();
    let (count, well) = (rows.len(), rows.iter().filter(|[_, health, ..]| health == "ok").count());
    let is_abridged = !all && count > GROUPS_SHOWN_MAX;
    if is_abridged {
        rows.retain(|[_, health, ..]| health != "ok");
        rows.sort_by_key(|[_, health, ..]| health == "degraded");
        rows.truncate(GROUPS_SHOWN_MAX);
    }
    if !rows.is_empty() {
        say!("\n{}", Table::new(["GROUP", "HEALTH", "REPLICAS", "", ""], rows));
    }
    if is_abridged {
        say!("\n{well} of {count} groups are ok. --all lists every one.");
    }
}

fn group_row(cluster: &Cluster, group: Option<u16>) -> [String; 5] {
    let replicas: Vec<_> = cluster.replicas_of(group).collect();
    let members = || replicas.iter().filter(|(_, it)| !it.arriving).map(|(node, _)| node);
    let has_full_disk = members().any(|node| node.disk_nearly_full);
    let health = if !replicas.iter().any(|(_, replica)| replica.leader) {
        "NO LEADER"
    } else if has_full_disk && members().filter(|it| it.disk_nearly_full || !it.up).count() > 1 {
        "DISK FULL"
    } else if has_full_disk
        || replicas.iter().any(|(_, it)| (!it.ready || it.demoted) && !it.arriving)
    {
        "degraded"
    } else {
        "ok"
    };
    let describe = |&(node, replica): &(&Node, _)| format!("{} {}", node.name, role(node, replica));
    let mut cells = replicas.iter().map(describe);
    let [a, b] = [(); 2].map(|()| cells.next().unwrap_or_default());
    [group_name(group), health.into(), a, b, Vec::from_iter(cells).join("  ")]
}

fn role(node: &Node, replica: &ReplicaStatus) -> &'static str {
    match replica {
        _ if !node.up => "DOWN",
        ReplicaStatus { arriving: true, .. } => "arriving",
        ReplicaStatus { running: false, .. } => "STOPPED",
        _ if !replica.waiting_for.is_empty() => "REJOINING",
        ReplicaStatus { ready: false, .. } => "NOT READY",
        ReplicaStatus { demoted: true, .. } => "DEMOTED",
        ReplicaStatus { leader: true, .. } => "leader",
        _ => "follower",
    }
}

fn group_name(controller: Option<u16>) -> String {
    controller.map_or("directory".into(), |controller| format!("controller {controller}"))
}

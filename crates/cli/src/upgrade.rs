//! `hopwire upgrade`: how far an upgrade has come, and the order to finish it.

use std::process::ExitCode;

use anyhow::Result;
use hopwire_client::{Build, Cluster, Node};
use serde_json::json;

use crate::connection::Reporting;
use crate::output::{Table, say_json};

#[derive(clap::Args)]
pub struct Args {
    /// [default: only show each node's build]
    action: Option<Action>,
    #[command(flatten)]
    reporting: Reporting,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Action {
    /// Use the nodes' newest protocol. No node can then go back to a build that lacks it
    Finish,
}

impl Args {
    pub fn only_reads(&self) -> bool {
        self.action.is_none()
    }
}

pub async fn run(Args { action, reporting }: Args) -> Result<ExitCode> {
    let client = reporting.client()?;
    let cluster = client.cluster().await?;
    let Some(Action::Finish) = action else { return show(&cluster, reporting.json) };
    let protocol = client.finish_upgrade(newest(&cluster)).await?;
    if reporting.json {
        say_json(&json!({ "protocol": protocol }))?;
    } else if protocol > cluster.protocol {
        say!("The upgrade is finished. The cluster uses protocol {protocol}.");
    } else {
        say!(
            "The cluster already uses protocol {protocol}, and no node that is up has a newer one."
        );
    }
    Ok(ExitCode::SUCCESS)
}

fn show(cluster: &Cluster, as_json: bool) -> Result<ExitCode> {
    let Cluster { protocol, protocol_required, nodes, .. } = cluster;
    if as_json {
        let nodes =
            Vec::from_iter(nodes.iter().map(|it| json!({"name": it.name, "build": it.build})));
        say_json(
            &json!({"protocol": protocol, "protocol_required": protocol_required, "nodes": nodes}),
        )?;
    } else {
        let table = Table::new(["NODE", "BUILD", "PROTOCOLS"], nodes.iter().map(row));
        say!("The cluster uses protocol {protocol}.\n\n{table}");
        explain(cluster);
    }
    Ok(ExitCode::SUCCESS)
}

fn row(Node { name, build, revoked, .. }: &Node) -> [String; 3] {
    let Some(Build { version, oldest_protocol, newest_protocol }) = build else {
        return [name.clone(), if *revoked { "REVOKED" } else { "DOWN" }.into(), String::new()];
    };
    let speaks = hopwire_machine::Protocols { oldest: *oldest_protocol, newest: *newest_protocol };
    [name.clone(), version.clone(), speaks.to_string()]
}

/// Says what is left to do, if an upgrade is under way.
pub fn explain(cluster: &Cluster) {
    let (next, required) = (newest(cluster), cluster.protocol_required);
    let nodes = || cluster.nodes.iter().filter(|node| !node.revoked);
    let upgraded = nodes().flat_map(|it| &it.build).filter(|it| it.newest_protocol == next).count();
    if required > cluster.protocol {
        say!(
            "
An upgrade is half finished. Every node needs a build that speaks protocol {required}.
Once all are up, run `hopwire upgrade finish` again."
        );
    } else if next > cluster.protocol {
        say!(
            "
An upgrade is under way, and {upgraded} of {} nodes speak protocol {next}. Any can still go back.
Once all do, run `hopwire upgrade finish`.",
            nodes().count()
        );
    }
}

fn newest(cluster: &Cluster) -> u32 {
    let builds = cluster.nodes.iter().flat_map(|node| &node.build);
    builds.map(|build| build.newest_protocol).fold(cluster.protocol_required, u32::max)
}

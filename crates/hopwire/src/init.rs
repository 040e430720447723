//! `hopwire init`: everything that a new cluster's machines need.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hopwire_local::ClusterFolder;
use hopwire_model::{NodeId, Placement, REGIONS, REPLICAS, Topology};
use hopwire_node::config::{CONTROLLERS_MAX, ClusterConfig, NodeAddress};
use hopwire_node::tls::seat_name;
use serde_json::{Value, json};

use crate::hosts::{self, parse_host};
use crate::output::{Table, say_json};

pub const DEFAULT_PORT: u16 = 7400;

#[derive(clap::Args)]
pub struct Args {
    /// The folder to write
    #[arg(long)]
    dir: PathBuf,
    /// Each has three replicas, and so has the directory. It cannot change later
    #[arg(long, default_value_t = 3, value_parser = controllers_parser())]
    controllers: u16,
    /// `spread` puts a controller's replicas in three regions, `homed` in one
    #[arg(long, default_value = "spread", value_parser = parse_placement)]
    placement: Placement,
    /// How long an idempotency key is remembered [default: 1day]
    #[arg(long, value_parser = hopwire_node::config::parse_span)]
    receipt_retention: Option<Duration>,
    #[command(flatten)]
    machines: Machines,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

/// Where a new cluster's nodes run, and how they reach each other.
#[derive(clap::Args)]
pub struct Machines {
    /// The machines, with commas between. The 1st, 4th, 7th... are in region 0, the 2nd, 5th... in
    /// region 1, and so on. A region's nodes are dealt out in turn to its machines
    #[arg(long, value_delimiter = ',', default_value = "127.0.0.1", value_parser = parse_host)]
    hosts: Vec<String>,
    /// The same list from a file, one machine to a line. `#` begins a comment
    #[arg(long, value_name = "FILE", conflicts_with = "hosts")]
    hosts_file: Option<PathBuf>,
    /// Places one node by hand, as in c2-a=10.0.0.7:7400. May be repeated
    #[arg(long = "node", value_name = "NAME=HOST:PORT", value_parser = parse_seat)]
    nodes: Vec<(String, NodeAddress)>,
    /// A machine's first port. Each node takes two: one for clients, and the next for its peers
    #[arg(long, default_value_t = DEFAULT_PORT)]
    port: u16,
    // Gains secrecy and authentic peers, for 3% more CPU, and with tokens 12.8% of the sustained
    // rate; the gain was not measured. Off on loopback alone, where nothing leaves the machine.
    // Turn it on if others use the machine, or to try certificates. See journal/what-tls-costs.md.
    /// Use TLS on loopback too. To sign with your own authority, first put its ca.pem and ca.key in
    /// DIR/tls
    #[arg(long)]
    tls: bool,
    // Gains 3% of the CPU, and at most the 12.8% of the sustained rate that TLS and tokens cost
    // together. Off because tokens then cross the network in the clear. Turn it on only for a test
    // cluster on a private network. See journal/what-tls-costs.md.
    /// Go without TLS off loopback. Whoever is on the network can then read tokens and move money
    #[arg(long, conflicts_with = "tls")]
    no_tls: bool,
    // Gains the waits and conflicts of real distance on one machine; there is no figure to measure.
    // Off because it only slows a cluster. Turn it on to test or measure: the recorded figures use
    // 30 ms. See journal/the-main-job.md.
    /// For rehearsals: a delay added one way between regions
    #[arg(long, default_value = "0s", value_parser = hopwire_node::config::parse_span)]
    link_delay: Duration,
    // Gains partitions on demand, with no firewall; there is no figure to measure. Off because an
    // operator's token could then cut the cluster apart. Turn it on for drills, and never with real
    // money. See journal/the-console.md.
    /// For rehearsals: lets the operator cut links between nodes
    #[arg(long)]
    rehearsal: bool,
}

impl Machines {
    /// A configuration with a fresh identity, and its operator's token.
    pub fn configure(
        &self,
        topology: Topology,
        receipt_retention: Option<Duration>,
    ) -> Result<(ClusterConfig, String)> {
        let mut addresses = deal(topology, &hosts(self)?, self.port)?;
        for (name, address) in &self.nodes {
            let node = topology.node_named(name);
            let node = node.with_context(|| format!("this cluster has no node named {name:?}"))?;
            addresses.insert(node, address.clone());
        }
        let (mut config, token) =
            ClusterConfig::generate(topology, |node| addresses[&node].clone())?;
        if self.tls || self.no_tls {
            config.set_tls(Some(self.tls));
        }
        config.link_delay = self.link_delay;
        config.rehearsal = self.rehearsal;
        config.receipt_retention = receipt_retention.unwrap_or(config.receipt_retention);
        Ok((config, token))
    }
}

pub fn run(args: Args) -> Result<ExitCode> {
    let topology = Topology { controllers: args.controllers, placement: args.placement };
    let (config, token) = args.machines.configure(topology, args.receipt_retention)?;
    let folder = ClusterFolder::new(&args.dir)?;
    folder.found(&config, &token)?;
    warn_of_shared_machines(&config);
    if args.json {
        say_json(&describe_as_json(&folder, &config)?)?
    } else {
        describe(&folder, &config)
    }
    Ok(ExitCode::SUCCESS)
}

pub fn controllers_parser() -> clap::builder::RangedI64ValueParser<u16> {
    clap::value_parser!(u16).range(1..=i64::from(CONTROLLERS_MAX))
}

pub fn parse_placement(text: &str) -> Result<Placement, &'static str> {
    match text {
        "spread" => Ok(Placement::Spread),
        "homed" => Ok(Placement::Homed),
        _ => Err("write spread or homed"),
    }
}

/// `HOST` or `HOST:PORT`. The port is for clients, and the next one for peers.
pub fn parse_address(text: &str) -> Result<NodeAddress> {
    let text = text.trim();
    let (host, port) = match text.rsplit_once(':').filter(|_| !text.ends_with(']')) {
        Some((host, port)) => (host, port.parse().context("the port is not a number")?),
        None => (text, DEFAULT_PORT),
    };
    let address =
        NodeAddress::new(host, port.checked_add(1).context("the port is too high")?, port);
    address.http_socket()?;
    Ok(address)
}

fn parse_seat(text: &str) -> Result<(String, NodeAddress)> {
    let (name, address) = text.split_once('=').context("write it as NAME=HOST:PORT")?;
    Ok((name.to_owned(), parse_address(address)?))
}

fn hosts(args: &Machines) -> Result<Vec<String>> {
    args.hosts_file.as_deref().map_or_else(|| Ok(args.hosts.clone()), hosts::read)
}

/// Gives each node a machine in its region, and the next two free ports there.
fn deal(
    topology: Topology,
    hosts: &[String],
    first_port: u16,
) -> Result<BTreeMap<NodeId, NodeAddress>> {
    ensure!(!hosts.is_empty(), "the list of hosts is empty");
    let mut regions: [_; REGIONS as usize] = std::array::from_fn(|region| {
        hosts.iter().skip(region % hosts.len()).step_by(REGIONS.into()).cycle()
    });
    let mut next_ports = BTreeMap::new();
    let mut addresses = BTreeMap::new();
    for node in topology.nodes() {
        let host =
            regions[usize::from(topology.region(node).0)].next().expect("a cycle never ends");
        let port = next_ports.entry(host).or_insert(first_port);
        let next = port.checked_add(2).context("the ports run out; choose a lower --port")?;
        addresses.insert(node, NodeAddress::new(host, *port + 1, *port));
        *port = next;
    }
    Ok(addresses)
}

pub fn warn_of_shared_machines(config: &ClusterConfig) {
    let shares_a_machine = |node: &NodeId| {
        let sockets =
            (0..REPLICAS).flat_map(|replica| config.address(node.sibling(replica)).peer_socket());
        sockets.map(|(host, _)| host).collect::<BTreeSet<_>>().len() < REPLICAS.into()
    };
    if let Some(node) = config.topology().nodes().find(shares_a_machine) {
        eprintln!(
            "warning: replicas in the group of {node} share a machine, so its loss can stop that group; give more --hosts"
        );
    }
}

pub fn describe(folder: &ClusterFolder, config: &ClusterConfig) {
    let rows = config.topology().nodes().map(|node| {
        let NodeAddress { peer, url } = config.address(node).clone();
        [node.to_string(), config.topology().region(node).0.to_string(), url, peer]
    });
    let keys = "
  tls/ca.pem      copy it to every machine, into tls/, and to every client: HOPWIRE_CA
  tls/NAME.*      move each pair to its machine, into tls/: they prove that it holds that seat
  tls/ca.key      for you alone: `hopwire certify` needs it when a machine is replaced";
    say!(
        "{}

Wrote {}:
  cluster.toml    copy it to every machine, and keep it private: it holds the key that nodes share
  nodes/NAME/     move each to its machine: it is that node's founding disk
  operator.token  for you alone: HOPWIRE_TOKEN{}

Then, on each machine:
  hopwire node --name NAME --config cluster.toml --data-dir nodes/NAME",
        Table::new(["NODE", "REGION", "URL", "PEER"], rows),
        folder.path().display(),
        if config.uses_tls() { keys } else { "" },
    );
}

pub fn describe_as_json(folder: &ClusterFolder, config: &ClusterConfig) -> Result<Value> {
    let nodes = config.topology().nodes().map(|node| {
        let (name, address) = (node.to_string(), config.address(node));
        Ok(json!({
            "name": name,
            "controller": node.controller(),
            "region": config.topology().region(node),
            "host": address.peer_socket()?.0,
            "url": address.url,
            "peer": address.peer,
            "certificate_name": seat_name(node, config.cluster_id),
            "data_dir": folder.data_dir(&name).to_string_lossy(),
        }))
    });
    Ok(json!({
        "config": folder.config_path().to_string_lossy(),
        "token_file": folder.token_path().to_string_lossy(),
        "ca": config.uses_tls().then(|| folder.keys().authority().display().to_string()),
        "nodes": nodes.collect::<Result<Vec<_>>>()?,
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hosts_dealt(
        controllers: u16,
        placement: Placement,
        machines: usize,
    ) -> Vec<(NodeId, usize)> {
        let hosts: Vec<_> = (0..machines).map(|index| format!("m{index}")).collect();
        let addresses = deal(Topology { controllers, placement }, &hosts, DEFAULT_PORT).unwrap();
        let machine = |address: NodeAddress| address.peer_socket().unwrap().0[1..].parse().unwrap();
        addresses.into_iter().map(|(node, address)| (node, machine(address))).collect()
    }

    #[test]
    fn with_a_machine_for_each_node_none_is_shared_or_in_the_wrong_region() {
        for placement in [Placement::Spread, Placement::Homed] {
            let topology = Topology { controllers: 60, placement };
            let dealt = hosts_dealt(60, placement, 183);
            assert!(
                dealt
                    .iter()
                    .all(|&(node, machine)| usize::from(topology.region(node).0) == machine % 3)
            );
            assert_eq!(
                dealt.iter().map(|(_, machine)| machine).collect::<BTreeSet<_>>().len(),
                183
            );
        }
    }

    #[test]
    fn on_three_machines_each_group_has_a_replica_on_each() {
        let dealt = hosts_dealt(5, Placement::Spread, 3);
        assert!(dealt.iter().all(|&(node, machine)| usize::from(node.replica()) == machine));
    }
}

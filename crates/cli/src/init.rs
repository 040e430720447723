//! `hopwire init`: everything that a new cluster's machines need.

mod hosts;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use hopwire_local::ClusterFolder;
use hopwire_machine::config::{ArchiveConfig, ArchiveUrl, PersonalConfig};
use hopwire_machine::config::{ClusterConfig, NodeAddress, NodeConfig};
use hopwire_machine::tls::{authority_warning, dns_name};
use hopwire_model::{GroupId, Layout, NodeId, Placement, REPLICAS};
use serde_json::{Value, json};

pub use self::hosts::parse_address;
use self::hosts::{DEFAULT_PORT, Host, PlannedNode};
use crate::output::{Table, say_json};

#[derive(clap::Args)]
pub struct Args {
    /// The folder to write
    #[arg(long)]
    dir: PathBuf,
    /// Each has replicas on three of the nodes [default: as many as there are nodes]
    #[arg(long)]
    controllers: Option<u16>,
    /// `spread` puts a controller's replicas in different regions, `homed` in one
    #[arg(long, default_value = "spread", value_parser = parse_layout)]
    placement: Layout,
    /// How long an idempotency key is remembered [default: 1day]
    #[arg(long, value_parser = hopwire_model::parse_span)]
    receipt_retention: Option<Duration>,
    /// How far from its date a dated id can be created. It can never be changed [default: 1h]
    #[arg(long, value_name = "DURATION", value_parser = hopwire_model::parse_span)]
    dated_id_window: Option<Duration>,
    #[command(flatten)]
    machines: Machines,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

/// Where a new cluster runs, and how its nodes reach each other.
#[derive(clap::Args)]
pub struct Machines {
    /// The machines, with commas between, each as [[NAME@]REGION=]HOST[:PORT]. For example
    /// ams=10.0.0.1,fra=10.1.0.1,db7@lon=10.2.0.1:7500. A node with no name is REGION-1, REGION-2...
    #[arg(long, value_delimiter = ',', default_value = "127.0.0.1")]
    hosts: Vec<Host>,
    /// The same list from a file, one machine to a line. `#` begins a comment
    #[arg(long, value_name = "FILE", conflicts_with = "hosts")]
    hosts_file: Option<PathBuf>,
    /// Processes, dealt out to the machines in turn [default: one for each, and 3 at least]
    #[arg(long)]
    nodes: Option<u16>,
    /// If the machines name no regions, the nodes are dealt out in turn to this many
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..))]
    regions: u8,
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
    pub no_tls: bool,
    /// How long a node's certificate lasts. It is renewed after a third of that [default: 7days]
    #[arg(long, value_parser = hopwire_model::parse_span)]
    certificate_lifetime: Option<Duration>,
    /// Where old history goes, so that the disks do not fill: s3://BUCKET/PREFIX, or a folder that
    /// every node has mounted [default: none, and all history stays on the nodes]
    #[arg(long, value_name = "URL", value_parser = ArchiveUrl::from_argument)]
    archive: Option<ArchiveUrl>,
    /// Where personal data is kept, so that it can be erased: s3://BUCKET/PREFIX, or a folder that
    /// every node has mounted [default: none, and the nodes take no personal data]
    #[arg(long, value_name = "URL", value_parser = ArchiveUrl::from_argument)]
    personal: Option<ArchiveUrl>,
    // Gains the waits and conflicts of real distance on one machine; there is no figure to measure.
    // Off because it only slows a cluster. Turn it on to test or measure: the recorded figures use
    // 30 ms. See journal/the-main-job.md.
    /// For rehearsals: a delay added one way between regions
    #[arg(long, default_value = "0s", value_parser = hopwire_model::parse_span)]
    link_delay: Duration,
    // Gains partitions on demand, with no firewall; there is no figure to measure. Off because an
    // operator's token could then cut the cluster apart. Turn it on for drills, and never with real
    // money. See journal/the-console.md.
    /// For rehearsals: lets the operator cut links between nodes
    #[arg(long)]
    rehearsal: bool,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let nodes = args.machines.plan(REPLICAS.into())?;
    let controllers = args.controllers.unwrap_or(nodes.len().try_into()?);
    let (mut config, token) = args.machines.configure(&nodes, controllers, args.placement)?;
    config.receipt_retention = args.receipt_retention.unwrap_or(config.receipt_retention);
    config.dated_id_window = args.dated_id_window.unwrap_or(config.dated_id_window);
    let folder = ClusterFolder::new(&args.dir)?;
    folder.found(&mut config, &token)?;
    warn_of_shared_machines(&config);
    warn_of_authority(&folder, &config);
    ask_for_archive(&folder, &config);
    if args.json {
        say_json(&describe_as_json(&folder, &config)?)?
    } else {
        describe(&folder, &config)
    }
    Ok(ExitCode::SUCCESS)
}

impl Machines {
    /// Unless told how many, a sole machine gets `alone` nodes.
    pub fn plan(&self, alone: u16) -> Result<Vec<PlannedNode>> {
        let hosts =
            self.hosts_file.as_deref().map_or_else(|| Ok(self.hosts.clone()), hosts::read)?;
        let least = if hosts.len() == 1 { alone } else { REPLICAS.into() };
        let count = self.nodes.unwrap_or(least.max(hosts.len().try_into()?));
        hosts::plan(&hosts, count, self.regions, self.port)
    }

    /// With the operator's token.
    pub fn configure(
        &self,
        nodes: &[PlannedNode],
        controllers: u16,
        layout: Layout,
    ) -> Result<(ClusterConfig, String)> {
        let names = nodes.iter().map(|node| (&*node.name, &*node.region));
        let placement = Placement::found(names, controllers, layout)?;
        let address_of = |node: NodeId| nodes[usize::from(node.0)].address.clone();
        let (mut config, token) = ClusterConfig::generate(&placement, layout, address_of)?;
        if self.tls || self.no_tls {
            config.set_tls(Some(self.tls));
        }
        config.link_delay = self.link_delay;
        config.rehearsal = self.rehearsal;
        config.archive = self.archive.clone().map(ArchiveConfig::at);
        config.personal = self.personal.clone().map(PersonalConfig::at);
        config.certificate_lifetime =
            self.certificate_lifetime.unwrap_or(config.certificate_lifetime);
        Ok((config, token))
    }
}

pub fn parse_layout(text: &str) -> Result<Layout, &'static str> {
    match text {
        "spread" => Ok(Layout::Spread),
        "homed" => Ok(Layout::Homed),
        _ => Err("write spread or homed"),
    }
}

pub fn warn_of_shared_machines(config: &ClusterConfig) {
    let placement = config.placement();
    let shares_a_machine = |&group: &GroupId| {
        let nodes = placement.replicas(group).nodes();
        let sockets = nodes.flat_map(|node| config.address(node).peer_socket());
        sockets.map(|(host, _)| host).collect::<BTreeSet<_>>().len() < REPLICAS.into()
    };
    if let Some(group) = placement.groups().find(shares_a_machine) {
        eprintln!(
            "warning: replicas of {group} share a machine, so its loss can stop that group; give more --hosts"
        );
    }
}

pub fn warn_of_authority(folder: &ClusterFolder, config: &ClusterConfig) {
    let expires = config.nodes.first().and_then(|node| folder.keys().authority_expires(&node.name));
    if let Some(warning) = expires.and_then(authority_warning) {
        eprintln!("warning: {warning}");
    }
}

pub fn ask_for_archive(folder: &ClusterFolder, config: &ClusterConfig) {
    if let Some(archive) = folder.archive_folder(config).filter(|it| !it.exists()) {
        eprintln!(
            "Mount the archive, and then make the folder {} as the nodes' user. They archive nothing without it.",
            archive.display()
        );
    }
    if let Some(people) = folder.personal_folder(config).filter(|it| !it.exists()) {
        eprintln!(
            "Mount the store of personal data, and make the folder {} as the nodes' user unless it is there.",
            people.display()
        );
    }
}

pub fn describe(folder: &ClusterFolder, config: &ClusterConfig) {
    let placement = config.placement();
    let rows =
        config.nodes.iter().cloned().map(|NodeConfig { id, name, region, address, .. }| {
            let NodeAddress { peer, url } = address;
            [name, region, placement.groups_on(id).count().to_string(), url, peer]
        });
    let keys = "
  tls/ca.pem      copy it to every machine, into tls/, and to every client: HOPWIRE_CA
  tls/NAME.*      move each pair to its machine, into tls/: they prove that it is that node
  tls/ca.key      copy it to two or three machines, into tls/: they renew every node's certificate";
    say!(
        "{}

Wrote {}:
  cluster.toml    copy it to every machine, and keep it private: it holds the key that nodes share
  nodes/NAME/     move each to its machine: it is that node's founding disk
  operator.token  for you alone: HOPWIRE_TOKEN{}

Then, on each machine:
  hopwire node --name NAME --config cluster.toml --data-dir nodes/NAME",
        Table::new(["NODE", "REGION", "REPLICAS", "URL", "PEER"], rows),
        folder.path().display(),
        if config.uses_tls() { keys } else { "" },
    );
}

pub fn describe_as_json(folder: &ClusterFolder, config: &ClusterConfig) -> Result<Value> {
    let nodes = config.nodes.iter().map(|NodeConfig { name, region, address, .. }| {
        Ok(json!({
            "name": name,
            "region": region,
            "host": address.peer_socket()?.0,
            "url": address.url,
            "peer": address.peer,
            "certificate_name": dns_name(name, config.cluster_id),
            "data_dir": folder.data_dir(name).to_string_lossy(),
        }))
    });
    Ok(json!({
        "config": folder.config_path().to_string_lossy(),
        "token_file": folder.token_path().to_string_lossy(),
        "ca": config.uses_tls().then(|| folder.keys().authority().display().to_string()),
        "nodes": nodes.collect::<Result<Vec<_>>>()?,
    }))
}

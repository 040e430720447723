//! `hopwire node`: one node, in the foreground.

use std::io::IsTerminal;
use std::num::{NonZeroU64, NonZeroUsize};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use bytesize::ByteSize;
use hopwire_machine::DataDir;
use hopwire_machine::config::ClusterConfig;
use hopwire_machine::tls::{self, KeyFolder};
use hopwire_server::stderr::{self, Stderr};
use hopwire_server::{BootNotes, Confirmation, NodeOptions, OtlpEndpoint, TraceOptions};
use tracing_subscriber::EnvFilter;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    node: NodeArgs,
    /// Say that this other node's machine is gone for good, so that nothing waits for it. The cluster then revokes it.
    /// `hopwire status` says when that is needed. May be given several times. Ignored if the last start had it too
    #[arg(long, value_name = "NODE")]
    gone: Vec<String>,
    #[command(flatten)]
    evidence: crate::reboots::Args,
}

#[derive(clap::Args)]
pub struct NodeArgs {
    /// Which node this is, such as east-1
    #[arg(long)]
    pub name: String,
    /// The cluster's configuration, written by `hopwire init` or `join`
    #[arg(long, default_value = "cluster.toml")]
    pub config: PathBuf,
    /// This node's disk. If it is empty or damaged, its peers supply what it lacks
    #[arg(long)]
    pub data_dir: PathBuf,
    /// The folder with ca.pem, NAME.pem and NAME.key [default: tls, beside the configuration]
    #[arg(long, value_name = "DIR")]
    keys: Option<PathBuf>,
    /// A folder off this node's disk, where it notes which machines there are [default: cluster.notes, for cluster.toml]
    #[arg(long, value_name = "DIR")]
    notes: Option<PathBuf>,
    /// A folder that outlives this process, where it notes that its machine has not rebooted [default: /run/hopwire, or else one in /dev/shm]
    #[arg(long, env = "HOPWIRE_BOOT_NOTES", value_name = "DIR")]
    boot_notes: Option<PathBuf>,
    // Gains service with no operator after a power cut; there is no figure to measure. Off because
    // machines that were put back to snapshots then serve too, without what was acknowledged since.
    // Turn it on only for development, as `hopwire dev` does. See journal/reboots.md.
    /// For development: never close the cluster for this machine's reboots, even if it has gone back to a snapshot
    #[arg(long)]
    no_boot_notes: bool,
    /// Listen here, such as 0.0.0.0, and not on the host that the configuration names
    #[arg(long, value_name = "HOST")]
    pub listen: Option<String>,
    /// The one budget for all its replicas' caches and logs [default: 2GiB, or what fits in the memory of its machine or cgroup]
    #[arg(long, env = "HOPWIRE_MEMORY", value_name = "SIZE")]
    memory: Option<ByteSize>,
    /// The budget for programs' indexes, on top of --memory [default: a quarter of that]
    #[arg(long, env = "HOPWIRE_INDEX_MEMORY", value_name = "SIZE")]
    index_memory: Option<ByteSize>,
    /// How many cores to use [default: all]
    #[arg(long, env = "HOPWIRE_THREADS", value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Refuse new work while the disk has less free [default: 1GiB, or a quarter of a small disk]
    #[arg(long, env = "HOPWIRE_DISK_RESERVE", value_name = "SIZE")]
    disk_reserve: Option<ByteSize>,
    /// `json` writes one object a line. HOPWIRE_LOG sets the level, such as `debug`
    #[arg(long, env = "HOPWIRE_LOG_FORMAT", default_value = "text")]
    log_format: LogFormat,
    /// How fast to read the whole disk in the background, in search of damage. 0 turns that off
    #[arg(long, env = "HOPWIRE_SCRUB_MIB_PER_SECOND", default_value_t = 8, value_name = "MIB")]
    scrub_mib_per_second: u32,
    /// How many transactions a second to trace, besides those whose `traceparent` asks for it
    #[arg(long, env = "HOPWIRE_TRACES_PER_SECOND", default_value_t = TraceOptions::default().per_second)]
    traces_per_second: f64,
    /// An OpenTelemetry collector to send traces to, such as http://localhost:4318
    #[arg(long, env = "HOPWIRE_OTLP_ENDPOINT", value_name = "URL")]
    otlp_endpoint: Option<OtlpEndpoint>,
    /// The exit code after SIGTERM or SIGINT. A retired node always ends with 0, so any other code
    /// lets a supervisor tell the two apart
    #[arg(long, env = "HOPWIRE_STOP_CODE", default_value_t = 0, value_name = "CODE")]
    stop_code: u8,
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

impl NodeArgs {
    pub fn keys(&self) -> KeyFolder {
        self.keys.clone().map_or_else(|| KeyFolder::beside(&self.config), KeyFolder)
    }

    /// The options without which another start would not be the same node in the same place.
    pub fn places(&self) -> String {
        let Self { name, config, data_dir, keys, notes, boot_notes, listen, .. } = self;
        let path = |it: &PathBuf| it.display().to_string();
        let options = [
            ("name", Some(name.clone())),
            ("config", Some(path(config))),
            ("data-dir", Some(path(data_dir))),
            ("keys", keys.as_ref().map(path)),
            ("notes", notes.as_ref().map(path)),
            ("listen", listen.clone()),
            ("boot-notes", boot_notes.as_ref().map(path)),
        ];
        let given = options.into_iter().filter_map(|(name, it)| Some(format!("--{name} {}", it?)));
        Vec::from_iter(given).join(" ")
    }
}

pub fn run(args: Args) -> Result<ExitCode> {
    let config = ClusterConfig::load(&args.node.config)?;
    let confirmation = args.evidence.confirmation(&config)?;
    serve(args.node, config, args.gone, confirmation)
}

pub fn serve(
    args: NodeArgs,
    config: ClusterConfig,
    gone: Vec<String>,
    confirmation: Option<Confirmation>,
) -> Result<ExitCode> {
    crate::interrupt::ignore_reloads()?;
    let node = config.node_named(&args.name)?;
    stderr::stop_waiting()?;
    log_to_stderr(args.log_format);
    crate::huge_code::ask_for_it();
    if tls::is_exposed(&args.config) {
        let path = args.config.display();
        tracing::warn!("others can read the cluster's secret in {path}; run `chmod 600` on it");
    }
    let traces =
        TraceOptions { per_second: args.traces_per_second, endpoint: args.otlp_endpoint.clone() };
    let disk_reserve = args.disk_reserve.map(|size| size.0);
    let memory = args.memory.map(|size| size.0);
    let index_memory = args.index_memory.map(|size| size.0);
    let scrub_bytes_per_second = NonZeroU64::new(u64::from(args.scrub_mib_per_second) << 20);
    let config_folder = args.config.parent().map(Into::into).unwrap_or_default();
    // A copy of the cluster may be run from another file in the same folder.
    let notes_folder = args.notes.clone().unwrap_or_else(|| args.config.with_extension("notes"));
    let boot_notes = match args.no_boot_notes {
        true => BootNotes::Nowhere,
        false => args.boot_notes.clone().map_or(BootNotes::Usual, BootNotes::In),
    };
    let (keys, NodeArgs { data_dir, listen, threads, stop_code, .. }) = (args.keys(), args);
    if let Some(cause) = hopwire_vm::obstacle_to_native_code() {
        tracing::warn!(cause, "programs are interpreted, which is slow; allow executable memory");
    }
    hopwire_server::run(NodeOptions {
        config,
        config_folder,
        notes_folder,
        boot_notes,
        confirmation,
        node,
        data_dir: data_dir.clone(),
        keys,
        listen,
        gone,
        disk_reserve,
        scrub_bytes_per_second,
        threads,
        memory,
        index_memory,
        traces,
        build: concat!(env!("CARGO_PKG_VERSION"), "+", env!("HOPWIRE_COMMIT")).into(),
    })?;
    Ok(if DataDir::is_retired(&data_dir) { ExitCode::SUCCESS } else { stop_code.into() })
}

pub fn log_to_stderr(format: LogFormat) {
    let filter = EnvFilter::try_from_env("HOPWIRE_LOG");
    let log = tracing_subscriber::fmt()
        .with_env_filter(filter.unwrap_or_else(|_| EnvFilter::new("warn,hopwire=info")))
        .with_writer(|| Stderr)
        .with_ansi(std::io::stderr().is_terminal())
        // The log may be on the disk that has just filled up.
        .log_internal_errors(false);
    match format {
        LogFormat::Text => log.init(),
        LogFormat::Json => log.json().flatten_event(true).init(),
    }
}

//! `hopwire restore`: a new cluster at one cut, from a backup, from surviving folders, or from both.

mod report;

use std::fs;
use std::ops::ControlFlow;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, anyhow};
use hopwire_local::ClusterFolder;
use hopwire_model::{Placement, PublicId, Topology};
use hopwire_restore::{Cut, Destination, Progress, Sources};
use rustix::process::Signal;
use tokio::signal::unix::{SignalKind, signal};

use self::report::Report;
use crate::init::{self, Machines};
use crate::{backup, interrupt};

const PROGRESS_EVERY: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("sources").required(true).multiple(true))]
pub struct Args {
    /// A folder that `hopwire backup` wrote
    #[arg(long, value_name = "FOLDER", value_parser = backup::folder, group = "sources")]
    from: Option<PathBuf>,
    /// A stopped node's data directory, or a folder of `dev` or `init` that holds some. Give all that
    /// survive
    #[arg(long, value_name = "FOLDER", num_args = 1.., group = "sources")]
    disks: Vec<PathBuf>,
    /// A history identifier, or a time in UTC such as 2027-01-31T16:00:00Z [default: the latest
    /// complete cut]
    #[arg(long, value_name = "CUT", value_parser = parse_at)]
    at: Option<At>,
    /// The folder to write. `hopwire dev --dir` runs it, unless it is for other machines
    #[arg(long)]
    dir: PathBuf,
    // Gains a way back when every disk of a group is damaged; there is no figure to measure. Off
    // because a sound copy may exist, and would lose less. Turn it on when none does. See
    // journal/restoring-to-one-cut.md.
    /// Use what is sound on damaged disks, instead of refusing them. The cut may then be earlier
    #[arg(long)]
    salvage: bool,
    /// A version of a program that ran, and that no source has. It is put in force. May be repeated
    #[arg(long = "module", value_name = "FILE")]
    modules: Vec<PathBuf>,
    /// Each has three replicas, and so has the directory [default: as before]
    #[arg(long, value_parser = init::controllers_parser())]
    controllers: Option<u16>,
    /// `spread` puts a controller's replicas in three regions, `homed` in one [default: as before]
    #[arg(long, value_parser = init::parse_placement)]
    placement: Option<Placement>,
    /// How long an idempotency key is remembered [default: as before]
    #[arg(long, value_parser = hopwire_node::config::parse_span)]
    receipt_retention: Option<Duration>,
    #[command(flatten)]
    machines: Machines,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy)]
enum At {
    Id(PublicId),
    /// In nanoseconds since 1970.
    Time(u64),
}

pub fn run(args: Args) -> Result<ExitCode> {
    let folder = ClusterFolder::new(&args.dir)?;
    Destination::check_folder(&folder, &[args.from.as_slice(), &args.disks].concat())?;
    let read =
        |path: &PathBuf| fs::read(path).with_context(|| format!("cannot read {}", path.display()));
    let modules = args.modules.iter().map(|path| Ok(read(path)?.into())).collect::<Result<_>>()?;

    eprintln!("Checking the sources");
    let sources = Sources::open(args.from.as_deref(), &args.disks, args.salvage)?;
    sources.damage().iter().for_each(|damage| eprintln!("warning: {damage}"));
    let destination = destination(&args, folder, &sources)?;
    let mut cut = Cut::latest(&sources)?;
    match args.at {
        Some(At::Id(id)) => cut.lower_to(id)?,
        Some(At::Time(time)) => cut.lower_to_time(time)?,
        None => {}
    }
    let reaches = cut.reaches();

    eprintln!("Writing {}", destination.folder.path().display());
    // With a handler, a write beyond the limit on file size fails as on a full disk.
    crate::block_on(async { Ok(signal(SignalKind::from_raw(Signal::XFSZ.as_raw())).map(drop)?) })?;
    let (interrupted, mut shown_at) = (interrupt::flag()?, Instant::now());
    let restored = hopwire_restore::restore(cut, modules, &destination, |progress| {
        if shown_at.elapsed() >= PROGRESS_EVERY {
            shown_at = Instant::now();
            show(progress);
        }
        match interrupted.load(Ordering::Relaxed) {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        }
    })?;
    let report = Report { sources: &sources, reaches, restored, destination: &destination };
    report.warn();
    if args.json {
        report.say_as_json()?
    } else {
        report.say()
    }
    Ok(ExitCode::SUCCESS)
}

fn destination(args: &Args, folder: ClusterFolder, sources: &Sources) -> Result<Destination> {
    let old = sources.settings();
    let placement = init::parse_placement(&old.placement).map_err(|error| anyhow!(error))?;
    let topology = Topology {
        controllers: args.controllers.unwrap_or(old.controllers),
        placement: args.placement.unwrap_or(placement),
    };
    let receipt_retention = args.receipt_retention.or(old.receipt_retention);
    let (mut config, operator_token) = args.machines.configure(topology, receipt_retention)?;
    // A cluster of `dev` stays one whose links can be cut, but only while it stays on this machine.
    config.rehearsal |= old.rehearsal && hopwire_local::is_local(&config);
    config.validate()?;
    Ok(Destination { folder, config, operator_token })
}

fn show(Progress { transactions, bytes, bytes_in_all }: Progress) {
    let percent = (100 * u128::from(bytes) / u128::from(bytes_in_all.max(1))).min(99);
    eprintln!("  {transactions} transactions, about {percent}%");
}

fn parse_at(text: &str) -> Result<At, &'static str> {
    let time = || {
        let time = humantime::parse_rfc3339_weak(text.trim()).ok()?;
        time.duration_since(SystemTime::UNIX_EPOCH).ok()?.as_nanos().try_into().ok()
    };
    (text.trim().parse().ok().map(At::Id).or_else(|| time().map(At::Time)))
        .ok_or("write a history identifier, or a time in UTC such as 2027-01-31T16:00:00Z")
}

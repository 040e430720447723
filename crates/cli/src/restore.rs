//! `hopwire restore`: a new cluster at one cut, from a backup, from surviving folders, or from both.

mod report;

use std::fs;
use std::ops::ControlFlow;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use hopwire_copier::Location;
use hopwire_local::{ClusterFolder, Shape};
use hopwire_machine::Downloads;
use hopwire_model::{GivenCut, InvalidCut, Layout};
use hopwire_restore::{Cut, Destination, Error, Prepared, Progress, Sources};
use hopwire_server::allow_many_open_files;
use rustix::process::Signal;
use tokio::signal::unix::{SignalKind, signal};

use self::report::Report;
pub use self::report::time_of;
use crate::init::{self, Machines};
use crate::interrupt;

const PROGRESS_EVERY: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("sources").required(true).multiple(true))]
#[command(mut_arg("nodes", |arg| arg.help(
    "Processes, dealt out to the machines in turn [default: one for each and 3 at least, or on a sole machine as many as `dev` runs]"
)))]
pub struct Args {
    /// A folder or s3://BUCKET/PREFIX that `hopwire backup` wrote
    #[arg(long, value_name = "PLACE", value_parser = Location::parse, group = "sources")]
    from: Option<Location>,
    /// A stopped node's data directory, or a folder of `dev` or `init` that holds some. Give all that
    /// survive
    #[arg(long, value_name = "FOLDER", num_args = 1.., group = "sources")]
    disks: Vec<PathBuf>,
    // Gains the verdict `whole`, and in a migration the last identifiers. Off because no folder can
    // show that its cluster did not go on in a copy. Turn it on when you know that it did not. See
    // journal/bugs/proven-on-a-word.md.
    /// Your word that no node ran after these disks were taken, in them or in any copy. Only with it
    /// is the result called whole, and does a migration keep every identifier
    #[arg(long, requires = "disks")]
    stopped: bool,
    // Gains a restore that replays only what came after the last `hopwire prepare`. Off because the new
    // cluster then has its old history only in the archive, and the restore does not read that. Turn it
    // on when a full restore would take too long. See journal/prepared-restores.md.
    /// Build on what `hopwire prepare` has put in the archive, and replay only the rest. The new
    /// cluster reads its old history there
    #[arg(long, requires_all = ["from", "archive"], conflicts_with_all = ["controllers", "dated_id_window"])]
    prepared: bool,
    /// A history identifier, or a date or time such as 2027-01-31T16:00:00Z to stop just before
    /// [default: the latest complete cut]
    #[arg(long, value_name = "CUT", value_parser = parse_at)]
    at: Option<GivenCut>,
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
    /// Each has replicas on three of the nodes [default: as many as before]
    #[arg(long)]
    controllers: Option<u16>,
    /// `spread` puts a controller's replicas in different regions, `homed` in one [default: as before]
    #[arg(long, value_parser = init::parse_layout)]
    placement: Option<Layout>,
    /// How long an idempotency key is remembered [default: as before]
    #[arg(long, value_parser = hopwire_model::parse_span)]
    receipt_retention: Option<Duration>,
    /// How far from its date a dated id can be created. Only a migration can choose it [default:
    /// as before, or 1h]
    #[arg(long, value_name = "DURATION", value_parser = hopwire_model::parse_span)]
    dated_id_window: Option<Duration>,
    // Gains faults that strike one replica and no other; there is no figure to measure. Off because
    // it takes many processes, and hides what sharing a node breaks. See journal/history/join-tests.md.
    /// Give every replica a node to itself, as `dev --apart` does
    #[arg(long, conflicts_with_all = ["hosts", "hosts_file", "nodes", "regions"])]
    apart: bool,
    #[command(flatten)]
    machines: Machines,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let is_salvage = args.salvage;
    restore(args).map_err(|error| match is_salvage {
        true => error.downcast().map_or_else(|it| it, |it| Error::in_a_salvage(it).into()),
        false => error,
    })
}

fn restore(mut args: Args) -> Result<ExitCode> {
    // It lies beside the disks, so `--disks saved/*` names it too.
    if args.disks.iter().any(|path| path.is_dir()) {
        args.disks.retain(|path| !path.ends_with("cluster.toml"));
    }
    allow_many_open_files();
    let folder = ClusterFolder::new(&args.dir)?;
    let from = args.from.as_ref().map(|it| it.open(Downloads::repeated("S3"))).transpose()?;
    let from_folder = from.as_ref().filter(|it| it.is_folder()).map(|it| it.path().to_owned());
    Destination::check_folder(&folder, &[from_folder.as_slice(), &args.disks].concat())?;
    let read =
        |path: &PathBuf| fs::read(path).with_context(|| format!("cannot read {}", path.display()));
    let modules = args.modules.iter().map(|path| Ok(read(path)?.into())).collect::<Result<_>>()?;

    eprintln!("Checking the sources");
    let mut sources = Sources::open(from.as_ref(), &args.disks, args.salvage)?;
    if args.stopped {
        sources.take_disks_as_last()?;
    }
    sources.damage().iter().for_each(|damage| eprintln!("warning: {damage}"));
    let mut destination = destination(&args, folder.clone(), &sources)?;
    let cut = cut_at(&sources, args.at)?;
    let archive = destination.config.archive.as_ref().filter(|_| args.prepared);
    let prepared = archive.map(|archive| Prepared::find(&cut, &archive.url)).transpose()?;
    if let Some(prepared) = &prepared {
        args.controllers = Some(prepared.controllers());
        destination = self::destination(&args, folder, &sources)?;
    }
    let reaches = cut.reaches();

    eprintln!("Writing {}", destination.folder.path().display());
    let restored = hopwire_restore::restore(cut, prepared, modules, &mut destination, watcher()?)?;
    let report = Report { sources: &sources, reaches, restored, destination: &destination };
    report.warn();
    if args.json {
        report.say_as_json()?
    } else {
        report.say()
    }
    Ok(ExitCode::SUCCESS)
}

pub fn cut_at(sources: &Sources, at: Option<GivenCut>) -> Result<Cut<'_>> {
    let mut cut = Cut::latest(sources)?;
    match at {
        Some(GivenCut::Id(id)) => cut.lower_to(id)?,
        Some(GivenCut::Before(time)) => cut.lower_to_time(time.0.saturating_sub(1))?,
        None => {}
    }
    Ok(cut)
}

/// Shows the progress of a pass over history, and stops it at an interrupt.
pub fn watcher() -> Result<impl FnMut(Progress) -> ControlFlow<()>> {
    // With a handler, a write beyond the limit on file size fails as on a full disk.
    crate::block_on(async { Ok(signal(SignalKind::from_raw(Signal::XFSZ.as_raw())).map(drop)?) })?;
    let (interrupted, mut shown_at) = (interrupt::flag()?, Instant::now());
    Ok(move |progress| {
        if shown_at.elapsed() >= PROGRESS_EVERY {
            shown_at = Instant::now();
            show(progress);
        }
        match interrupted.load(Ordering::Relaxed) {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        }
    })
}

fn destination(args: &Args, folder: ClusterFolder, sources: &Sources) -> Result<Destination> {
    let old = sources.settings();
    let (controllers, layout) =
        (args.controllers.unwrap_or(old.controllers), args.placement.unwrap_or(old.layout));
    let shape = Shape { controllers, layout, is_apart: args.apart, ..Shape::default() };
    let mut nodes = args.machines.plan(shape.node_count())?;
    if args.apart {
        let map = shape.placement()?;
        for (node, id) in nodes.iter_mut().zip(map.nodes()) {
            (node.name, node.region) =
                (map.name(id).into(), map.region_name(map.region(id)).into());
        }
    }
    let (mut config, operator_token) = args.machines.configure(&nodes, controllers, layout)?;
    if args.apart {
        config.replace_after = hopwire_local::NEVER;
    }
    if old.tls && !args.machines.no_tls {
        config.set_tls(Some(true));
    }
    config.receipt_retention =
        args.receipt_retention.or(old.receipt_retention).unwrap_or(config.receipt_retention);
    if let Some((kept, given)) = old.dated_id_window.zip(args.dated_id_window) {
        anyhow::ensure!(
            kept == given,
            "this cluster's record replays only with its window of {}; leave out --dated-id-window",
            humantime::format_duration(kept)
        );
    }
    anyhow::ensure!(
        old.is_migration || old.dated_id_window.or(args.dated_id_window).is_some(),
        "no source says which window of dated ids the old cluster had, and its record replays only with that; \
         put the old cluster.toml beside the disks, or give --dated-id-window, which was {} unless it was set",
        humantime::format_duration(config.dated_id_window)
    );
    config.dated_id_window =
        args.dated_id_window.or(old.dated_id_window).unwrap_or(config.dated_id_window);
    // A cluster of `dev` stays one whose links can be cut, but only while it stays on this machine.
    config.rehearsal |= old.rehearsal && hopwire_local::is_local(&config);
    config.validate()?;
    Ok(Destination { folder, config, operator_token })
}

fn show(Progress { transactions, bytes, bytes_in_all }: Progress) {
    let percent = (100 * u128::from(bytes) / u128::from(bytes_in_all.max(1))).min(99);
    eprintln!("  {transactions} transactions, about {percent}%");
}

pub fn parse_at(text: &str) -> Result<GivenCut, InvalidCut> {
    text.trim().parse()
}

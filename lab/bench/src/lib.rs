//! `hopwire bench`: the traffic of Tallyhall and the Bourse through the public API, measured and then checked.
//!
//! A run goes through the modules in this order:
//!
//! 1. `job` says which objects exist and draws the trades.
//! 2. `drive` loads the objects, sends each trade when it is due, and keeps a record of its fate.
//! 3. `figures` turns the records into rates and waits.
//! 4. `check` reads back every history, and holds it against the records.
//!
//! `bench` does those in turn, once or as often as `search` asks, and `report` tells the result.
//! The public modules let another system be measured in the same way, as a [`drive::Target`].

mod args;
mod bench;
mod check;
pub mod drive;
mod fault;
pub mod figures;
pub mod job;
mod report;
pub mod search;

use std::fmt::Display;
use std::fs::{self, File};
use std::io::BufWriter;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, bail};
use hopwire_client::Trust;
use hopwire_local::ArchiveConfig;
use hopwire_local::LocalCluster;
use tokio::signal::unix::{SignalKind, signal};

pub use args::Args;
use bench::Bench;
pub use fault::Fault;
use figures::Recovery;
use report::Report;

/// Fails if the check found anything wrong. A cluster that is only slow is a success.
pub fn run(args: Args) -> Result<ExitCode> {
    args.validate()?;
    // Better to learn of a bad path now than after an hour's run.
    for path in args.timeline.iter().chain(&args.report) {
        File::options().append(true).create(true).open(path).with_context(|| writing(path))?;
    }
    let report = match args.merge.as_slice() {
        [] => tokio::runtime::Runtime::new()?.block_on(until_interrupted(measure(&args)))?,
        [first, rest @ ..] => Some(merge(first, rest, &args.fault_at)?),
    };
    let Some(report) = report else { return Ok(ExitCode::SUCCESS) };
    if args.find_rate || !args.merge.is_empty() {
        publish_figures(&args, &report)?;
    }
    publish_verdict(&args, &report)?;
    Ok(if report.wrong() == Some(0) { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Drops the work on a signal, which stops a cluster that it started and removes its folder.
pub async fn until_interrupted<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        result = work => result,
        _ = interrupt.recv() => bail!("interrupted"),
        _ = terminate.recv() => bail!("terminated"),
    }
}

async fn measure(args: &Args) -> Result<Option<Report>> {
    if let (Some(token), false) = (&args.token, args.url.is_empty()) {
        return measure_at(args, &args.url, token, Trust::load(args.ca.as_deref())?, None).await;
    }
    let scratch;
    let dir = match &args.dir {
        Some(dir) => dir.as_path(),
        None => {
            scratch = tempfile::Builder::new().prefix("hopwire-bench-").tempdir()?;
            scratch.path()
        }
    };
    let shape = args.shape();
    eprintln!("starting {shape} in {}", dir.display());
    let (binary, archive) = (std::env::current_exe()?, args.archive.clone().map(ArchiveConfig::at));
    let cluster = LocalCluster::start_with_archive(&binary, dir, shape, archive).await?;
    let manifest = cluster.manifest();
    let urls: Vec<String> = manifest.nodes.iter().map(|node| node.url.clone()).collect();
    measure_at(args, &urls, &manifest.token, manifest.trust()?, Some(&cluster)).await
}

async fn measure_at(
    args: &Args,
    urls: &[String],
    token: &str,
    trust: Trust,
    own: Option<&LocalCluster>,
) -> Result<Option<Report>> {
    let mut bench = Bench::prepare(args, urls, token, trust, own).await?;
    if args.load_only {
        return Ok(None);
    }
    if args.find_rate {
        return bench.find_rate().await.map(Some);
    }
    bench.measure(|report| publish_figures(args, report)).await.map(Some)
}

fn merge(first: &Path, rest: &[PathBuf], faults: &[Fault]) -> Result<Report> {
    let read = |path: &Path| -> Result<Report> {
        let text = fs::read(path).with_context(|| format!("reading {}", path.display()))?;
        serde_json::from_slice(&text)
            .with_context(|| format!("{} was not written by --report", path.display()))
    };
    let mut whole = read(first)?;
    for path in rest {
        whole.merge(read(path)?).with_context(|| format!("merging {}", path.display()))?;
    }
    for fault in faults {
        whole.recoveries.push(Recovery::of(&whole.timeline, fault.clone())?);
    }
    Ok(whole)
}

fn publish_figures(args: &Args, report: &Report) -> Result<()> {
    tell(args, report.figures().to_string().trim_end());
    if let Some(path) = &args.timeline {
        (File::create(path).and_then(|file| report.timeline.write(BufWriter::new(file))))
            .with_context(|| writing(path))?;
    }
    save(args, report)
}

fn publish_verdict(args: &Args, report: &Report) -> Result<()> {
    tell(args, report.verdict());
    if args.json {
        println!("{}", report.to_json());
    }
    save(args, report)
}

fn tell(args: &Args, text: impl Display) {
    if args.json { eprintln!("{text}") } else { println!("{text}") }
}

fn save(args: &Args, report: &Report) -> Result<()> {
    let Some(path) = &args.report else { return Ok(()) };
    fs::write(path, serde_json::to_vec(report)?).with_context(|| writing(path))
}

fn writing(path: &Path) -> String {
    format!("writing {}", path.display())
}

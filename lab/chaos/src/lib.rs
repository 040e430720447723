//! `hopwire chaos`: puts a cluster of real processes under load, does it harm, heals it, and
//! holds what the clients recorded against every promise. docs/checking.md says how.

mod args;
mod diary;
mod faults;
mod load;
mod settle;
mod verdict;

use std::fs::{self, File};
use std::io::{BufReader, BufWriter};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hopwire_check::{Edition, Record, Shape, check, elle};
use hopwire_client::{Client, Trust};
use hopwire_local::LocalCluster;
use tokio::time::{Instant, sleep};

pub use args::Args;
use args::FaultKind;
use diary::Diary;
use load::{Load, Target};
use verdict::Verdict;

/// The load outlasts the faults, so that the record shows the healed cluster at work too.
const CALM_ENDING: Duration = Duration::from_secs(1);

pub fn run(args: Args) -> Result<ExitCode> {
    let verdict = match &args.check {
        Some(path) => Verdict::of_record(judge(&read_record(path)?, &args)?, path),
        None => rehearse(&args)?,
    };
    verdict.print(args.json)?;
    Ok(if verdict.passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn rehearse(args: &Args) -> Result<Verdict> {
    let seed = args.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let dir = make_folder(args.dir.as_deref(), seed)?;
    let diary = Diary::create(&dir.join("diary.log"))?;
    diary.note(format_args!("seed {seed}; writing to {}", dir.display()));

    // On a running cluster, not from the seed: a run with the same seed may have left cells there.
    let own =
        if args.url.is_empty() { String::new() } else { format!("{:x}", rand::random::<u32>()) };
    let shape = args.workload(seed, format!("p{own}"));

    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let record = match &args.token {
        Some(token) if !args.url.is_empty() => {
            runtime.block_on(drive_running_cluster(args, token, seed, shape, &diary))?
        }
        _ => runtime.block_on(drive_own_cluster(args, &dir, seed, shape, &diary))?,
    };
    let path = dir.join("record.jsonl");
    record.write(create(&path)?).with_context(|| format!("cannot write {}", path.display()))?;

    let report = judge(&record, args)?;
    let (committed, needed) = (report.counts.committed, args.commits_needed());
    if committed < needed {
        diary
            .fail(format_args!("{committed} commits are too few to judge by; {needed} are needed"));
    }
    let verdict = Verdict::of_run(report, &path, seed, diary.into_summary());
    if verdict.passed {
        // Disks are large, and tell nothing about a clean run. A running cluster left none here.
        drop(fs::remove_dir_all(dir.join("cluster/nodes")));
        drop(fs::remove_dir_all(dir.join("cluster/archived")));
    }
    Ok(verdict)
}

async fn drive_own_cluster(
    args: &Args,
    dir: &Path,
    seed: u64,
    shape: Shape,
    diary: &Diary,
) -> Result<Record> {
    let binary = std::env::current_exe()?;
    let (dir, has_archive) = (dir.join("cluster"), args.faults.contains(&FaultKind::Archive));
    let archive = has_archive.then(|| faults::archive::create(&dir)).transpose()?;
    let cluster = LocalCluster::start_with_archive(&binary, &dir, args.shape(), archive).await?;
    let manifest = cluster.manifest();
    let trust = manifest.trust()?;
    let edition = args.faults.contains(&FaultKind::Deploy).then_some(Edition::Plain);
    deploy(cluster.client(), &shape, edition).await?;
    let sender = match edition {
        Some(_) => cluster.client().issue_tokens("member", &["load"], None).await?.remove(0).token,
        None => manifest.token.clone(),
    };
    let targets = manifest.nodes.iter().map(|node| {
        Target::new(&node.name, &node.url, &manifest.token, &trust)?.sending_with(&sender)
    });
    let modules = shape.modules();
    let mut load = Load::new(args, seed, shape, targets.collect::<Result<_>>()?, diary);

    let faults = async {
        let until = Instant::now() + args.duration();
        faults::inflict(&cluster, args, &modules, seed, until, diary).await;
        sleep(CALM_ENDING).await;
    };
    load.run_during(faults).await;
    let record = close(load, cluster.client(), args, diary).await;
    if has_archive {
        faults::archive::note_what_was_dropped(&cluster, diary);
    }
    cluster.take_exits().iter().for_each(|exit| diary.fail(exit));
    Ok(record)
}

/// Faults come from outside, and must be healed within `--settle` of the load's end.
async fn drive_running_cluster(
    args: &Args,
    token: &str,
    seed: u64,
    mut shape: Shape,
    diary: &Diary,
) -> Result<Record> {
    let trust = Trust::load(args.ca.as_deref())?;
    let client = Client::pinned_to(&args.url, token)?.with_trust(&trust);
    let targets = args.url.iter().map(|url| Target::new(url, url, token, &trust));
    deploy(&client, &shape, None).await?;
    if let Some(dated_ids) = &mut shape.dated_ids {
        dated_ids.window_ms = client.controllers().await?.dated_id_window_ms.try_into()?;
    }
    shape.since = Some(client.now().await.context("cannot ask the cluster for the time")?);
    let mut load = Load::new(args, seed, shape, targets.collect::<Result<_>>()?, diary);
    load.run_during(sleep(args.duration())).await;
    Ok(close(load, &client, args, diary).await)
}

/// Deploys the modules as they were built, or else an edition of them.
async fn deploy(client: &Client, shape: &Shape, edition: Option<Edition>) -> Result<()> {
    for module in shape.modules() {
        let module = edition.map_or(module.to_vec(), |edition| edition.of(module));
        client.deploy(module).await.context("cannot deploy the programs of the load")?;
    }
    Ok(())
}

async fn close(mut load: Load<'_>, client: &Client, args: &Args, diary: &Diary) -> Record {
    diary.note("the load has ended; waiting for every hold to drain");
    settle::await_quiet(client, args.settle, diary).await;
    diary.note("reading back every history and receipt");
    load.audit(args.settle).await;
    let record = load.into_record();
    diary.note("writing to every living cell");
    settle::touch_every_cell(client, &record, args.settle, diary).await;
    record
}

fn judge(record: &Record, args: &Args) -> Result<hopwire_check::Report> {
    if let Some(path) = &args.elle {
        elle::write(record, create(path)?)
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(check(record))
}

fn make_folder(wanted: Option<&Path>, seed: u64) -> Result<PathBuf> {
    let Some(dir) = wanted else {
        let prefix = format!("hopwire-chaos-{seed}-");
        return Ok(tempfile::Builder::new().prefix(&prefix).tempdir()?.keep());
    };
    fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
    ensure!(
        dir.read_dir()?.next().is_none(),
        "{} is not empty; choose another folder",
        dir.display()
    );
    Ok(dir.to_owned())
}

fn create(path: &Path) -> Result<BufWriter<File>> {
    File::create(path)
        .map(BufWriter::new)
        .with_context(|| format!("cannot create {}", path.display()))
}

fn read_record(path: &Path) -> Result<Record> {
    let record = File::open(path).and_then(|file| Record::read(BufReader::new(file)));
    record.with_context(|| format!("cannot read a record from {}", path.display()))
}

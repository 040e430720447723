//! What `audit`, `digest` and `export` share: where they read the record, and how they wait.

use std::ops::ControlFlow;
use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::time::Instant;
use std::{panic, process};

use anyhow::Result;
use hopwire_audit::{Cluster, Export, Headway, Series, Source, file_being_decoded};
use hopwire_model::GivenCut;
use hopwire_progress::Progress;

use crate::connection::Connection;
use crate::interrupt;

#[derive(clap::Args)]
pub struct Reading {
    /// Stop at this history identifier, or just before this date or time [default: now, or the export's cut]
    #[arg(long, visible_alias = "at", value_name = "CUT")]
    to: Option<GivenCut>,
    /// Read a folder made by `hopwire export`, and no cluster. Repeat it for several that follow each other
    #[arg(long, value_name = "DIR")]
    export: Vec<PathBuf>,
    /// Read only this replica of each controller [default: a follower]
    #[arg(long, value_parser = ["a", "b", "c"], conflicts_with = "export")]
    replica: Option<String>,
    /// [default: one for each core]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    threads: Option<u16>,
    #[command(flatten)]
    connection: Connection,
}

impl Reading {
    pub fn open(&self) -> Result<Box<dyn Source>> {
        if let Some(threads) = self.threads {
            rayon::ThreadPoolBuilder::new().num_threads(threads.into()).build_global()?;
        }
        let replica = self.replica.as_ref().map(|letter| letter.as_bytes()[0] - b'a');
        if !self.export.is_empty() {
            refuse_files_that_cause_panics();
        }
        Ok(match &self.export[..] {
            [dir] => Box::new(Export::open(dir, self.to)?),
            dirs @ [_, ..] => Box::new(Series::open(dirs, self.to)?),
            [] => Box::new(Cluster::open(&self.connection.client()?, self.to, replica)?),
        })
    }
}

/// A release build aborts at a panic, so this is the only chance to say what was wrong.
fn refuse_files_that_cause_panics() {
    let usual = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        let Some(path) = file_being_decoded() else { return usual(panic) };
        let reason = panic.payload_as_str().unwrap_or_default();
        eprintln!("error: {}: it is malformed ({reason})", path.display());
        process::exit(1);
    }));
}

/// Shows progress, and breaks off at a window's end when the user interrupts.
pub fn watcher(task: &'static str) -> Result<impl FnMut(Headway) -> ControlFlow<()>> {
    let interrupted = interrupt::flag()?;
    let (mut progress, started) = (Progress::new(task, 100), Instant::now());
    Ok(move |Headway { transactions, fraction }| {
        let rate = transactions as f64 / started.elapsed().as_secs_f64();
        let detail = format!("{transactions} transactions, {rate:.0} a second");
        progress.update((fraction * 100.0) as u64, detail);
        match interrupted.load(Ordering::Relaxed) {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        }
    })
}

//! `hopwire deploy`: builds a program, and gives it to the cluster.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Instant;

use anyhow::{Context, Result, anyhow};
use hopwire_client::{Accepted, Client, Cursor, Search};

use crate::build::build;
use crate::connection::Connection;
use crate::output::say_json;
use crate::program::Program;

#[derive(clap::Args)]
pub struct Args {
    /// The program's folder, which is built first. Or a module, which is deployed as it is
    #[arg(default_value = ".")]
    path: PathBuf,
    // Gains a wider type for a stored field. Off because it cannot be undone. Turn it on once a release
    // that only widens has been tested. See journal/renaming-and-widening.md.
    /// Even if it widens a field. No version with the narrower type can then be rolled back to
    #[arg(long)]
    one_way: bool,
    // Gains a way to retire a rule, or to go back to a version from before it. Off because that version can
    // make and destroy money. Turn it on only when that is meant. See journal/conserved-tallies.md.
    /// Even if that version does not conserve a tally that the one in force does
    #[arg(long)]
    drop_rules: bool,
    /// Only say whether the cluster would take it, and change nothing
    #[arg(long)]
    check: bool,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

impl Args {
    pub fn only_reads(&self) -> bool {
        self.check
    }
}

pub async fn run(args: Args) -> Result<ExitCode> {
    let client = args.connection.client()?;
    let module = module_at(&args.path)?;
    let Args { one_way, drop_rules, .. } = args;
    let accepted = Accepted { one_way, drop_rules, ..Accepted::default() };
    let deployed = match args.check {
        true => client.check_deployment(module.clone(), accepted).await?,
        false => client.deploy_accepting(module.clone(), accepted).await?,
    };
    match (args.json, args.check) {
        (true, _) => say_json(&deployed)?,
        (_, true) => {
            say!("{} ({}) can be deployed. Nothing was changed", deployed.name, deployed.hash)
        }
        (_, false) => say!("Deployed {} ({})", deployed.name, deployed.hash),
    }
    if args.check {
        return Ok(ExitCode::SUCCESS);
    }
    for kind in hopwire_vm::inspect(&module).map(|schema| schema.kinds).unwrap_or_default() {
        for index in &kind.indexes {
            await_index(&client, &kind.name, &index.name).await;
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// The deployment stands whatever happens here, so a failure is only a warning.
async fn await_index(client: &Client, kind: &str, index: &str) {
    let (began, first) = (Instant::now(), Cursor { limit: Some(1), ..Cursor::default() });
    while let Err(error) = client.page(kind, index, &Search::default(), first).await {
        if error.problem().is_none_or(|problem| problem.code != "index_building") {
            return eprintln!("warning: the index {index} of {kind} cannot be read yet: {error}");
        }
        let seconds = began.elapsed().as_secs();
        eprintln!(
            "Building the index {index} of {kind}, for {seconds} s. It goes on if you stop this"
        );
    }
}

/// The module that lies in a program's folder may be older than its source, so it is never used.
pub fn module_at(path: &Path) -> Result<Vec<u8>> {
    if !path.is_dir() {
        return fs::read(path).with_context(|| format!("cannot read {}", path.display()));
    }
    let program = Program::in_folder(path)?;
    build(&program).map_err(|error| {
        anyhow!("{error:#}\nSo nothing was deployed. To use a module that is built, name its file")
    })
}

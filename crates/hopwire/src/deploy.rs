//! `hopwire deploy`: builds a program, and gives it to the cluster.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};

use crate::build::build;
use crate::connection::Connection;
use crate::output::say_json;
use crate::program::Program;

#[derive(clap::Args)]
pub struct Args {
    /// The program's folder, which is built first. Or a module, which is deployed as it is
    #[arg(default_value = ".")]
    path: PathBuf,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(args: Args) -> Result<ExitCode> {
    let client = args.connection.client()?;
    let module = module_at(&args.path)?;
    let deployed = client.deploy(module).await?;
    if args.json {
        say_json(&deployed)?;
    } else {
        say!("Deployed {} ({})", deployed.name, deployed.hash);
    }
    Ok(ExitCode::SUCCESS)
}

/// The module that lies in a program's folder may be older than its source, so it is never used.
fn module_at(path: &Path) -> Result<Vec<u8>> {
    if !path.is_dir() {
        return fs::read(path).with_context(|| format!("cannot read {}", path.display()));
    }
    let program = Program::in_folder(path)?;
    build(&program).context("nothing was deployed; to deploy a module as it is, name its file")
}

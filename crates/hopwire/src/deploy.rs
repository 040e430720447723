//! `hopwire deploy`: gives a built program to the cluster.

use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};

use crate::connection::Connection;
use crate::output::say_json;
use crate::program::Program;

#[derive(clap::Args)]
pub struct Args {
    /// The program's folder, or a module
    #[arg(default_value = ".")]
    path: PathBuf,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(args: Args) -> Result<ExitCode> {
    let path =
        if args.path.is_dir() { Program::in_folder(&args.path)?.module_path() } else { args.path };
    let module = fs::read(&path)
        .with_context(|| format!("cannot read {}; run `hopwire build` first", path.display()))?;
    let deployed = args.connection.client()?.deploy(module).await?;
    if args.json {
        say_json(&deployed)?;
    } else {
        say!("Deployed {} ({})", deployed.name, deployed.hash);
    }
    Ok(ExitCode::SUCCESS)
}

//! `hopwire build`: from AssemblyScript to a module that can hop.

use std::path::PathBuf;
use std::process::{Command, ExitCode};

use anyhow::{Context, Result};
use serde_json::json;

use crate::output::say_json;
use crate::{program, sdk};

#[derive(clap::Args)]
pub struct Args {
    /// The program's folder
    #[arg(default_value = ".")]
    dir: PathBuf,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let module = program::module_path(&args.dir)?;
    let builder = sdk::installed()?.join("bin/build.js");
    sdk::run_tool(Command::new("node").arg(builder).arg(&args.dir))
        .context("the program did not build")?;
    let bytes = module.metadata().context("the build left no module")?.len();
    if args.json {
        say_json(&json!({"module": module.to_string_lossy(), "bytes": bytes}))?;
    } else {
        say!("Built {} ({bytes} bytes). Next: hopwire deploy", module.display());
    }
    Ok(ExitCode::SUCCESS)
}

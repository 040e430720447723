//! `hopwire digest`

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use hopwire_audit::ClusterDigest;
use serde_json::json;

use crate::output::say_json;
use crate::source::{Reading, watcher};

#[derive(clap::Args)]
pub struct Args {
    /// Also write it to this new file, with signposts that let an audit say where a record differs
    #[arg(long, value_name = "FILE")]
    save: Option<PathBuf>,
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    reading: Reading,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let mut source = args.reading.open()?;
    let end = source.end();
    let digest = ClusterDigest::of(&mut *source, end, &mut watcher("reading")?)?;
    let eras = &source.programs().eras;
    let (line, at) = (digest.line(eras), eras.publish(digest.at).to_string());
    if args.json {
        say_json(&json!({"digest": line, "at": at, "transactions": digest.transactions}))?;
    } else {
        say!("{line}");
    }
    args.save.map_or(Ok(()), |path| digest.save(eras, &path))?;
    Ok(ExitCode::SUCCESS)
}

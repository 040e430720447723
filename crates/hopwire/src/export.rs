//! `hopwire export`

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use hopwire_audit::{Exported, Exporter};

use crate::output::say_json;
use crate::source::{Reading, watcher};

#[derive(clap::Args)]
pub struct Args {
    /// A new folder
    dir: PathBuf,
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    reading: Reading,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let mut source = args.reading.open()?;
    let exported = Exporter::copy(&mut *source, &args.dir, &mut watcher("exporting")?)?;
    if args.json {
        say_json(&exported)?;
    } else {
        let (Exported { at, transactions, entries }, dir) = (exported, args.dir.display());
        say!("Wrote {transactions} transactions and {entries} entries, up to {at}.");
        let retention = source.receipt_retention().map(humantime::format_duration);
        let retention = retention.map(|span| format!(" --retention '{span}'")).unwrap_or_default();
        say!("  Audit it:  hopwire audit --export {dir}{retention}");
        say!("  Query it:  duckdb -c \"from '{dir}/entries/*.parquet'\"");
    }
    Ok(ExitCode::SUCCESS)
}

//! `hopwire export`

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use hopwire_audit::{Error, Export, Exported, Exporter, Source};
use hopwire_model::{GivenCut, HistoryId, Time};

use crate::output::say_json;
use crate::source::{Reading, watcher};

#[derive(clap::Args)]
pub struct Args {
    /// A new folder
    dir: PathBuf,
    /// Begin at this date or time, or after this history identifier [default: the beginning]
    #[arg(long, value_name = "CUT")]
    from: Option<GivenCut>,
    /// Begin where this earlier export ends
    #[arg(long, value_name = "DIR", conflicts_with = "from")]
    after: Option<PathBuf>,
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    reading: Reading,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let mut source = args.reading.open()?;
    let earlier = args.after.as_ref().map(|dir| Export::open(dir, None)).transpose()?;
    let from =
        earlier.as_ref().map(|it| GivenCut::Id(it.programs().eras.publish(it.end()))).or(args.from);
    let after = from.map(|from| from.resolve(&source.programs().eras)).transpose();
    let after = after.map_err(Error::from)?.unwrap_or(source.start());
    let exported = Exporter::copy(
        &mut *source,
        after,
        earlier.as_ref(),
        &args.dir,
        &mut watcher("exporting")?,
    )?;
    if args.json {
        say_json(&exported)?;
    } else {
        let (Exported { at, transactions, entries, retentions }, dir) =
            (exported, args.dir.display());
        say!("Wrote {transactions} transactions and {entries} entries, up to {at}.");
        let shortest = source.receipt_retention().into_iter().chain(retentions.of(Time(0))).min();
        let retention = shortest.map(humantime::format_duration);
        let retention = retention.map(|span| format!(" --retention '{span}'")).unwrap_or_default();
        let earlier = if after == HistoryId::default() { "" } else { " --export EARLIER" };
        say!("  Audit it:  hopwire audit{earlier} --export {dir}{retention}");
        say!("  Query it:  duckdb -c \"from '{dir}/entries/*.parquet'\"");
    }
    Ok(ExitCode::SUCCESS)
}

//! `hopwire prepare`: does most of a restore ahead of time, from a backup into an archive.

use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::process::ExitCode;

use anyhow::{Context, Result};
use hopwire_copier::Location;
use hopwire_machine::Downloads;
use hopwire_machine::config::ArchiveUrl;
use hopwire_model::GivenCut;
use hopwire_restore::{Preparation, Sources, Standing};
use hopwire_server::allow_many_open_files;
use serde_json::json;

use crate::output::say_json;
use crate::restore::{cut_at, parse_at, time_of, watcher};

#[derive(clap::Args)]
pub struct Args {
    /// A folder or s3://BUCKET/PREFIX that `hopwire backup` wrote, or is writing
    #[arg(long, value_name = "PLACE", value_parser = Location::parse)]
    from: Location,
    /// The archive that a restored cluster is to have: s3://BUCKET/PREFIX, or a folder
    #[arg(long, value_name = "URL", value_parser = ArchiveUrl::from_argument)]
    archive: ArchiveUrl,
    /// A history identifier, or a date or time to stop just before [default: the backup's cut]
    #[arg(long, value_name = "CUT", value_parser = parse_at)]
    at: Option<GivenCut>,
    // Gains a sound base in place of a damaged one, with today's number of controllers. Off because it
    // reads and stores all history again. Turn it on after damage, or many splits. See
    // journal/prepared-restores.md.
    /// Begin at the beginning of history, and not where the last run ended
    #[arg(long)]
    afresh: bool,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run(Args { from, archive, at, afresh, json }: Args) -> Result<ExitCode> {
    allow_many_open_files();
    let from = from.open(Downloads::repeated("S3"))?;
    let sources = Sources::open(Some(&from), &[], false)?;
    let (cut, watcher) = (cut_at(&sources, at)?, watcher()?);
    let mut scratch = tempfile::Builder::new();
    let scratch = scratch.prefix("hopwire-prepare-").permissions(Permissions::from_mode(0o700));
    let scratch = scratch.tempdir().context("cannot make a temporary folder; check TMPDIR")?;
    let preparation = Preparation { archive: &archive, scratch: scratch.path(), afresh };
    let Standing { through, transactions, added, controllers } =
        hopwire_restore::prepare(&cut, preparation, watcher)?;
    let (time, from) = (time_of(through), from.path().display());
    if json {
        say_json(&json!({
            "cut": through.to_string(),
            "time": time,
            "transactions": transactions,
            "added": added,
            "controllers": controllers,
        }))?;
    } else {
        say!("{transactions} transactions are prepared, through {time}. This run added {added}.");
        say!(
            "  Restore them:  hopwire restore --prepared --from {from} --archive {archive} --dir NEW_FOLDER"
        );
    }
    Ok(ExitCode::SUCCESS)
}

//! `hopwire audit`

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::Result;
use hopwire_audit::{Audit, Error, Finding, KeptDigest, Report, Reuse, Reuses, Sum, Total};
use hopwire_machine::config::RECEIPT_RETENTION_DEFAULT;
use hopwire_model::{Eras, GivenCut};
use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;

use crate::exit;
use crate::output::say_json;
use crate::source::{Reading, watcher};

#[derive(clap::Args)]
pub struct Args {
    /// Run again only the transactions after this history identifier, or from this date or time.
    /// Earlier ones get every other check
    #[arg(long, value_name = "CUT")]
    from: Option<GivenCut>,
    /// Add up tallies at the cut, as in account.balance+escrow.balance, and say which messages
    /// changed the sum. End it with =TOTAL to demand that total. May be repeated
    #[arg(long, value_name = "TALLIES")]
    sum: Vec<String>,
    /// Also divide each sum by the value of this field, such as a currency. If kinds name it
    /// differently, give each name, as in currency,unit
    #[arg(long, value_name = "FIELD", value_delimiter = ',', requires = "sum")]
    by: Vec<String>,
    /// Hold the record against a digest that you kept: its file, or its one line
    #[arg(long, value_name = "DIGEST")]
    against: Option<String>,
    // Gains a check that a newer export left an old digest's past alone; there is no figure to
    // measure. Off because a forged later row then passes: --sum once said 200 for 100. Turn it on
    // only for that check. See journal/forged-exports.md.
    /// Accept an export that goes on after that digest's cut. Nothing then vouches for its later
    /// rows, nor for --sum
    #[arg(long, requires = "against")]
    allow_later: bool,
    /// How long receipts were kept. A key that was used again sooner is a finding [default: what
    /// the cluster says. Where the record does not show it, a reuse that it would decide gets no verdict]
    #[arg(long, value_name = "DURATION", value_parser = hopwire_model::parse_span)]
    retention: Option<Duration>,
    /// If the record is sound, write its digest at the cut to this new file
    #[arg(long, value_name = "FILE")]
    save_digest: Option<PathBuf>,
    /// Keep the audit's place here, and go on from it [default: a temporary folder]
    #[arg(long, value_name = "DIR")]
    work: Option<PathBuf>,
    /// Memory for objects' states. The rest are read back from the work folder
    #[arg(long, value_name = "MIB", default_value = "1024")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    cache: u32,
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    reading: Reading,
}

#[derive(Serialize)]
struct View<'a> {
    /// `None` if that depends on a retention which the record does not show.
    sound: Option<bool>,
    /// How far it got.
    at: String,
    digest: String,
    resumed_at: Option<String>,
    transactions: u64,
    entries: u64,
    replayed: u64,
    /// The transactions after the kept digest's cut.
    beyond_kept_digest: Option<u64>,
    sums: &'a [Total],
    reused_keys: &'a Reuses,
    unjudged_keys: &'a Reuses,
    findings: &'a [Finding],
    seconds: f64,
    cpu_seconds: f64,
}

pub fn run(args: Args) -> Result<ExitCode> {
    // The work folder is several hundred files.
    hopwire_server::allow_many_open_files();
    let started = Instant::now();
    let against = args.against.as_deref().map(KeptDigest::load).transpose()?;
    let mut source = args.reading.open()?;
    let sums = Sum::parse_all(&args.sum, &args.by, source.programs(), args.work.as_deref())?;
    let temporary = tempfile::Builder::new().prefix("hopwire-audit-").tempdir()?;
    let eras = source.programs().eras.clone();
    let from = args.from.map(|from| from.resolve(&eras)).transpose().map_err(Error::from)?;
    let audit = Audit {
        from: from.unwrap_or_default(),
        sums,
        against,
        allows_later: args.allow_later,
        receipt_retention: (args.retention.or(source.receipt_retention()))
            .unwrap_or(RECEIPT_RETENTION_DEFAULT),
        believes_shorter_retentions: args.retention.is_none(),
        workspace: args.work.clone().unwrap_or_else(|| temporary.path().into()),
        is_temporary: args.work.is_none(),
        memory_bytes: (args.cache as usize) << 20,
    };
    anyhow::ensure!(
        audit.from <= source.end(),
        "--from is beyond the cut, so nothing would be run"
    );
    let report = audit.run(&mut *source, &mut watcher("auditing")?).inspect_err(|error| {
        if args.work.is_some() && matches!(error, Error::Interrupted | Error::Cluster(_)) {
            eprintln!("The audit has kept its place. Run the same command to go on from there.");
        }
    })?;
    let view = View::of(&report, &eras, started);
    if args.json {
        say_json(&view)?;
    } else {
        view.print(&audit);
    }
    match view.sound {
        Some(true) => {}
        Some(false) => return Ok(exit::UNSOUND.into()),
        None => {
            eprintln!(
                "error: no verdict, since the record does not show how long receipts were kept when these keys were used again; give --retention"
            );
            return Ok(exit::REJECTED.into());
        }
    }
    args.save_digest.map_or(Ok(()), |path| report.digest.save(&eras, &path))?;
    Ok(ExitCode::SUCCESS)
}

impl<'a> View<'a> {
    fn of(report: &'a Report, eras: &Eras, started: Instant) -> Self {
        let cpu = clock_gettime(ClockId::ProcessCPUTime);
        let has_findings = !report.findings.is_empty();
        Self {
            sound: (has_findings || report.unjudged.count == 0).then_some(!has_findings),
            at: eras.publish(report.digest.at).to_string(),
            digest: report.digest.line(eras),
            resumed_at: report.resumed_at.map(|at| eras.publish(at).to_string()),
            transactions: report.digest.transactions,
            entries: report.entries,
            replayed: report.replayed,
            beyond_kept_digest: report.beyond_kept_digest,
            sums: &report.totals,
            reused_keys: &report.reuses,
            unjudged_keys: &report.unjudged,
            findings: &report.findings,
            seconds: started.elapsed().as_secs_f64(),
            cpu_seconds: cpu.tv_sec as f64 + cpu.tv_nsec as f64 / 1e9,
        }
    }

    fn print(&self, audit: &Audit) {
        let Self { at, transactions, entries, replayed, seconds, .. } = self;
        if let Some(resumed_at) = &self.resumed_at {
            say!("Went on from {resumed_at}; what is before that was not audited again.");
        }
        say!("Checked {transactions} transactions and {entries} entries up to {at},");
        say!("and ran {replayed} of the transactions again, in {seconds:.1} s.");
        for Total { sum, total, changed_by } in self.sums {
            say!("\n{sum} = {total}");
            for (message, changes) in changed_by {
                say!("  {:+} by {} of {message}", changes.amount, changes.transactions);
            }
            say!("  Every other transaction left it as it was.");
        }
        print_reuses(self.reused_keys, self.unjudged_keys, audit.receipt_retention);
        let Some(is_sound) = self.sound else { return say!("\nEvery other check has passed.") };
        if !is_sound {
            say!("\nThe record is NOT sound. Later findings may only follow from the first.");
            return self.findings.iter().for_each(|finding| say!("  {finding}"));
        }
        if let Some(kept) = &audit.against {
            say!("\nUp to {}, it is the record that the kept digest was made from.", kept.cut);
            if let Some(later @ 1..) = self.beyond_kept_digest {
                say!("That digest does NOT vouch for the {later} transactions after its cut.");
            } else if *at != kept.cut.to_string() {
                say!("That digest does NOT vouch that nothing happened after its cut.");
            }
        }
        say!("\nThe record is sound. Its digest is\n  {}", self.digest);
    }
}

fn print_reuses(Reuses { count, listed }: &Reuses, unjudged: &Reuses, retention: Duration) {
    if *count == 0 {
        return;
    }
    let retention = humantime::format_duration(retention);
    say!("\nKeys that were used twice: {count}. That is legal after {retention}, when a receipt");
    say!("may have expired. If the caller meant one request, it was carried out twice.");
    let judged = listed.iter().filter(|it| !unjudged.listed.contains(it));
    for reuse in judged {
        let when = if reuse.within_retention { "WITHIN" } else { "after" };
        print_reuse(reuse, &format!("{when} the retention"));
    }
    unjudged.listed.iter().for_each(|it| print_reuse(it, "under a retention that is not known"));
}

fn print_reuse(
    Reuse { object, caller, key, earlier, transaction, seconds_apart, .. }: &Reuse,
    when: &str,
) {
    say!("  {object}, {key:?} from {}: {earlier} and {transaction},", caller.name);
    say!("    {seconds_apart} s apart, {when}");
}

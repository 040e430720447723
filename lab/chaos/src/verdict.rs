//! What the command prints last.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use hopwire_check::Report;
use serde::Serialize;

use crate::diary::Summary;

#[derive(Serialize)]
pub struct Verdict {
    pub passed: bool,
    seed: Option<u64>,
    record: PathBuf,
    faults: usize,
    failures: Vec<String>,
    #[serde(flatten)]
    report: Report,
}

impl Verdict {
    pub fn of_run(report: Report, record: &Path, seed: u64, summary: Summary) -> Verdict {
        let Summary { faults, failures } = summary;
        let passed = report.is_clean() && failures.is_empty();
        Verdict { passed, seed: Some(seed), record: record.to_owned(), faults, failures, report }
    }

    pub fn of_record(report: Report, record: &Path) -> Verdict {
        Verdict { seed: None, ..Verdict::of_run(report, record, 0, Summary::default()) }
    }

    pub fn print(&self, as_json: bool) -> io::Result<()> {
        let mut output = io::stdout().lock();
        if as_json {
            serde_json::to_writer(&mut output, self)?;
            return writeln!(output);
        }
        for failure in &self.failures {
            writeln!(output, "FAILED: {failure}")?;
        }
        writeln!(output, "{}", self.report)?;
        let word = if self.passed { "passed" } else { "FAILED" };
        let run = self.seed.map(|seed| format!(" with seed {seed} and {} faults", self.faults));
        writeln!(
            output,
            "{word}{}; the record is {}",
            run.unwrap_or_default(),
            self.record.display()
        )
    }
}

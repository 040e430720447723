//! Showing that something long is under way: a bar on a terminal, and plain lines elsewhere.

use std::io::{IsTerminal, Write, stderr};
use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressStyle};

const LINE_INTERVAL: Duration = Duration::from_secs(3);
const TEMPLATE: &str = "{prefix:>9} {bar:30} {human_pos}/{human_len} {wide_msg}";

pub struct Progress {
    task: &'static str,
    total: u64,
    bar: Option<ProgressBar>,
    started: Instant,
    last_line: Instant,
}

impl Progress {
    pub fn new(task: &'static str, total: u64) -> Self {
        let bar = stderr().is_terminal().then(|| {
            let style = ProgressStyle::with_template(TEMPLATE).expect("the template is valid");
            ProgressBar::new(total).with_style(style).with_prefix(task)
        });
        Self { task, total, bar, started: Instant::now(), last_line: Instant::now() }
    }

    pub fn update(&mut self, done: u64, detail: impl Into<String>) {
        let done = done.min(self.total);
        if let Some(bar) = &self.bar {
            bar.set_position(done);
            bar.set_message(detail.into());
        } else if self.last_line.elapsed() >= LINE_INTERVAL {
            self.last_line = Instant::now();
            let line = format!("{} {done}/{} {}", self.task, self.total, detail.into());
            tell(line.trim_end());
        }
    }

    pub fn finish(self, what: &str) {
        let elapsed = self.started.elapsed();
        drop(self);
        tell(&format!("{what} in {:.1} s", elapsed.as_secs_f64()));
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        if let Some(bar) = &self.bar {
            bar.finish_and_clear();
        }
    }
}

/// Writes a line to standard error. Unlike `eprintln!`, it does not panic if that is closed or full.
pub fn tell(line: &str) {
    let _ = writeln!(stderr(), "{line}");
}

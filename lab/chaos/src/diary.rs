//! What was done to the cluster and when, on the same clock as the record.

use std::cell::{Cell, RefCell};
use std::fmt::Display;
use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::time::{Instant, SystemTime};

use anyhow::{Context, Result};
use hopwire_check::Edition;

#[derive(Clone, Copy)]
pub struct Clock(Instant);

impl Clock {
    pub fn now_us(self) -> u64 {
        self.0.elapsed().as_micros() as u64
    }
}

pub struct Diary {
    pub clock: Clock,
    file: File,
    faults: Cell<usize>,
    /// Each with when it began, for the record.
    deployments: RefCell<Vec<(Edition, u64)>>,
    failures: RefCell<Vec<String>>,
}

#[derive(Default)]
pub struct Summary {
    pub faults: usize,
    /// What went wrong that the record cannot show, such as a crash or a hold that stayed.
    pub failures: Vec<String>,
}

impl Diary {
    pub fn create(path: &Path) -> Result<Diary> {
        let file =
            File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
        let clock = Clock(Instant::now());
        let (faults, deployments, failures) = Default::default();
        let diary = Diary { clock, file, faults, deployments, failures };
        // The nodes' logs go by the wall clock.
        diary.note(format_args!("it is {}", humantime::format_rfc3339_millis(SystemTime::now())));
        Ok(diary)
    }

    pub fn note(&self, what: impl Display) {
        let line = format!("{:8.3} s  {what}\n", self.clock.now_us() as f64 / 1e6);
        // A closed terminal or a full disk should cost the diary, not the run.
        drop(io::stderr().write_all(line.as_bytes()));
        drop((&self.file).write_all(line.as_bytes()));
    }

    pub fn fault(&self, what: impl Display) {
        self.faults.update(|faults| faults + 1);
        self.note(what);
    }

    pub fn deployment(&self, edition: Edition) {
        self.deployments.borrow_mut().push((edition, self.clock.now_us()));
        self.fault(format_args!("deploying the edition {edition:?}"));
    }

    pub fn take_deployments(&self) -> Vec<(Edition, u64)> {
        self.deployments.take()
    }

    pub fn fail(&self, why: impl Display) {
        self.note(format_args!("FAILED: {why:#}"));
        self.failures.borrow_mut().push(format!("{why:#}"));
    }

    pub fn into_summary(self) -> Summary {
        Summary { faults: self.faults.get(), failures: self.failures.into_inner() }
    }
}

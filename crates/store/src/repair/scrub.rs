//! Reads everything that the replica keeps, over and over and at a limited rate, so that damage is
//! found while the peers still have a sound copy, and before a client needs it.

use std::collections::VecDeque;
use std::num::NonZeroU64;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use hopwire_model::StoreResult;

use crate::block::{BlockFiles, Extent};
use crate::index::{Indexes, RunCheck};
use crate::log::Segments;
use crate::manifest::Manifest;

/// Keeps a nearly empty disk from being read all the time.
const REST: Duration = Duration::from_secs(2);
/// What a read costs, however little it reads.
const STEP_BYTES_MIN: u64 = 4096;

pub(crate) struct Scrubber {
    bytes_per_second: NonZeroU64,
    data: PathBuf,
    log: Segments,
    /// What is left of this pass.
    tasks: VecDeque<Task>,
    pub due: Instant,
}

enum Task {
    Manifest,
    Segment(u64),
    Run(Box<RunCheck>),
    Blocks(Range<u64>),
}

pub(crate) enum Scrubbed {
    Something,
    Everything,
}

impl Scrubber {
    pub fn new(bytes_per_second: NonZeroU64, data: &Path, log: Segments) -> Self {
        let (data, tasks) = (data.into(), VecDeque::new());
        Self { bytes_per_second, data, log, tasks, due: Instant::now() }
    }

    /// Reads about a block. After an error it goes on with what follows the damage.
    pub fn step(
        &mut self,
        files: &BlockFiles,
        extent: Extent,
        indexes: &Indexes,
    ) -> StoreResult<Scrubbed> {
        if self.tasks.is_empty() {
            self.tasks.push_back(Task::Manifest);
            self.tasks.extend(self.log.numbers().into_iter().map(Task::Segment));
            self.tasks.extend(indexes.all().map(|run| Task::Run(RunCheck::new(run).into())));
            self.tasks.push_back(Task::Blocks(0..extent.blocks));
        }
        let checked = match self.tasks.pop_front().expect("a pass has tasks") {
            Task::Manifest => files.check_in_place().and_then(|()| Manifest::check(&self.data)),
            Task::Segment(number) => self.log.check(number),
            Task::Run(mut check) if indexes.all().any(|run| check.is_of(run)) => {
                check.step().inspect(|&read| {
                    if read > 0 {
                        self.tasks.push_front(Task::Run(check));
                    }
                })
            }
            Task::Run(_) => Ok(0),
            Task::Blocks(mut numbers) => {
                let Some(number) = numbers.next() else {
                    self.due = Instant::now() + REST;
                    return Ok(Scrubbed::Everything);
                };
                self.tasks.push_front(Task::Blocks(numbers));
                let block = files.summary(number).and_then(|summary| files.block(summary));
                block.map(|block| block.data.len() as u64)
            }
        };
        // How much a read that failed had read is not known.
        let bytes = checked.as_ref().map_or(RunCheck::STEP_BYTES, |&it| it.max(STEP_BYTES_MIN));
        let seconds = bytes as f64 / self.bytes_per_second.get() as f64;
        self.due = Instant::now() + Duration::from_secs_f64(seconds);
        checked.map(|_| Scrubbed::Something)
    }
}

//! Reads everything that the replica keeps, over and over and at a limited rate, so that damage is
//! found while the peers still have a sound copy, and before a client needs it.
//!
//! It reads the device and not the cache. It notes its place in a file, and a start goes on from
//! there. That file is only a hint: it is never synced, and without it a new pass begins.

use std::collections::VecDeque;
use std::fs::File;
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use hopwire_model::StoreResult;
use serde::{Deserialize, Serialize};

use crate::block::{BlockFiles, Extent};
use crate::frame;
use crate::index::{Indexes, RunCheck};
use crate::log::Segments;
use crate::manifest::Manifest;

/// Keeps a nearly empty disk from being read all the time.
const REST: Duration = Duration::from_secs(2);
/// What a read costs, however little it reads.
const STEP_BYTES_MIN: u64 = 4096;
const PLACE_FILE: &str = "scrubbed";
/// A whole page is written without being read.
const PLACE_BYTES: usize = 4096;

pub(crate) struct Scrubber {
    bytes_per_second: NonZeroU64,
    data: PathBuf,
    log: Segments,
    /// What is left of this pass.
    tasks: VecDeque<Task>,
    /// Where the last life had come to. The first pass goes round from there.
    resumed: Option<Place>,
    place_file: Option<File>,
    pub due: Instant,
}

enum Task {
    Manifest,
    Segment(u64),
    Run(Box<RunCheck>),
    /// With the block at which a later life is to turn round.
    Blocks(Range<u64>, u64),
    Rest,
}

/// What is to be read next, in the order of a pass.
#[derive(Clone, Copy, PartialEq, PartialOrd, Serialize, Deserialize)]
enum Place {
    Segment(u64),
    Run(u64),
    Block { next: u64, end: u64 },
}

pub(crate) enum Scrubbed {
    Something,
    Everything,
}

impl Scrubber {
    pub fn new(bytes_per_second: NonZeroU64, data: &Path, log: Segments) -> Self {
        let noted = std::fs::read(data.join(PLACE_FILE)).unwrap_or_default();
        let resumed = frame::get(&noted, 0).flatten();
        let (data, tasks, due) = (data.into(), VecDeque::new(), Instant::now());
        Self { bytes_per_second, data, log, tasks, resumed, place_file: None, due }
    }

    /// Reads about a block. After an error it goes on with what follows the damage.
    pub fn step(
        &mut self,
        files: &BlockFiles,
        extent: Extent,
        indexes: &Indexes,
    ) -> StoreResult<Scrubbed> {
        if self.tasks.is_empty() {
            self.plan(extent, indexes);
        }
        let began = Instant::now();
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
            Task::Blocks(Range { start, end }, turn) => {
                if start + 1 < end {
                    self.tasks.push_front(Task::Blocks(start + 1..end, turn));
                }
                files.check_on_device(start, extent)
            }
            Task::Rest => {
                (self.resumed, self.due) = (None, began + REST);
                return Ok(Scrubbed::Everything);
            }
        };
        self.note_place();
        // How much a read that failed had read is not known.
        let bytes = checked.as_ref().map_or(RunCheck::STEP_BYTES, |&it| it.max(STEP_BYTES_MIN));
        let seconds = bytes as f64 / self.bytes_per_second.get() as f64;
        let share = Duration::from_secs_f64(seconds);
        // However slow the device, merges get some of the time.
        self.due = (began + share).max(Instant::now() + share / 2);
        checked.map(|_| Scrubbed::Something)
    }

    fn plan(&mut self, extent: Extent, indexes: &Indexes) {
        let mut runs: Vec<_> = indexes.all().collect();
        runs.sort_by_key(|run| run.label().number);
        let all = extent.blocks;
        let (next, end) = match self.resumed {
            Some(Place::Block { next, end }) => (next.min(end).min(all), end.min(all)),
            _ => (0, all),
        };
        let blocks = |numbers: Range<u64>, turn| {
            (!numbers.is_empty()).then_some(Task::Blocks(numbers, turn))
        };
        self.tasks.extend(self.log.numbers().into_iter().map(Task::Segment));
        self.tasks.extend(runs.into_iter().map(|run| Task::Run(RunCheck::new(run).into())));
        self.tasks.extend(blocks(0..next, all));
        let is_behind = |task: &&Task| match (task.place(), self.resumed) {
            (_, Some(Place::Block { .. })) => true,
            (place, resumed) => place < resumed,
        };
        let behind = self.tasks.iter().take_while(is_behind).count();
        self.tasks.extend(blocks(next..end, end));
        self.tasks.rotate_left(behind);
        self.tasks.extend(blocks(end..all, all).into_iter().chain([Task::Rest]));
        self.tasks.push_front(Task::Manifest);
        let path = self.data.join(PLACE_FILE);
        self.place_file = File::options().write(true).create(true).truncate(false).open(path).ok();
    }

    fn note_place(&self) {
        let place = match self.tasks.front().and_then(Task::place) {
            // A run is checked from its beginning. If a second start cuts that short too, the third
            // goes on to the next, so that one large run cannot keep the scrub from all else.
            Some(run @ Place::Run(number)) if self.resumed == Some(run) => {
                Some(Place::Run(number + 1))
            }
            place => place,
        };
        let mut page = Vec::with_capacity(PLACE_BYTES);
        frame::put(&place, 0, &mut page);
        page.resize(PLACE_BYTES, 0);
        // A disk that is full or failing is reported by the writes that matter.
        drop(self.place_file.as_ref().map(|file| file.write_all_at(&page, 0)));
    }
}

impl Task {
    fn place(&self) -> Option<Place> {
        match self {
            Self::Manifest | Self::Rest => None,
            Self::Segment(number) => Some(Place::Segment(*number)),
            Self::Run(check) => Some(Place::Run(check.number())),
            Self::Blocks(numbers, end) => Some(Place::Block { next: numbers.start, end: *end }),
        }
    }
}

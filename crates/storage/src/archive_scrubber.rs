//! Reads back, in turn, the files that only the archive has. No node can mend those, so the aim is to tell
//! the operator while a backup, or an earlier version of the object, can still be had.
//!
//! A node reads one file at a time, and its stores take turns.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use hopwire_model::{FileKind, Moment, StoreError, StoreResult};
use tracing::error;

use crate::files::catalog::Catalog;
use crate::files::copies::fetch;
use crate::files::stored::Stored;
use crate::format::contents::Description;
use crate::maintenance::shared::Shared;
use crate::node::jobs::Pool;
use crate::node::lock;

/// A pass begins no sooner than so many periods after the last, so that a small archive costs few requests.
const PERIODS_PER_PASS: u32 = 12;
const RETRY_AFTER: Duration = Duration::from_secs(2);
/// With so many files failing, the archive is probably down, and the pass waits for it.
const FAILING_MAX: usize = 16;

#[derive(Default)]
pub struct ArchiveScrubber(Mutex<Pace>);

#[derive(Default)]
struct Pace {
    is_running: bool,
    /// What the last job read, which the next must wait for.
    unpaid_bytes: u64,
    rests_until: Option<Moment>,
    turn: usize,
}

/// How far one store has come.
#[derive(Default)]
pub struct Pass {
    /// The place among the closed indexes of the next whose files are read. `None` in a new life.
    next_index: Option<usize>,
    unread: Vec<Description>,
    began_at: Option<Moment>,
    /// In the order in which they are tried again. One failure is more often the network's than the copy's,
    /// so a file has its reason only from the second.
    failing: VecDeque<(Description, Option<String>)>,
    retries_at: Option<Moment>,
    /// When the next pass begins, once this one has ended.
    rests_until: Option<Moment>,
}

enum Step {
    Read(Description),
    Retry(Description),
    List,
}

impl ArchiveScrubber {
    pub fn resume(self: &Arc<Self>, stores: &[Arc<Shared>], rate: u64, now: Moment) {
        let mut pace = lock(&self.0);
        if pace.unpaid_bytes > 0 {
            let seconds = std::mem::take(&mut pace.unpaid_bytes) as f64 / rate as f64;
            pace.rests_until = Some(now + Duration::from_secs_f64(seconds));
        }
        if pace.is_running || Some(now) < pace.rests_until {
            return;
        }
        for _ in stores {
            pace.turn = (pace.turn + 1) % stores.len();
            let shared = stores[pace.turn].clone();
            let Some(step) = lock(&shared.archive_pass).next_step(now) else { continue };
            let (scrubber, node) = (self.clone(), shared.folder.node.clone());
            pace.is_running = true;
            return node.jobs.add(Pool::Archive, move || {
                let bytes = step.take(&shared, now);
                let mut pace = lock(&scrubber.0);
                (pace.is_running, pace.unpaid_bytes) = (false, bytes);
            });
        }
    }
}

impl Pass {
    /// Why a file that only the archive has cannot be read, until it can again.
    pub fn failure(&self) -> Option<String> {
        self.failing.iter().find_map(|(_, why)| why.clone())
    }

    fn next_step(&mut self, now: Moment) -> Option<Step> {
        if let Some((file, _)) = self.failing.front().filter(|_| Some(now) >= self.retries_at) {
            self.retries_at = Some(now + RETRY_AFTER);
            return Some(Step::Retry(file.clone()));
        }
        if self.failing.len() >= FAILING_MAX {
            return None;
        }
        let list = (Some(now) >= self.rests_until).then_some(Step::List);
        self.unread.pop().map(Step::Read).or(list)
    }

    /// Returns the next closed index. After the last it takes the segments that none lists yet. A life
    /// begins at a random index, so a node that restarts more often than a pass takes still reaches all.
    fn advance(&mut self, catalog: &Catalog, shared: &Shared, now: Moment) -> Option<Arc<Stored>> {
        let (indexes, options) = (catalog.of(FileKind::Index), &shared.folder.node.options);
        let place = self.next_index.unwrap_or((options.seed % (indexes.len() as u64 + 1)) as usize);
        if place == 0 {
            self.began_at = Some(now);
        }
        self.next_index = Some(if place < indexes.len() { place + 1 } else { 0 });
        if place >= indexes.len() {
            let dropped = catalog.of(FileKind::Segment).iter().filter(|it| it.local.is_none());
            self.unread.extend(dropped.map(|it| it.description.clone()));
            self.rests_until =
                self.began_at.map(|at| at + PERIODS_PER_PASS * options.close_index_every);
        }
        indexes.get(place).cloned()
    }
}

impl Step {
    /// Returns about how much it has read.
    fn take(self, shared: &Shared, now: Moment) -> u64 {
        let (file, is_retry) = match self {
            Self::List => return list_next(shared, now),
            Self::Read(file) => (file, false),
            Self::Retry(file) => (file, true),
        };
        let Some(copy) = &file.archived else { return 0 };
        let stop = || StoreError::Unavailable("the store has been closed".into());
        let go_on = |_: &[u8], _| if shared.is_stopped() { Err(stop()) } else { Ok(()) };
        let verdict = fetch(&Stored::archived(file.clone(), &shared.folder), copy, go_on);
        let mut pass = lock(&shared.archive_pass);
        let place = pass.failing.iter().position(|(it, _)| it.id == file.id);
        let earlier = place.and_then(|place| pass.failing.remove(place)).and_then(|(_, why)| why);
        if let Err(error) = verdict {
            let why = format!("only the archive has {}, and it cannot be read: {error}", file.id);
            if is_retry && earlier.is_none() && !shared.is_stopped() {
                error!("{why}");
            }
            pass.failing.push_back((file.clone(), is_retry.then_some(why).or(earlier)));
        } else if is_retry {
            pass.retries_at = None;
        }
        copy.contents.end()
    }
}

fn list_next(shared: &Shared, now: Moment) -> u64 {
    let Some(catalog) = shared.with_keeper(|it| Ok(it.catalog().clone())) else { return 0 };
    let Some(index) = lock(&shared.archive_pass).advance(&catalog, shared, now) else { return 0 };
    let is_only_listed = |it: &Description| catalog.get(it.id).is_none();
    // If its list cannot be read, the reading of the index itself reports that, here or on this disk.
    let listed = listed_in(&index).unwrap_or_default().into_iter().filter(is_only_listed);
    let own = index.local.is_none().then(|| index.description.clone());
    lock(&shared.archive_pass).unread.extend(listed.chain(own));
    index.contents_extent().map_or(0, |extent| extent.length.into())
}

fn listed_in(index: &Stored) -> StoreResult<Vec<Description>> {
    match index.contents_in_memory() {
        Some(contents) => Ok(contents.guide.listed.to_vec()),
        None => Ok(index.read_contents()?.guide.listed.to_vec()),
    }
}

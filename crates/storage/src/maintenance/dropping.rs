//! Drops archived files from this disk, oldest first, each only once its copy has just read back whole.
//!
//! The copy was verified when it was logged, but that may be hours ago. Each replica checks for
//! itself, so the last local copy goes only after a check of its own, and none of this is logged.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use hopwire_model::{Archived, FileKind, StoreResult};
use tracing::warn;

use super::shared::Shared;
use super::{Maintainer, Task};
use crate::files::catalog::Catalog;
use crate::files::copies::{fetch, upload};
use crate::files::stored::Stored;
use crate::node::jobs::Pool;
use crate::node::lock;

/// The rest after a failure doubles up to so many ticks.
const REST_TICKS_MAX: u32 = 128;

#[derive(Default)]
pub struct Dropping {
    is_checking: bool,
    /// In a row.
    failures: u32,
    ticks_to_rest: u32,
}

impl Dropping {
    pub fn tick(&mut self) {
        self.ticks_to_rest = self.ticks_to_rest.saturating_sub(1);
    }
}

impl Maintainer {
    pub(super) fn start_drop_check(&mut self, shared: &Arc<Shared>) {
        if !self.folder.node.options.drops_archived || self.dropping.is_checking {
            return;
        }
        let Some((file, copy)) = next_due(&self.catalog) else {
            // A peer's checkpoint may have taken the file that was failing.
            (self.dropping, *lock(&shared.drop_failure)) = Default::default();
            return;
        };
        if self.dropping.ticks_to_rest > 0 {
            return shared.wants_tick.store(true, Relaxed);
        }
        self.dropping.is_checking = true;
        // One failure is more often the network's than the copy's.
        let may_replace = self.dropping.failures > 0;
        let (file, copy, shared) = (file.clone(), copy.clone(), shared.clone());
        self.folder.node.jobs.add(Pool::Archive, move || {
            if !shared.is_stopped() {
                let verdict = shared.reporting(check(&file, &copy, may_replace));
                drop(file);
                shared.post(Task::CopyChecked(copy, verdict));
            }
        });
    }

    pub(super) fn finish_drop_check(
        &mut self,
        copy: &Archived,
        verdict: StoreResult<()>,
        shared: &Shared,
    ) {
        let Dropping { failures, .. } = std::mem::take(&mut self.dropping);
        let stays = |error| format!("{} is kept on this disk: {error}", copy.file);
        *lock(&shared.drop_failure) = verdict.as_ref().err().map(stays);
        if verdict.is_err() {
            self.dropping.failures = failures.saturating_add(1);
            self.dropping.ticks_to_rest = 2u32.saturating_pow(failures).min(REST_TICKS_MAX);
        } else if let Some((file, _)) = next_due(&self.catalog).filter(|(_, due)| *due == copy) {
            let dropped = Stored::archived(file.description.clone(), &self.folder);
            match listed_segment(&self.catalog).is_some_and(|it| it.id() == copy.file) {
                true => self.catalog.retain(copy.file.kind, |it| it.id() != copy.file),
                false => self.catalog.put(dropped),
            }
            self.is_rearranged = true;
        }
    }
}

/// The oldest segment, if a closed index other than the last lists it, so that the manifest need not.
/// They leave it in order, since its segments must have no gap.
fn listed_segment(catalog: &Catalog) -> Option<&Arc<Stored>> {
    catalog.within(FileKind::Segment, 0..catalog.first_recent_segment()).first()
}

/// Every closed index but the last is due, and so are the segments of their periods. One that was archived
/// late is not listed yet, and may never be: a controller whose disks are full closes no more indexes.
fn next_due(catalog: &Catalog) -> Option<(&Arc<Stored>, &Archived)> {
    let (last, older) = catalog.of(FileKind::Index).split_last()?;
    let is_archived_here =
        |it: &&Arc<Stored>| it.local.is_some() && it.description.archived.is_some();
    let segments = catalog.within(FileKind::Segment, 0..last.id().first);
    let oldest = [segments, older].into_iter().filter_map(|it| it.iter().find(is_archived_here));
    let file = listed_segment(catalog).into_iter().chain(oldest).min_by_key(|it| it.id().end)?;
    Some((file, file.description.archived.as_ref()?))
}

/// A closed index holds the copy's name for good, so a bad copy is replaced under that name. The
/// new one has the same contents, so a write that arrives late does no harm.
fn check(file: &Stored, copy: &Archived, may_replace: bool) -> StoreResult<()> {
    if file.local.is_none() {
        // It came with an image or left the disk earlier, and only the manifest's line for it is dropped.
        return Ok(());
    }
    let read_back = || fetch(file, copy, |_, _| Ok(()));
    // Readers look for the table of contents where the uploader had it. A replica that compressed
    // the file otherwise leaves this to its peers.
    let is_alike = file.local.as_ref().is_some_and(|it| it.contents == Some(copy.contents));
    match read_back() {
        Err(error) if may_replace && is_alike => {
            upload(file, &copy.name)?;
            warn!(%error, "the archive's copy did not read back, and has been uploaded again");
            read_back()
        }
        verdict => verdict,
    }
}

//! The filters of used keys that a node keeps in memory, and which runs have one.
//!
//! Used keys add up for ever, and so cannot all have a filter. The newest runs that fit in a part of the
//! budget do, whichever stores they belong to. See journal/the-life-of-a-key.md.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, RwLock, RwLockReadGuard, RwLockWriteGuard, Weak};

use hopwire_model::{Digest, Time};
use tracing::warn;

use super::budget::{Budget, Charge};
use super::lock;
use crate::format::contents::Description;
use crate::format::filter::{Filter, Probe};

/// By the time of each run's last key. The parts of a split have the same runs, and share their filters.
#[derive(Default)]
pub struct KeyFilters(Mutex<BTreeMap<(Time, Digest), Weak<KeyFilter>>>);

/// Of one run of used keys.
pub struct KeyFilter {
    bytes: usize,
    stage: RwLock<Stage>,
}

enum Stage {
    /// It has room, and waits for a store to build it.
    Wanted,
    Building,
    Built {
        filter: Filter,
        _charge: Charge,
    },
    /// Newer runs have taken its room.
    Displaced,
}

impl KeyFilters {
    /// The filter of `run`, which may have yet to be built. The oldest filters give way to make room.
    pub fn of(&self, run: &Description, budget: &Budget) -> Arc<KeyFilter> {
        let mut known = lock(&self.0);
        known.retain(|_, it| it.strong_count() > 0);
        let place = known.entry((run.span.highest.time, run.digest)).or_default();
        let own = place.upgrade().unwrap_or_else(|| {
            let (bytes, stage) = (Filter::bytes_for(run.keys as usize), Stage::Wanted.into());
            Arc::new(KeyFilter { bytes, stage })
        });
        *place = Arc::downgrade(&own);
        let mut room = budget.key_filters_bytes();
        for (&(time, _), filter) in known.iter().rev() {
            let Some(filter) = filter.upgrade() else { continue };
            let left = room.checked_sub(filter.bytes);
            room = left.unwrap_or(room);
            filter.note_room(left.is_some(), time);
        }
        own
    }
}

impl KeyFilter {
    /// Whether the run is to be read for this key. It is read for every key until its filter is built.
    pub fn calls_for_a_read(&self, key: Probe) -> bool {
        match &*self.stage() {
            Stage::Wanted | Stage::Building => true,
            Stage::Built { filter, .. } => filter.may_hold(key),
            Stage::Displaced => false,
        }
    }

    pub fn prefetch(&self, key: Probe) {
        if let Stage::Built { filter, .. } = &*self.stage() {
            filter.prefetch(key);
        }
    }

    pub fn is_wanted(&self) -> bool {
        matches!(*self.stage(), Stage::Wanted)
    }

    /// Returns whether the caller is to build it.
    pub fn begin_building(&self) -> bool {
        let mut stage = self.stage_mut();
        let is_wanted = matches!(*stage, Stage::Wanted);
        if is_wanted {
            *stage = Stage::Building;
        }
        is_wanted
    }

    pub fn is_building(&self) -> bool {
        matches!(*self.stage(), Stage::Building)
    }

    /// `None` leaves it for another try.
    pub fn end_building(&self, built: Option<(Filter, Charge)>) {
        let mut stage = self.stage_mut();
        if matches!(*stage, Stage::Building) {
            *stage =
                built.map_or(Stage::Wanted, |(filter, _charge)| Stage::Built { filter, _charge });
        }
    }

    fn note_room(&self, has_room: bool, last_key: Time) {
        let is_displaced = matches!(*self.stage(), Stage::Displaced);
        if has_room && is_displaced {
            *self.stage_mut() = Stage::Wanted;
        } else if !has_room && !is_displaced {
            *self.stage_mut() = Stage::Displaced;
            warn!(
                through_ms = last_key.millisecond(),
                "--memory has no room to remember some expired keys, so a dated send can use one again"
            );
        }
    }

    fn stage(&self) -> RwLockReadGuard<'_, Stage> {
        self.stage.read().expect("a panic in storage stops the node")
    }

    fn stage_mut(&self) -> RwLockWriteGuard<'_, Stage> {
        self.stage.write().expect("a panic in storage stops the node")
    }
}

//! Reads all of a backup's history, and checks it as a restore would. It reads past the page cache.

use std::thread;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::manifest::Manifest;
use crate::{Id, Pages, Place, Result};

const RETRY_AFTER: Duration = Duration::from_millis(200);

/// Each step checks one page, and gives the position after it. After an error, the next step tries
/// that page again.
pub struct Scrub {
    place: Place,
    manifest: Manifest,
    pages: Option<Pages>,
    position: ScrubPosition,
}

/// How far a pass has come. It stays good as the backup grows, since ranges are only added at the end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScrubPosition {
    /// The last of these is being read. Zero between passes.
    ranges_left: usize,
    reached: Id,
}

impl Scrub {
    pub(crate) fn new(place: &Place, manifest: &Manifest, from: ScrubPosition) -> Self {
        let start = ScrubPosition { ranges_left: manifest.ranges.len(), reached: Id::default() };
        let is_amid_a_pass = (1..=start.ranges_left).contains(&from.ranges_left);
        let position = if is_amid_a_pass { from } else { start };
        Self { place: place.uncached(), manifest: manifest.clone(), pages: None, position }
    }

    /// Takes every step that is left. A page that cannot be fetched is tried for as long as `patience`.
    pub fn finish(self, patience: Duration) -> Result<()> {
        let (place, mut advanced_at) = (self.place.clone(), Instant::now());
        for step in self {
            match step {
                Ok(_) => advanced_at = Instant::now(),
                Err(error) if place.is_outage(&error) && advanced_at.elapsed() < patience => {
                    thread::sleep(RETRY_AFTER)
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}

impl Iterator for Scrub {
    type Item = Result<ScrubPosition>;

    fn next(&mut self) -> Option<Self::Item> {
        let Self { place, manifest, pages, position: ScrubPosition { ranges_left, reached } } =
            self;
        let range = manifest.ranges[..*ranges_left].last()?;
        match pages.get_or_insert_with(|| Pages::new(place, manifest, range, *reached)).next() {
            Some(Ok(page)) => *reached = page.through,
            Some(Err(error)) => {
                *pages = None;
                return Some(Err(error));
            }
            None => (*pages, *ranges_left, *reached) = (None, *ranges_left - 1, Id::default()),
        }
        Some(Ok(self.position))
    }
}

//! Reads all of a backup's history, and checks it as a restore would.

use crate::manifest::Manifest;
use crate::{Id, Pages, Place, Result};

/// Each step checks one page. After an error, the next step tries that page again.
pub struct Scrub {
    place: Place,
    /// With the ranges that are left. The last is being read.
    manifest: Manifest,
    pages: Option<Pages>,
    reached: Id,
}

impl Scrub {
    pub(crate) fn new(place: &Place, manifest: &Manifest) -> Self {
        Self {
            place: place.clone(),
            manifest: manifest.clone(),
            pages: None,
            reached: Id::default(),
        }
    }
}

impl Iterator for Scrub {
    type Item = Result<()>;

    fn next(&mut self) -> Option<Self::Item> {
        let Self { place, manifest, pages, reached } = self;
        let range = manifest.ranges.last()?;
        match pages.get_or_insert_with(|| Pages::new(place, manifest, range, *reached)).next() {
            Some(Ok(page)) => *reached = page.through,
            Some(Err(error)) => {
                *pages = None;
                return Some(Err(error));
            }
            None => {
                manifest.ranges.pop();
                (*pages, *reached) = (None, Id::default());
            }
        }
        Some(Ok(()))
    }
}

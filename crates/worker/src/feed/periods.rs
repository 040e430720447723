//! How a bucket's history is divided into exports. Nothing here does I/O.
//!
//! A worker can repeat an export after a crash, a `seek` or a restore, and `every` may have changed
//! by then. An export with other ends would overlap the first, or leave some of its files behind. So
//! the bucket records each export's ends before its upload begins, and those ends then hold for ever.

use std::time::Duration;

use hopwire_model::{Eras, HistoryId};
use serde::{Deserialize, Serialize};

use super::resuming::{last_end_up_to, next_end_after, parse_cursor, show_cursor};

#[derive(Default, Serialize, Deserialize)]
pub struct Periods {
    /// They are in order, and do not overlap.
    stretches: Vec<Stretch>,
    /// Where the feed was when it last began an export. A restore cannot take this back.
    cursor: Place,
}

/// Exports that follow each other, and are divided at the multiples of one period.
#[derive(Serialize, Deserialize)]
struct Stretch {
    after: Place,
    through: Place,
    every_seconds: std::num::NonZeroU32,
}

/// It is written without a tag, since the same ends hold in every era.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
struct Place(HistoryId);

impl Periods {
    pub fn cursor(&self) -> HistoryId {
        self.cursor.0
    }

    /// The ends of the export that has what follows `place`. `every` counts only where none is recorded.
    pub fn ends_around(&self, place: HistoryId, every: Duration) -> (HistoryId, HistoryId) {
        match self.stretches.get(self.index_after(place)) {
            Some(stretch) if stretch.after.0 <= place => (
                last_end_up_to(place, stretch.every()).max(stretch.after.0),
                next_end_after(place, stretch.every()).min(stretch.through.0),
            ),
            Some(later) => (place, next_end_after(place, every).min(later.after.0)),
            None => (place, next_end_after(place, every)),
        }
    }

    pub fn note_cursor(&mut self, cursor: HistoryId) {
        self.cursor = Place(cursor);
    }

    /// Records the export that follows `place`. It ends no later than [`Self::ends_around`] says.
    pub fn note_export(&mut self, place: HistoryId, end: HistoryId, every: Duration) {
        let index = self.index_after(place);
        if self.stretches.get(index).is_some_and(|stretch| stretch.after.0 <= place) {
            return;
        }
        let goes_on = |earlier: &&mut Stretch| {
            (earlier.through.0, earlier.every()) == (place, every)
                && last_end_up_to(place, every) == place
        };
        match self.stretches[..index].last_mut().filter(goes_on) {
            Some(earlier) => earlier.through = Place(end),
            None => {
                let seconds = u32::try_from(every.as_secs()).ok().and_then(|it| it.try_into().ok());
                let every_seconds = seconds.expect("a period is from a second to a day");
                let stretch = Stretch { after: Place(place), through: Place(end), every_seconds };
                self.stretches.insert(index, stretch);
            }
        }
    }

    /// The first stretch that reaches above `place`.
    fn index_after(&self, place: HistoryId) -> usize {
        self.stretches.partition_point(|stretch| stretch.through.0 <= place)
    }
}

impl Stretch {
    fn every(&self) -> Duration {
        Duration::from_secs(self.every_seconds.get().into())
    }
}

impl TryFrom<String> for Place {
    type Error = hopwire_model::InvalidHistoryId;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        Ok(Self(parse_cursor(&text)?.unchecked()))
    }
}

impl From<Place> for String {
    fn from(Place(place): Place) -> Self {
        show_cursor(&Eras::default(), place)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use hopwire_model::Time;

    use super::*;

    fn at(milliseconds: u64) -> HistoryId {
        HistoryId { time: Time::from_millisecond(milliseconds), serial: 0 }.previous()
    }

    /// Each worker has its own period, begins at its own place, and makes two exports.
    #[test]
    fn exports_never_overlap_wherever_a_feed_goes_on_and_whatever_its_period() {
        let places = [1000, 2000, 2500, 4000, 6000, 7500].map(at);
        let workers = Vec::from_iter(
            [1, 2, 3, 10].into_iter().flat_map(|seconds| places.map(|place| (seconds, place))),
        );
        for choice in 0..workers.len().pow(3) {
            let turns = [0, 1, 2].map(|it| workers[choice / workers.len().pow(it) % workers.len()]);
            let (mut stored, mut exports) =
                (serde_json::json!(Periods::default()), BTreeSet::new());
            for (seconds, mut place) in turns {
                let (mut periods, every) =
                    (Periods::deserialize(&stored).unwrap(), Duration::from_secs(seconds));
                for _ in 0..2 {
                    let (after, end) = periods.ends_around(place, every);
                    assert!(after <= place && place < end, "{turns:?}");
                    periods.note_export(place, end, every);
                    exports.insert((after, end));
                    place = end;
                }
                stored = serde_json::json!(periods);
            }
            let mut neighbours = exports.iter().zip(exports.iter().skip(1));
            assert!(neighbours.all(|(first, second)| first.1 <= second.0), "{turns:?}");
        }
    }

    #[test]
    fn a_new_period_begins_at_once_and_the_record_grows_only_with_each_change() {
        let (mut periods, mut place) = (Periods::default(), at(500));
        let ends = [2, 2, 2, 10, 10, 1, 1].map(Duration::from_secs).map(|every| {
            let (_, end) = periods.ends_around(place, every);
            periods.note_export(std::mem::replace(&mut place, end), end, every);
            end
        });
        assert_eq!(ends, [2, 4, 6, 10, 20, 21, 22].map(|second| at(1000 * second)));
        assert_eq!(periods.stretches.len(), 3);
    }
}

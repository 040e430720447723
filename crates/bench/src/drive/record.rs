//! What the generator remembers. Every figure and every check is worked out from this afterwards.

use std::num::NonZeroU16;
use std::sync::Arc;
use std::time::Duration;

use hopwire_model::HistoryId;

use crate::figures::{Usage, Waits};
use crate::job::{Population, RequestNo, RunName, Trade};

/// How a request ended, over all its sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Committed,
    /// With the code that the trade was built to get.
    RightlyRefused,
    /// Refused or rejected for any other reason.
    WronglyRefused,
    /// Every send applied nothing.
    Aborted,
    /// Some send may have committed, or may yet.
    Unknown,
    /// Too many others were in flight.
    Unsent,
}

#[derive(Clone, Copy, Debug)]
pub struct Record {
    pub trade: Trade,
    pub fate: Fate,
    /// From the start of the warm-up.
    pub scheduled_ms: u32,
    /// From the scheduled arrival to the final answer.
    pub wait_us: u32,
    /// From the scheduled arrival to the first answer of `contended`.
    pub contended_ms: Option<NonZeroU16>,
    /// It was told `overloaded`, and left it at that.
    pub overloaded: bool,
    /// Of the history identifier in the answer.
    pub fingerprint: u32,
    /// As the answer counts them, plus one for each earlier send that was `contended`.
    pub attempts: u8,
    pub sends: u8,
    pub hops: u8,
}

/// A run of an hour keeps tens of millions of these.
const _: () = assert!(size_of::<Record>() <= 64);

impl Record {
    pub fn unsent(trade: Trade, scheduled: Duration) -> Self {
        Self {
            trade,
            fate: Fate::Unsent,
            scheduled_ms: scheduled.as_millis() as u32,
            wait_us: 0,
            contended_ms: None,
            overloaded: false,
            fingerprint: 0,
            attempts: 0,
            sends: 0,
            hops: 0,
        }
    }

    /// `None` stands for an infinite wait.
    pub fn settled_after(&self) -> Option<Duration> {
        let rightly_committed =
            self.fate == Fate::Committed && self.trade.expected_refusal().is_none();
        (rightly_committed || self.fate == Fate::RightlyRefused)
            .then(|| Duration::from_micros(self.wait_us.into()))
    }
}

/// Stands in for a history identifier, at a quarter of its size.
pub fn fingerprint(id: HistoryId) -> u32 {
    xxhash_rust::xxh3::xxh3_64([id.time.0, id.serial].map(u64::to_le_bytes).as_flattened()) as u32
}

/// What one generator thread did.
#[derive(Default)]
pub struct Lane {
    pub records: Vec<Record>,
    /// From each measured request's scheduled arrival to its first send.
    pub lateness: Waits,
    /// The first few answers that ended in [`Fate::WronglyRefused`].
    pub surprises: Vec<String>,
}

/// A warm-up, a measured window and a drain, at one rate.
pub struct Run {
    pub name: RunName,
    pub population: Arc<Population>,
    pub lanes: Vec<Lane>,
    /// `None` if another generator watched the servers.
    pub usage: Option<Usage>,
}

impl Run {
    pub fn records(&self) -> impl Iterator<Item = (RequestNo, &Record)> {
        (0..).zip(&self.lanes).flat_map(|(lane, Lane { records, .. })| {
            (0..).zip(records).map(move |(index, record)| (RequestNo { lane, index }, record))
        })
    }

    pub fn record(&self, request: RequestNo) -> Option<&Record> {
        self.lanes.get(usize::from(request.lane))?.records.get(request.index as usize)
    }
}

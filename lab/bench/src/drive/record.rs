//! What the generator remembers. Every figure and every check is worked out from this afterwards.

use std::num::NonZeroU16;
use std::sync::Arc;
use std::time::Duration;

use hopwire_model::HistoryId;
use serde_json::Value;

use crate::figures::{Usage, Waits};
use crate::job::{Population, RequestNo, RunName, Trade, Transaction};

/// How a request ended, over all its sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Committed,
    /// With a code that the transaction may get.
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
pub struct Record<T = Trade> {
    pub trade: T,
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
    /// The fingerprint of its result or refusal.
    pub verdict: u32,
    /// The node that was asked first.
    pub gateway: u16,
    /// As the answer counts them, plus one for each earlier send that was `contended`.
    pub attempts: u8,
    pub sends: u8,
    pub hops: u8,
}

/// A run of an hour keeps tens of millions of these.
const _: () = assert!(size_of::<Record>() <= 72);

impl<T: Transaction> Record<T> {
    pub fn unsent(trade: T, scheduled: Duration) -> Self {
        Self {
            trade,
            fate: Fate::Unsent,
            scheduled_ms: scheduled.as_millis() as u32,
            wait_us: 0,
            contended_ms: None,
            overloaded: false,
            fingerprint: 0,
            verdict: 0,
            gateway: 0,
            attempts: 0,
            sends: 0,
            hops: 0,
        }
    }

    /// `None` stands for an infinite wait.
    pub fn settled_after(&self) -> Option<Duration> {
        let rightly_committed = self.fate == Fate::Committed && self.trade.may_commit();
        (rightly_committed || self.fate == Fate::RightlyRefused)
            .then(|| Duration::from_micros(self.wait_us.into()))
    }
}

/// Stands in for a history identifier, at a quarter of its size.
pub fn fingerprint(id: HistoryId) -> u32 {
    xxhash_rust::xxh3::xxh3_64([id.time.0, id.serial].map(u64::to_le_bytes).as_flattened()) as u32
}

/// Stands in for a result, or for the code of a refusal.
pub fn verdict_fingerprint(verdict: Result<&Value, &str>) -> u32 {
    let text = verdict.map_or_else(|code| format!("refused {code}"), Value::to_string);
    xxhash_rust::xxh3::xxh3_64(text.as_bytes()) as u32
}

/// What one generator thread did.
pub struct Lane<T = Trade> {
    pub records: Vec<Record<T>>,
    /// From each measured request's scheduled arrival to its first send.
    pub lateness: Waits,
    /// The first few answers that ended in [`Fate::WronglyRefused`].
    pub surprises: Vec<String>,
}

impl<T> Default for Lane<T> {
    fn default() -> Self {
        Self { records: Vec::new(), lateness: Waits::default(), surprises: Vec::new() }
    }
}

/// A warm-up, a measured window and a drain, at one rate.
pub struct Run<T = Trade> {
    pub name: RunName,
    pub population: Arc<Population>,
    pub lanes: Vec<Lane<T>>,
    /// `None` if another generator watched the servers.
    pub usage: Option<Usage>,
}

impl<T> Run<T> {
    pub fn records(&self) -> impl Iterator<Item = (RequestNo, &Record<T>)> {
        (0..).zip(&self.lanes).flat_map(|(lane, Lane { records, .. })| {
            (0..).zip(records).map(move |(index, record)| (RequestNo { lane, index }, record))
        })
    }

    pub fn record(&self, request: RequestNo) -> Option<&Record<T>> {
        self.lanes.get(usize::from(request.lane))?.records.get(request.index as usize)
    }
}

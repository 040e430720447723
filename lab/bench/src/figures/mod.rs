//! Turning records into figures. Everything here adds up, so several generators' figures merge.

mod days;
mod firms;
mod measurement;
mod recovery;
mod timeline;
mod usage;
mod waits;

pub use days::{Close, Netted, Stampede};
pub use firms::Firms;
pub use measurement::{Class, Measurement, Minute};
pub use recovery::{Recovery, SPAN_SECONDS};
pub use timeline::Timeline;
pub use usage::Usage;
pub use waits::{DEADLINE, Waits};

/// `part / whole` to four decimal places, or `None` if there is no whole.
pub fn ratio(part: f64, whole: f64) -> Option<f64> {
    (whole > 0.0).then(|| (part / whole * 1e4).round() / 1e4)
}

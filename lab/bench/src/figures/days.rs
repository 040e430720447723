//! What the close and the stampede add to a run's figures.

use std::fmt;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{SPAN_SECONDS, Timeline, Waits};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Close {
    /// For each trade of the files, from the arrival of the first to its own answer.
    pub files: Waits,
    /// Only one generator sends it.
    pub netting: Option<Netted>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Netted {
    pub firms: u16,
    /// Into the measured window.
    pub sent_at_ms: u64,
    /// `None` if it never committed.
    pub wait_ms: Option<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stampede {
    /// The trades that were unanswered when it began.
    pub resent: u64,
    pub receipts: Waits,
    pub receipts_turned_away: u64,
}

impl Close {
    pub fn add(&mut self, other: &Self) {
        self.files.add(&other.files);
        self.netting = self.netting.or(other.netting);
    }

    pub fn to_json(&self, timeline: &Timeline) -> Value {
        let beside = self.netting.map(|netting| netting.beside(timeline));
        json!({
            "trades": self.files.count,
            "settled": self.files.finite(),
            "half_settled_after_ms": self.files.quantile_ms(0.5),
            "all_settled_after_ms": self.files.quantile_ms(1.0),
            "netting": self.netting,
            "beside_netting": beside.as_ref().map(|waits| waits.count),
            "late_beside_netting": beside.map(|waits| waits.count - waits.within_deadline),
        })
    }

    pub fn write(&self, timeline: &Timeline, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [half, all] = [0.5, 1.0].map(|fraction| wait(self.files.quantile_ms(fraction)));
        let (settled, count) = (self.files.finite(), self.files.count);
        writeln!(f, "  files      {settled} of {count} trades settled: half {half}, all {all}")?;
        let Some(netting @ Netted { firms, wait_ms, .. }) = self.netting else { return Ok(()) };
        let (took, beside) = (wait(wait_ms.map(|ms| ms as f64)), netting.beside(timeline));
        let (late, count) = (beside.count - beside.within_deadline, beside.count);
        writeln!(f, "  netting    of {firms} firms: {took}, with {late} of {count} late beside it")
    }
}

impl Netted {
    /// The requests that were in flight with it, or came in the seconds after.
    fn beside(self, timeline: &Timeline) -> Waits {
        let first = (self.sent_at_ms as usize / 1_000).saturating_sub(1);
        let count = self.wait_ms.map_or(usize::MAX, |ms| 1 + ms as usize / 1_000 + SPAN_SECONDS);
        let mut waits = Waits::default();
        timeline.seconds.iter().skip(first).take(count).for_each(|second| waits.add(&second.all));
        waits
    }
}

impl Stampede {
    pub fn add(&mut self, other: &Self) {
        self.resent += other.resent;
        self.receipts.add(&other.receipts);
        self.receipts_turned_away += other.receipts_turned_away;
    }

    pub fn to_json(&self, timeline: &Timeline) -> Value {
        json!({
            "resent": self.resent,
            "receipts": self.receipts.count,
            "receipts_served": self.receipts.finite(),
            "receipts_turned_away": self.receipts_turned_away,
            "receipts_p50_ms": self.receipts.quantile_ms(0.5),
            "in_time_again_after_ms": in_time_again_after_ms(timeline),
        })
    }

    pub fn write(&self, timeline: &Timeline, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { resent, receipts, receipts_turned_away } = self;
        let again = wait(in_time_again_after_ms(timeline));
        writeln!(f, "  stampede   {resent} trades were resent; 99.9% in time again: {again}")?;
        let (asked, served) = (receipts.count, receipts.finite());
        writeln!(
            f,
            "  receipts   {asked} asked, {served} served, {receipts_turned_away} turned away"
        )
    }
}

/// From the middle of the window until the end of the last second that did not keep up. `None` if
/// that is the run's last.
fn in_time_again_after_ms(timeline: &Timeline) -> Option<f64> {
    let after = &timeline.seconds[timeline.seconds.len() / 2..];
    let is_late = |all: &Waits| 1_000 * all.within_deadline < 999 * all.count;
    let seconds = after.iter().rposition(|second| is_late(&second.all)).map_or(0, |last| last + 1);
    (seconds < after.len()).then_some(seconds as f64 * 1e3)
}

fn wait(ms: Option<f64>) -> String {
    ms.map_or("never".into(), |ms| format!("after {ms:.0} ms"))
}

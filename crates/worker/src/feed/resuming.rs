//! Where a feed begins, and where it goes on after a restore. Nothing here does I/O.
//!
//! A lease says how far a sink had come, but a restore takes the lease back, and may bring one that
//! knows nothing of what the sink has been told since. So a [`Notice`] describes the cluster's whole
//! past, the sink drops what is not part of that, and the feed goes on from what the sink has left.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_model::{
    AbandonedHistory, Era, Eras, GivenCut, HistoryId, InvalidHistoryId, PublicId, Rfc3339, Time,
};
use serde::{Deserialize, Serialize};

/// The places from which a feed can go on.
#[derive(Clone, Copy)]
pub enum Reach {
    Anywhere,
    /// A member's stream cannot be resumed from before this.
    Since(HistoryId),
    /// Only the end of a period of this length.
    Periods(Duration),
}

/// What a feed's lease says, in a cluster with these `eras`.
pub struct Standing<'a> {
    pub eras: &'a Eras,
    /// The era that the sink was last known to be in.
    pub era: &'a str,
    pub cursor: PublicId,
}

/// Tells a sink which of the events that it has are still part of the cluster's history.
#[derive(Serialize)]
pub struct Notice {
    r#type: &'static str,
    feed: String,
    pub era: String,
    previous_era: String,
    /// The cut of the restore that ended `previous_era`.
    cut: String,
    /// The first instant that is above `cut`, as a folder in S3 is named for the first that it lacks.
    time: Rfc3339,
    /// For each earlier era, the last identifier of it that the cluster has.
    kept: BTreeMap<String, String>,
}

/// What a sink has once it has acted on a notice.
pub struct Holding {
    /// The era that it was in before the notice, if any.
    era: Option<String>,
    /// It lacks nothing up to here.
    last: HistoryId,
}

/// What a bucket keeps of the last notice, since it cannot answer one as a webhook does.
#[derive(Clone, Serialize, Deserialize)]
pub struct Marker {
    era: String,
    kept: BTreeMap<String, String>,
    /// The bucket lacked nothing up to here when this was written.
    resumed_after: String,
}

/// Where a feed that has no lease begins, if its file gives `from`.
pub fn beginning_at(from: GivenCut, eras: &Eras) -> Result<HistoryId, AbandonedHistory> {
    match from.resolve(eras) {
        Err(AbandonedHistory::Dropped { cut, .. }) => Ok(cut.unchecked()),
        resolved => resolved,
    }
}

/// Where a member's feed that has no lease begins, if its file does not say.
///
/// It may be an old feed whose lease a restore has lost, so it goes back to the earliest restore
/// whose cluster first served after `horizon`. `restores` has each one's cut, and that first moment.
pub fn beginning_of_member(
    restores: &[(HistoryId, HistoryId)],
    horizon: HistoryId,
    now: HistoryId,
) -> HistoryId {
    let recent = restores.iter().find(|&&(_, first_served)| first_served > horizon);
    recent.map_or(now, |&(cut, _)| cut.max(horizon))
}

impl Standing<'_> {
    /// The restores that the sink may not have been told of, oldest first.
    pub fn unreported(&self) -> &[Era] {
        let all = self.eras.iter().as_slice();
        let first = match all.iter().position(|era| tag_of(Some(era)) == self.era) {
            Some(known) => known + 1,
            None if self.era.is_empty() => 0,
            // A restore dropped that era, and yet kept this save from above its own cut.
            None => (all.iter().position(|era| era.kept_through >= self.cursor.unchecked()))
                .unwrap_or(0),
        };
        &all[first..]
    }

    /// One notice for all of [`Self::unreported`].
    pub fn notice(&self, feed: &str) -> Option<Notice> {
        let first = self.unreported().first()?;
        Some(Notice::new(feed, self.eras, self.era, first.after))
    }

    /// A notice for each of [`Self::unreported`], as the cluster that it made would have given it.
    pub fn notice_for_each(&self, feed: &str) -> impl Iterator<Item = Notice> {
        self.unreported().iter().map(move |&era| {
            let earlier = self.eras.up_to(era.after);
            Notice::new(feed, &earlier.followed_by(era), &era_of(&earlier), era.after)
        })
    }

    /// Where the feed goes on once the sink has acted on the notice. `origin` is the cursor with
    /// which the lease was opened, and `holding` is `None` if the sink does not say what it has.
    pub fn resume(&self, origin: HistoryId, reach: Reach, holding: Option<&Holding>) -> HistoryId {
        let cursor = self.cursor.unchecked();
        let Some(first) = self.unreported().first() else { return cursor };
        // Only an operator can have put the cursor above the last restore's cut, in its own era.
        if self.cursor.has_tag()
            && self.eras.resolve(self.cursor).is_ok()
            && self.eras.up_to(cursor) == *self.eras
        {
            return cursor;
        }
        let last = holding.map_or(first.after, |holding| match reach {
            // A quiet member's last event may be older than its stream can reach. But a receiver that
            // comes from another past may lack what followed, and then the feed must stop and say so.
            Reach::Since(horizon) if !holding.is_from_another_past(self.eras) => {
                holding.last.max(horizon)
            }
            _ => holding.last,
        });
        let whole = match (last.min(first.after), reach) {
            (whole, Reach::Periods(every)) => last_end_up_to(whole, every),
            (whole, _) => whole,
        };
        // A receiver with events from before `origin` was being filled again, by a `seek` that may be lost.
        let has_events = holding.is_some_and(|holding| holding.last != HistoryId::default());
        let earliest = match reach {
            Reach::Anywhere | Reach::Since(_) if has_events => origin.min(last),
            _ => origin,
        };
        cursor.min(whole.max(earliest))
    }

    /// A restore's cut, if [`beginning_of_member`] took an old feed for a new one and began too late.
    ///
    /// Its receiver shows that by having been in an earlier era. The feed must then go back to that cut,
    /// and stop if its stream no longer reaches so far. `restores` is as for [`beginning_of_member`].
    pub fn cut_passed_over(
        &self,
        origin: HistoryId,
        restores: &[(HistoryId, HistoryId)],
        holding: &Holding,
    ) -> Option<HistoryId> {
        let is_untouched = self.era.is_empty() && self.cursor.unchecked() == origin;
        let fed_in =
            holding.era.as_ref().filter(|&era| is_untouched && *era != era_of(self.eras))?;
        let ended_it = restores.iter().find(|&&(cut, _)| era_of(&self.eras.up_to(cut)) == *fed_in);
        let &(cut, first_served) = ended_it.or(restores.last())?;
        (first_served <= origin).then_some(cut)
    }
}

impl Notice {
    fn new(feed: &str, eras: &Eras, previous_era: &str, cut: HistoryId) -> Self {
        Self {
            r#type: "restored",
            feed: feed.into(),
            era: era_of(eras),
            previous_era: previous_era.into(),
            cut: eras.publish(cut).to_string(),
            time: Rfc3339(cut.time.next()),
            kept: kept_by(eras),
        }
    }
}

impl Holding {
    /// From a webhook's answer to a notice. `None` if that does not say.
    pub fn answered(body: &[u8]) -> Option<Self> {
        #[derive(Deserialize)]
        struct Answer {
            era: Option<String>,
            last: String,
        }
        let body = hopwire_model::text::trimmed(str::from_utf8(body).ok()?);
        let Answer { era, last } = serde_json::from_str(body).ok()?;
        Some(Self { era, last: parse_cursor(&last).ok()?.unchecked() })
    }

    /// For a bucket whose last export began at `cursor`. A restore may have lost the `seek` that led there.
    pub fn at_most(holding: Option<Self>, cursor: HistoryId) -> Self {
        let Self { era, last } = holding.unwrap_or(Self { era: None, last: cursor });
        Self { era, last: last.min(cursor) }
    }

    fn is_from_another_past(&self, eras: &Eras) -> bool {
        let is_shared = |era: &String| *era == era_of(eras) || kept_by(eras).contains_key(era);
        !self.era.iter().all(is_shared)
    }
}

impl Marker {
    pub fn new(eras: &Eras, resumed_after: HistoryId) -> Self {
        let resumed_after = eras.publish(resumed_after).to_string();
        Self { era: era_of(eras), kept: kept_by(eras), resumed_after }
    }

    /// `None` if the lease knows of this marker, and so is right about the bucket.
    pub fn holding(&self, standing: &Standing) -> Option<Holding> {
        if self.era == standing.era {
            return None;
        }
        // Readers may have deleted whatever this marker does not keep. Below `resumed_after` they
        // have deleted nothing of its own past, so that holds as far as the two pasts are one.
        let place = |id: &str| parse_cursor(id).map(PublicId::unchecked).unwrap_or_default();
        let (ours, resumed_after) = (kept_by(standing.eras), place(&self.resumed_after));
        let end_in = |kept: &BTreeMap<String, String>, era: &str| {
            kept.get(era).map_or(resumed_after, |cut| place(cut).min(resumed_after))
        };
        let shared = (self.kept.keys().chain([&self.era]))
            .filter(|&era| ours.contains_key(era) || *era == era_of(standing.eras));
        let last = shared.map(|era| end_in(&self.kept, era).min(end_in(&ours, era))).max();
        Some(Holding { era: Some(self.era.clone()), last: last.unwrap_or_default() })
    }
}

/// The tag of a cluster's present era, which is empty before the first restore.
pub fn era_of(eras: &Eras) -> String {
    tag_of(eras.iter().last())
}

fn tag_of(era: Option<&Era>) -> String {
    era.map(|era| format!("{:016x}", era.tag)).unwrap_or_default()
}

fn kept_by(eras: &Eras) -> BTreeMap<String, String> {
    let ended_by =
        |era: &Era| (era_of(&eras.up_to(era.after)), eras.publish(era.after).to_string());
    eras.iter().map(ended_by).collect()
}

/// A cursor is empty at the beginning of history.
pub fn parse_cursor(cursor: &str) -> Result<PublicId, InvalidHistoryId> {
    match cursor {
        "" => Ok(Eras::default().publish(HistoryId::default())),
        id => id.parse(),
    }
}

pub fn show_cursor(eras: &Eras, place: HistoryId) -> String {
    if place == HistoryId::default() { String::new() } else { eras.publish(place).to_string() }
}

/// The cut at the end of the period that holds the first identifier above `place`.
pub fn next_end_after(place: HistoryId, every: Duration) -> HistoryId {
    just_before(start_of_period_after(place, every) + every)
}

/// The latest cut at which a period ends, and that has nothing from above `place`.
pub fn last_end_up_to(place: HistoryId, every: Duration) -> HistoryId {
    just_before(start_of_period_after(place, every))
}

fn start_of_period_after(place: HistoryId, every: Duration) -> Time {
    let time = if place == HistoryId::cut_at(place.time) { place.time.next() } else { place.time };
    Time(time.0 - time.0 % every.as_nanos() as u64)
}

fn just_before(time: Time) -> HistoryId {
    HistoryId { time, serial: 0 }.previous()
}

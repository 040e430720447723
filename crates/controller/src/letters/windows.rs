//! The places that a poster earns by deliveries that end quickly.
//!
//! A delivery lasts a few round trips, so the usual places carry only about a hundred letters a second
//! between regions. A poster's window of further places therefore grows and shrinks as TCP's does. It
//! shrinks for a slow delivery as well as for a failure, so letters back off before they make clients late.

use std::time::Duration;

use foldhash::HashMap;
use hopwire_model::{Moment, Shares};
use hopwire_task::View;

use crate::state::outbox::Poster;

/// For each quick delivery: usually, and for a while after one in an earned place was not.
const GROWTH: f64 = 3.0;
const WARY_GROWTH: f64 = 0.5;
const WARY_FOR: Duration = Duration::from_secs(1);
const SHRINKAGE: f64 = 0.5;
/// What a quick delivery may spend in queues, besides its round trips and syncs.
const QUEUEING: Duration = Duration::from_millis(100);
const UNUSED_FOR_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Windows {
    by_poster: HashMap<Poster, Window>,
    /// The earned places that are taken.
    taken: Shares<Poster>,
}

#[derive(Default)]
struct Window {
    size: f64,
    wary_until: Moment,
    /// In places of any sort, and the most that it has had. A window that is not needed does not grow.
    out: usize,
    peak: usize,
    used_at: Moment,
}

impl Windows {
    pub fn has_place(&self, poster: Poster, view: &View) -> bool {
        self.by_poster.get(&poster).is_some_and(|it| self.taken.of(&poster) < it.size as usize)
            && self.taken.has_place_for(&poster, view.limits.earned_deliveries)
    }

    pub fn note_departure(&mut self, poster: Poster, is_earned: bool) {
        let window = self.by_poster.entry(poster).or_default();
        window.out += 1;
        window.peak = window.peak.max(window.out);
        if is_earned {
            self.taken.add(&poster, 1);
        }
    }

    /// It `took` so long, if it was settled.
    pub fn note_answer(
        &mut self,
        poster: Poster,
        is_earned: bool,
        took: Option<Duration>,
        view: &View,
    ) {
        if is_earned {
            self.taken.remove(&poster, 1);
        }
        let window = self.by_poster.get_mut(&poster).expect("it is kept while any is out");
        (window.out, window.used_at) = (window.out - 1, view.now);
        if took.is_some_and(|took| took <= 2 * view.short_vote() + QUEUEING) {
            let growth = if view.now < window.wary_until { WARY_GROWTH } else { GROWTH };
            window.size = (window.size + growth).min(GROWTH * window.peak as f64);
        } else {
            window.size = (window.size.min(window.peak as f64) - SHRINKAGE).max(0.0);
            if is_earned {
                window.wary_until = view.now + WARY_FOR;
            }
        }
    }

    pub fn forget(&mut self, now: Moment) {
        self.by_poster.retain(|_, window| window.out > 0 || now < window.used_at + UNUSED_FOR_MAX);
    }
}

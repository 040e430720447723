//! Several pages of one range in flight at once.
//!
//! Where a page ends is only known once it has arrived, so one page after another gives a range a few
//! megabytes for each round trip. Once a page has come back full, the history that follows is instead
//! divided into spans of time that should each fill half a page, and those are asked for together.
//!
//! The spans overlap a little, so that each page still repeats the last transaction of the one before.

use std::collections::VecDeque;
use std::time::Duration;

use hopwire_backup::{Delivery, Id, Page};
use hopwire_client::Error;
use tokio::task::JoinHandle;

/// Half of a node's largest page, and as much as HTTP/2 lets one answer send without a round trip.
const SPAN_BYTES: usize = 2 << 20;
const SPANS_MAX: usize = 16;
/// No span begins further than this beyond what has been taken. Busy ranges thus get the most spans, and
/// all spans together hold no more than the cluster writes in this time.
const AHEAD_MAX: Duration = Duration::from_secs(3);
const WIDTH_MIN: Duration = Duration::from_micros(100);
/// With fewer transactions in a full page, the overlaps would be most of what is fetched.
const TRANSACTIONS_MIN: usize = 8;

/// A page, and a cut that the cluster's time had passed when it was sent.
pub struct Answer {
    pub delivery: Delivery,
    pub passed: Id,
}

#[derive(Default)]
pub struct ReadAhead {
    /// `None` while one page at a time is enough.
    pace: Option<Pace>,
    /// In order. A page that comes back full leaves a gap before the next.
    spans: VecDeque<Span>,
}

#[derive(Clone, Copy)]
struct Pace {
    width: Duration,
    overlap: Duration,
}

struct Span {
    /// Where its page begins, which is before `start` by the overlap.
    after: Id,
    start: Id,
    end: Id,
    answer: JoinHandle<Result<Answer, Error>>,
}

impl Drop for Span {
    fn drop(&mut self) {
        self.answer.abort();
    }
}

/// What a range needs next.
#[derive(Clone, Copy)]
pub struct Wanted {
    /// Where the page must begin, which is no later than `reach`.
    pub after: Id,
    pub reach: Id,
    /// All up to here is asked for.
    pub cut: Id,
    /// Whole spans are asked for up to here, which is no earlier than `cut`.
    pub horizon: Id,
}

impl ReadAhead {
    /// Whether the history from `reach` to `horizon` is worth reading in spans.
    pub fn has_work(&self, reach: Id, horizon: Id) -> bool {
        self.pace.is_some_and(|pace| later(reach, pace.width) <= horizon)
            || self.spans.back().is_some_and(|last| reach < last.end)
    }

    /// The next page, which begins at `wanted.after` and ends beyond `wanted.reach`. With `None`, for any
    /// failure too, the caller asks for it in the ordinary way. `ask` gets a page's `after` and its cut.
    pub async fn next<F>(&mut self, wanted: Wanted, ask: impl FnMut(Id, Id) -> F) -> Option<Answer>
    where
        F: Future<Output = Result<Answer, Error>> + Send + 'static,
    {
        self.plan(self.pace?, wanted, ask);
        let answer = (&mut self.spans.pop_front()?.answer).await.ok().and_then(Result::ok);
        let Some(mut answer) = answer.filter(|it| it.delivery.page.through > wanted.reach) else {
            *self = Self::default();
            return None;
        };
        self.learn_from(&answer.delivery);
        answer.delivery.page = answer.delivery.page.since(wanted.after);
        Some(answer)
    }

    fn plan<F>(&mut self, pace: Pace, wanted: Wanted, mut ask: impl FnMut(Id, Id) -> F)
    where
        F: Future<Output = Result<Answer, Error>> + Send + 'static,
    {
        let Wanted { after, reach, cut, horizon } = wanted;
        let mut span =
            |after, start, end| Span { after, start, end, answer: tokio::spawn(ask(after, end)) };
        self.spans.retain(|it| it.end > reach);
        match self.spans.front() {
            Some(first) if first.after <= after => {}
            // Its overlap has missed the transaction that it must repeat.
            Some(first) if first.start <= reach => self.spans[0] = span(after, reach, first.end),
            Some(first) if first.start <= later(reach, 2 * pace.width) => {
                self.spans.push_front(span(after, reach, first.start));
            }
            // The history has become so much denser that each of the spans would leave a gap.
            _ => self.spans = [span(after, reach, later(reach, pace.width).min(horizon))].into(),
        }
        while let Some(start) = self.spans.back().map(|last| last.end)
            && self.spans.len() < SPANS_MAX
            && start < later(reach, AHEAD_MAX)
            && (start < cut || later(start, pace.width) <= horizon)
        {
            let after = Id::new(start.time().saturating_sub(pace.overlap.as_nanos() as u64), 0);
            self.spans.push_back(span(after, start, later(start, pace.width).min(horizon)));
        }
    }

    /// Fits the spans to the density of a page that has arrived, by any way.
    pub fn learn_from(&mut self, Delivery { page, cut, .. }: &Delivery) {
        let is_full = page.through < *cut;
        if !is_full && self.pace.is_none() {
            return;
        }
        let mut ids = Vec::from_iter(page.rows().map(|row| row.id));
        ids.dedup();
        let width = match self.pace {
            // After a lull each span would miss the last transaction, and be asked for again in turn.
            _ if ids.len() < 2 => Duration::MAX,
            Some(pace) if !is_full => width_after(page, pace.width),
            _ if ids.len() < TRANSACTIONS_MIN => Duration::MAX,
            _ => between(ids[0], page.through) / 2,
        };
        if width > AHEAD_MAX {
            *self = Self::default();
            return;
        }
        let width = width.max(WIDTH_MIN);
        let longest_pause = ids.windows(2).map(|pair| between(pair[0], pair[1])).max();
        let overlap = (2 * longest_pause.unwrap_or_default()).clamp(width / 32, width / 2);
        self.pace = Some(Pace { width, overlap });
    }
}

/// After a page that had room for its whole span. A sliver that is nearly empty narrows nothing.
fn width_after(page: &Page, width: Duration) -> Duration {
    let factor = (SPAN_BYTES as f64 / page.bytes().max(1) as f64).min(2.0);
    let fitting = between(page.after, page.through).mul_f64(factor);
    if factor < 1.0 { fitting } else { fitting.max(width) }
}

fn between(earlier: Id, later: Id) -> Duration {
    Duration::from_nanos(later.time().saturating_sub(earlier.time()))
}

fn later(id: Id, by: Duration) -> Id {
    Id::new(id.time().saturating_add(by.as_nanos() as u64), u64::MAX)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use hopwire_backup::{ClusterId, Identity, KeyRange, KeySpace};
    use tokio::time::{Instant, sleep};

    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(250);
    const ROW: [u8; 8 << 10] = [0; 8 << 10];
    const ROWS_PER_PAGE: usize = 2 * SPAN_BYTES / ROW.len();

    /// A node that has these transactions, and fails each request whose number `fails_every` divides.
    struct Node {
        ids: Vec<Id>,
        requests: AtomicUsize,
        fails_every: usize,
    }

    impl Node {
        /// Each phase has a count of transactions, and the microseconds before each of them.
        fn with(phases: &[(usize, u64)], fails_every: usize) -> Arc<Self> {
            let pauses = phases.iter().flat_map(|&(count, pause)| vec![1000 * pause; count]);
            let times = pauses.scan(0, |time, pause| {
                *time += pause;
                Some(*time)
            });
            let ids = times.zip(1..).map(|(time, serial)| Id::new(time, serial)).collect();
            Arc::new(Self { ids, requests: AtomicUsize::new(1), fails_every })
        }

        async fn page(self: Arc<Self>, after: Id, cut: Id) -> Result<Answer, Error> {
            sleep(ROUND_TRIP).await;
            if self.requests.fetch_add(1, Relaxed).is_multiple_of(self.fails_every) {
                return Err(Error::Malformed(String::new()));
            }
            let ids = self.ids.iter().filter(|&&id| after < id && id <= cut).take(ROWS_PER_PAGE);
            let ids = Vec::from_iter(ids.copied());
            let through = ids.get(ROWS_PER_PAGE - 1).copied().unwrap_or(cut);
            let page =
                Page::new(KeyRange::ALL, (after, through), ids.iter().map(|&id| (id, &ROW[..])));
            let (cluster, key_space) = (ClusterId([0; 16]), KeySpace::Hashed);
            let identity = Identity { cluster, key_space, item_encoding: 0 };
            let (expiry, retentions) = Default::default();
            Ok(Answer {
                delivery: Delivery { identity, cut, expiry, retentions, page },
                passed: cut,
            })
        }

        /// Reads all as a fetch does, and returns how many round trips that took.
        async fn assert_is_read_whole(self: &Arc<Self>) -> u32 {
            let (mut ahead, mut taken, began) = (ReadAhead::default(), Vec::new(), Instant::now());
            let (mut reach, cut) = (Id::default(), later(*self.ids.last().unwrap(), ROUND_TRIP));
            while reach < cut {
                let last = taken.last().copied();
                let after = last.map_or(reach, Id::previous);
                let ask = |after, cut| self.clone().page(after, cut);
                let page = match ahead.next(Wanted { after, reach, cut, horizon: cut }, ask).await {
                    Some(answer) => answer.delivery.page,
                    None => {
                        let Ok(answer) = ask(after, cut).await else { continue };
                        ahead.learn_from(&answer.delivery);
                        answer.delivery.page
                    }
                };
                let mut ids = page.rows().map(|row| row.id);
                assert_eq!((page.after, last.and_then(|_| ids.next())), (after, last));
                taken.extend(ids);
                reach = page.through;
            }
            assert_eq!(taken, self.ids);
            began.elapsed().div_duration_f64(ROUND_TRIP) as u32
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_busy_range_is_read_many_pages_at_a_time() {
        let node = Node::with(&[(40 * ROWS_PER_PAGE, 100)], usize::MAX);
        let round_trips = node.assert_is_read_whole().await;
        assert!(round_trips <= 8, "{round_trips}");
    }

    #[tokio::test(start_paused = true)]
    async fn each_page_repeats_the_last_transaction_whatever_the_density_does_and_whatever_fails() {
        let phases =
            [(2000, 500), (1, 9_000_000), (3000, 0), (2000, 20), (40, 70_000), (4000, 100)];
        for fails_every in [2, 7, usize::MAX] {
            Node::with(&phases, fails_every).assert_is_read_whole().await;
        }
    }
}

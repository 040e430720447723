//! One stream: where it has got to, and what it sends next.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hopwire_model::{Digest, HistoryId};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

use super::Interest;
use super::catch_up::{self, Fetched};
use super::events::{self, Unsent};
use super::hub::{Hub, OpenStream, Subscription};
use crate::api::limits::memory::Reservation;
use crate::api::limits::reading::Reading;
use crate::api::problem::Problem;
use crate::api::{Api, access};

/// In a quiet spell an empty event shows that the stream is alive, and gives a newer place to keep.
const EVENT_AT_LEAST_EVERY: Duration = Duration::from_secs(5);

pub struct Watcher {
    api: Arc<Api>,
    token: Digest,
    interest: Arc<Interest>,
    /// Every change up to here has been sent, or is in `unsent`.
    place: HistoryId,
    unsent: Unsent,
    empty_event_due: Instant,
    subscription: Arc<Subscription>,
    /// It outlasts the empty events that are sent meanwhile, so the watcher keeps its turn.
    catching_up: Option<oneshot::Receiver<Fetched>>,
    /// For the changes with which it catches up.
    memory: Reservation,
    _open: OpenStream,
}

/// What a watcher finds when it looks into its inbox.
enum Next {
    Send,
    Wait,
    /// The hub has given it only what follows this.
    CatchUpTo(HistoryId),
    Subscribe,
}

impl Watcher {
    pub(super) fn start(
        Reading { api, caller, .. }: &Reading,
        token: Digest,
        interest: Arc<Interest>,
        (place, now): (HistoryId, HistoryId),
    ) -> Result<Self, Problem> {
        let _open = api.watchers.open(caller, &interest.member)?;
        let memory = api.reserve_for(caller)?;
        let for_inbox = api.memory.reserve_beside(&memory, &api.node.catalog());
        for_inbox.make_room_for(0)?;
        Ok(Self {
            _open,
            catching_up: None,
            memory,
            subscription: Hub::subscribe(api, interest.clone(), for_inbox, now),
            api: api.clone(),
            token,
            interest,
            place,
            unsent: Unsent::default(),
            empty_event_due: Instant::now(),
        })
    }

    /// For [`futures_util::stream::unfold`]. It is called only when the connection has room.
    pub async fn next(watcher: Option<Self>) -> Option<(Result<Bytes, Infallible>, Option<Self>)> {
        let mut watcher = watcher?;
        let is_inside_event = watcher.unsent.is_inside_event();
        match watcher.next_piece().await {
            Ok(piece) => Some((Ok(piece), Some(watcher))),
            // An event that lacks its last line is discarded by every client.
            Err(_) if is_inside_event => None,
            Err(problem) => Some((Ok(events::error(&problem).into()), None)),
        }
    }

    async fn next_piece(&mut self) -> Result<Bytes, Problem> {
        // A long backlog must not keep the thread from its other clients.
        tokio::task::coop::consume_budget().await;
        while self.unsent.is_empty() {
            if self.catching_up.is_none() {
                self.memory.shrink_to(0);
            }
            let is_due = Instant::now() >= self.empty_event_due;
            match self.look()? {
                Next::Send => {}
                _ if is_due => break,
                Next::CatchUpTo(start) => self.catch_up(start).await?,
                Next::Subscribe => {
                    let memory = self.more_memory();
                    let now = HistoryId::cut_at(self.api.node.said_time());
                    self.subscription =
                        Hub::subscribe(&self.api, self.interest.clone(), memory, now);
                }
                Next::Wait => {
                    let news = self.subscription.has_news.notified();
                    let _ = timeout_at(self.empty_event_due, news).await;
                }
            }
        }
        access::Rule::Callers.check_again(&self.api, self.token)?;
        let catalog = self.api.node.catalog();
        let piece = match self.unsent.is_empty() {
            true => events::empty(self.place, &catalog),
            false => self.unsent.write_some(&catalog),
        };
        self.empty_event_due = Instant::now() + EVENT_AT_LEAST_EVERY;
        self.more_memory().hold_until_sent(piece)
    }

    /// A stream is one answer, so the changes that it holds cannot crowd out the pieces made of them.
    fn more_memory(&self) -> Reservation {
        self.api.memory.reserve_beside(&self.memory, &self.api.node.catalog())
    }

    fn look(&mut self) -> Result<Next, Problem> {
        let mut inbox = self.subscription.inbox.lock();
        let Some((start, through)) = inbox.span else { return Ok(Next::Wait) };
        if self.place < start {
            return Ok(Next::CatchUpTo(start));
        }
        let place = self.place;
        self.unsent.extend(inbox.take().into_iter().filter(|changed| changed.id > place));
        self.place = place.max(through);
        match inbox.end.clone() {
            _ if !self.unsent.is_empty() => Ok(Next::Send),
            Some(end) => end.map(|()| Next::Subscribe),
            None => Ok(Next::Wait),
        }
    }

    /// Returns when the watcher has advanced, or an empty event is due.
    async fn catch_up(&mut self, until: HistoryId) -> Result<(), Problem> {
        let fetched = self.catching_up.get_or_insert_with(|| {
            let (interest, memory) = (self.interest.clone(), self.memory.clone());
            catch_up::request(&self.api, interest, (self.place, until), memory)
        });
        let Ok(fetched) = timeout_at(self.empty_event_due, fetched).await else { return Ok(()) };
        self.catching_up = None;
        // A request is dropped without a reply only when the node stops.
        if let Ok(fetched) = fetched {
            let (changes, through) = fetched?;
            self.unsent.extend(changes);
            self.place = through;
        }
        Ok(())
    }
}

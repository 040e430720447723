//! A read that has been let in, and all that it holds.
//!
//! Whatever a caller makes a node hold or do counts against that caller until the node has finished
//! with it, and ends at a deadline. A client can drop a handler at any moment, but not what the
//! handler has given to another thread. So a read reaches the replica and the renderers only
//! through here, and a share in its holdings goes along.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::FromRequestParts;
use hopwire_controller::{Answer, Found, Query, Rank, Reader, Request};
use hopwire_directory::{Catalog, CatalogVersion};
use hopwire_model::{Caller, Eras, HistoryId};
use http::request::Parts;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, timeout_at};

use super::door::{Inside, Pass};
use super::places::{BYTES_PER_PLACE, Place};
use super::problem::{Code, Problem};
use super::scans::ScanPermit;
use super::{Api, catalog, input};

#[derive(Clone)]
pub struct Reading {
    pub api: Arc<Api>,
    pub caller: Caller,
    rank: Rank,
    deadline: Instant,
    /// For what the replica finds.
    room: usize,
    held: Held,
}

#[derive(Clone)]
struct Held {
    place: Place,
    _inside: Inside,
    turn: Option<Arc<OwnedSemaphorePermit>>,
    scan: Option<Arc<ScanPermit>>,
}

impl Reading {
    pub fn new(api: Arc<Api>, caller: Caller, pass: Pass, place: Place, inside: Inside) -> Self {
        let held = Held { place, _inside: inside, turn: None, scan: None };
        let deadline = Instant::now() + pass.timeout;
        Self { api, caller, rank: pass.rank, deadline, room: BYTES_PER_PLACE, held }
    }

    pub fn time_left(&self) -> Duration {
        self.deadline.saturating_duration_since(Instant::now())
    }

    pub fn place(&self) -> Place {
        self.held.place.clone()
    }

    async fn ask(&self, request: Request) -> Answer {
        self.api.replica.ask_holding(Box::new(self.held.clone()), None, request).await
    }

    /// A cut that covers everything acknowledged so far.
    pub async fn now(&self) -> Result<HistoryId, Problem> {
        match self.ask(Request::Now { timeout: self.time_left() }).await {
            Answer::Now(cut) => Ok(cut),
            other => Err(Problem::instead_of(other)),
        }
    }

    /// The place in this cluster's past that a caller's history identifier names.
    pub async fn cut(&self, text: Option<&str>) -> Result<Option<HistoryId>, Problem> {
        let Some(given) = input::cut(text)? else { return Ok(None) };
        let resolved = self.eras().await?.resolve(given);
        resolved.map(Some).map_err(|why| Code::AbandonedHistory.because(why))
    }

    /// Any catalog has them, but that of a node which has yet to hear from the directory.
    pub async fn eras(&self) -> Result<Eras, Problem> {
        if self.api.replica.catalog().version() == CatalogVersion::default() {
            self.confirm().await?;
        }
        Ok(self.api.replica.catalog().eras().clone())
    }

    /// For a route that makes no read, and so would not have the witnesses vouch for the catalog.
    pub async fn confirm(&self) -> Result<(), Problem> {
        match self.ask(Request::Confirm { timeout: self.time_left() }).await {
            Answer::Now(_) => Ok(()),
            other => Err(Problem::instead_of(other)),
        }
    }

    /// A catalog with every change that was acknowledged before the call.
    pub async fn refreshed(&self) -> Result<Arc<Catalog>, Problem> {
        match timeout_at(self.deadline, self.ask(Request::Refresh)).await {
            Ok(Answer::Directory(Ok(()))) => Ok(self.api.replica.catalog()),
            _ => Err(catalog::not_refreshed()),
        }
    }

    /// It takes half a second at most.
    pub async fn survey(&self) -> Answer {
        self.ask(Request::Survey).await
    }

    /// Gives [`Found::TooLarge`] in place of what it holds no room for.
    pub async fn peek(
        &self,
        query: Query,
        at: Option<HistoryId>,
    ) -> Result<(HistoryId, Found), Problem> {
        // Scans are bounded by their number, and a page needs an answer from every controller.
        let rank = if self.held.scan.is_some() { Rank::FIRST } else { self.rank };
        let reader = Reader { caller: self.caller.clone(), room: self.room as u32 };
        match self.ask(Request::Read { query, at, rank, timeout: self.time_left(), reader }).await {
            Answer::Found { at, found } => Ok((at, found)),
            other => Err(Problem::instead_of(other)),
        }
    }

    pub async fn read(
        &mut self,
        query: Query,
        mut at: Option<HistoryId>,
    ) -> Result<(HistoryId, Found), Problem> {
        loop {
            match self.peek(query.clone(), at).await? {
                (cut, Found::TooLarge { bytes, .. }) => {
                    at = Some(cut);
                    self.make_room_for(bytes as usize).await?;
                }
                whole => return Ok(whole),
            }
        }
    }

    pub async fn make_room_for(&mut self, bytes: usize) -> Result<(), Problem> {
        if bytes > self.room {
            // Reads that each waited for more while keeping what they had would wait for each other.
            self.held.turn = None;
            self.held.place.shrink_to(0);
            let turn = self.held.place.wait_to_load(bytes, self.deadline).await?;
            (self.held.turn, self.room) = (Some(Arc::new(turn)), bytes);
        }
        Ok(())
    }

    pub async fn wait_to_scan(&mut self) -> Result<(), Problem> {
        let permit = self.api.scans.wait(&self.caller, self.deadline).await?;
        self.held.scan = Some(Arc::new(permit));
        Ok(())
    }

    /// Does work that takes time in proportion to `bytes`.
    pub async fn render<T: Send + 'static>(
        &self,
        bytes: usize,
        work: impl FnOnce() -> Result<T, Problem> + Send + 'static,
    ) -> Result<T, Problem> {
        let Self { api, caller, deadline, held, .. } = self;
        api.renderers.run(caller, bytes, *deadline, held.clone(), work).await?
    }
}

impl FromRequestParts<Arc<Api>> for Reading {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &Arc<Api>) -> Result<Self, Problem> {
        input::timeout(&parts.headers)?;
        parts.extensions.remove().ok_or_else(|| Code::Forbidden.because("this is no read"))
    }
}

//! A read that has been admitted, and all that it holds.
//!
//! Whatever a caller makes a node hold or do counts against that caller until the node has finished
//! with it, and ends at a deadline. A client can drop a handler at any moment, but not what the
//! handler has given to another thread. So a read reaches the node and the renderers only
//! through here, and a share in its holdings goes along.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::FromRequestParts;
use hopwire_directory::{Catalog, CatalogVersion};
use hopwire_model::{Caller, Eras, HistoryId};
use hopwire_node::{NamedCall, Priority, Request};
use hopwire_protocol::{Answer, Found, Query, Reader};
use http::request::Parts;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, timeout_at};

use super::memory::{BLOCK_BYTES, Reservation};
use super::permits::Permit;
use super::queue::{Admitted, OpenRequest};
use crate::api::operator::catalog;
use crate::api::problem::{Code, Problem};
use crate::api::{Api, input};

#[derive(Clone)]
pub struct Reading {
    pub api: Arc<Api>,
    pub caller: Caller,
    priority: Priority,
    deadline: Instant,
    /// For what the replica finds.
    room: usize,
    /// A scan's date covers reads up to this cut, so those need no date of their own.
    scan_date: Option<HistoryId>,
    held: Held,
}

#[derive(Clone)]
struct Held {
    memory: Reservation,
    _open: OpenRequest,
    turn: Option<Arc<OwnedSemaphorePermit>>,
    scan: Option<Arc<Permit>>,
}

impl Reading {
    pub fn new(
        api: Arc<Api>,
        caller: Caller,
        admitted: Admitted,
        memory: Reservation,
        open: OpenRequest,
    ) -> Self {
        let held = Held { memory, _open: open, turn: None, scan: None };
        let deadline = Instant::now() + admitted.timeout;
        let (priority, room) = (admitted.priority, BLOCK_BYTES);
        Self { api, caller, priority, deadline, room, scan_date: None, held }
    }

    pub fn time_left(&self) -> Duration {
        self.deadline.saturating_duration_since(Instant::now())
    }

    pub fn reservation(&self) -> Reservation {
        self.held.memory.clone()
    }

    async fn ask(&self, request: Request) -> Answer {
        self.api.node.ask_holding(Box::new(self.held.clone()), None, request).await
    }

    /// A cut that covers everything acknowledged so far.
    pub async fn now(&self) -> Result<HistoryId, Problem> {
        match self.ask(Request::Now { timeout: self.time_left() }).await {
            Answer::Now(cut) => Ok(cut),
            other => Err(Problem::instead_of(other)),
        }
    }

    /// The place in this cluster's past that a caller's history identifier or time names.
    pub async fn cut(&self, text: Option<&str>) -> Result<Option<HistoryId>, Problem> {
        let Some(given) = input::cut(text)? else { return Ok(None) };
        let resolved = given.resolve(&self.eras().await?);
        resolved.map(Some).map_err(|why| Code::AbandonedHistory.because(why))
    }

    /// Any catalog has them, but that of a node which has yet to hear from the directory.
    pub async fn eras(&self) -> Result<Eras, Problem> {
        if self.api.node.catalog().version() == CatalogVersion::default() {
            self.confirm().await?;
        }
        Ok(self.api.node.catalog().eras().clone())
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
            Ok(Answer::Directory(Ok(()))) => Ok(self.api.node.catalog()),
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
        if let Some(at) = at.filter(|&at| Some(at) <= self.scan_date) {
            return Ok((at, self.peek_undated(query, at, self.room).await?));
        }
        // Scans are bounded by their number, and a page needs an answer from every controller.
        let priority = if self.held.scan.is_some() { Priority::FIRST } else { self.priority };
        let reader = Reader { caller: self.caller.clone(), room: self.room as u32 };
        match self
            .ask(Request::Read { query, at, priority, timeout: self.time_left(), reader })
            .await
        {
            Answer::Found { at, found } => Ok((at, found)),
            other => Err(Problem::instead_of(other)),
        }
    }

    /// The same with `room`, at a cut no later than one that [`Self::now`] has given.
    pub async fn peek_undated(
        &self,
        query: Query,
        at: HistoryId,
        room: usize,
    ) -> Result<Found, Problem> {
        let reader = Reader { caller: self.caller.clone(), room: room as u32 };
        match self.ask(Request::ReadUndated { query, at, timeout: self.time_left(), reader }).await
        {
            Answer::Found { found, .. } => Ok(found),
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

    /// Runs a query at a cut that a read has given.
    pub async fn query(&self, call: NamedCall, at: HistoryId) -> Answer {
        let (priority, timeout) = (self.priority, self.time_left());
        self.ask(Request::Query { call, at, priority, timeout }).await
    }

    pub async fn make_room_for(&mut self, bytes: usize) -> Result<(), Problem> {
        if bytes > self.room {
            // Reads that each waited for more while keeping what they had would wait for each other.
            self.held.turn = None;
            self.held.memory.shrink_to(0);
            let turn = self.held.memory.wait_to_load(bytes, self.deadline).await?;
            (self.held.turn, self.room) = (Some(Arc::new(turn)), bytes);
        }
        Ok(())
    }

    /// Takes one date for all of a scan's reads. Returns a cut that has passed: a fresh one, unless the
    /// scan needs nothing later than `latest` and that is known to have passed.
    pub async fn date_scan(&mut self, latest: Option<HistoryId>) -> Result<HistoryId, Problem> {
        let said = HistoryId::cut_at(self.api.node.said_time());
        let passed = match latest {
            Some(latest) if latest <= said => self.confirm().await.map(|()| said)?,
            _ => self.now().await?,
        };
        self.scan_date = Some(passed);
        Ok(passed)
    }

    /// The same, by a read that finds next to nothing, and whose fresh cut a replica has then reached.
    pub async fn date_scan_by(&mut self, query: Query) -> Result<HistoryId, Problem> {
        self.priority = Priority::FIRST;
        let (passed, _) = self.peek(query, None).await?;
        self.scan_date = Some(passed);
        Ok(passed)
    }

    pub async fn wait_to_scan(&mut self) -> Result<(), Problem> {
        let permit = self.api.wait_to_scan(&self.caller, self.deadline).await?;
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

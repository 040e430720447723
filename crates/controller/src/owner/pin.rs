//! Reads pinned to a cut. Any replica answers one, from its ledger alone, once nothing at or
//! below the cut can still change.

use hopwire_model::{HistoryId, Moment, Store, StoreResult};

use super::ledger::{Ledger, Subject};
use super::lobby::{Obstacle, Visit, Visitor};
use super::{Owner, scan};
use crate::api::{Counter, Found, Query, Receipt};
use crate::context::Context;
use crate::message::{Message, Read};
use crate::timing::RUN_PATIENCE;

/// Keeps a page of history within a peer message.
const PAGE_BYTES_MAX: usize = 4 << 20;

/// What keeps `subject` at `cut` from being final, if anything.
pub fn obstacle(ledger: &Ledger, subject: Subject, cut: HistoryId) -> Option<Obstacle> {
    if ledger.floor() < cut.time {
        Some(Obstacle::Floor(cut.time))
    } else {
        ledger.may_change(&subject, cut.time).then_some(Obstacle::Subject(subject))
    }
}

impl<S: Store> Owner<S> {
    pub fn handle_read(&mut self, read: Box<Read>, cx: &mut Context) -> StoreResult<()> {
        self.serve_read(read, cx.now + RUN_PATIENCE, cx)
    }

    pub(super) fn serve_read(
        &mut self,
        read: Box<Read>,
        until: Moment,
        cx: &mut Context,
    ) -> StoreResult<()> {
        let obstacle = match &read.query {
            _ if !self.group.is_ready() => Some(Obstacle::NotReady),
            Query::Object(object) | Query::History { object, .. } => {
                obstacle(&self.ledger, Subject::Object(object.clone()), read.at)
            }
            Query::Receipt { key, .. } => obstacle(&self.ledger, Subject::Receipt(*key), read.at),
            Query::Scan(..) => scan::obstacle(&self.ledger, read.at),
        };
        match obstacle {
            None => {
                let found = Box::new(self.find(&read.query, read.at, cx.me.replica())?);
                cx.send(read.gateway, Message::Found { read: read.serial, found });
            }
            Some(obstacle) if cx.now < until => {
                cx.count(Counter::ReadWaited);
                self.wait(obstacle, Visitor { visit: Visit::Read(read), until }, cx);
            }
            // Its gateway has gone on to another replica.
            Some(_) => {}
        }
        Ok(())
    }

    fn find(&mut self, query: &Query, cut: HistoryId, replica: u8) -> StoreResult<Found> {
        Ok(match query {
            Query::Object(object) => Found::Object(self.store.entry_at(object, cut)?),
            Query::History { object, after, limit } => {
                let mut entries = self.store.entries(object, *after, *limit as usize)?;
                let mut bytes = 0;
                entries.retain(|entry| {
                    bytes += entry.version.state.as_ref().map_or(0, |state| state.plain.len());
                    entry.history_id <= cut && bytes <= PAGE_BYTES_MAX
                });
                Found::History(entries)
            }
            Query::Receipt { key, .. } => {
                let receipt = self.store.receipt(*key)?.filter(|(id, _)| *id <= cut);
                Found::Receipt(
                    receipt.map(|(history_id, record)| Box::new(Receipt { history_id, record })),
                )
            }
            Query::Scan(_, wanted) => scan::find(wanted, cut, replica, &mut self.store)?,
        })
    }
}

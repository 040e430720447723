//! Writes changes as server-sent events, one for each transaction.

use std::collections::VecDeque;
use std::sync::Arc;

use hopwire_directory::Catalog;
use hopwire_indexer::Changed;
use hopwire_model::schema::Named;
use hopwire_model::{Change, HistoryId, Rfc3339};
use serde::Serialize;
use utoipa::ToSchema;

use crate::api::problem::Problem;
use crate::api::render;

/// A transaction can be far larger, and is then written in several pieces.
const PIECE_BYTES: usize = 32 << 10;
/// What follows an event's last entry.
const CLOSING: &[u8] = b"]}";

#[derive(Serialize, ToSchema)]
pub struct Event<'a> {
    /// Of the transaction, or else of a cut. Give it as `after` to resume.
    history_id: &'a str,
    /// That identifier's, in RFC 3339.
    #[schema(value_type = String, format = DateTime)]
    time: Rfc3339,
    /// In order of object. There are none in a quiet spell.
    entries: Vec<ChangeView<'a>>,
}

#[derive(Serialize, ToSchema)]
struct ChangeView<'a> {
    object: &'a str,
    seq: u64,
    /// `created`, `rewritten`, `added` or `destroyed`.
    #[schema(value_type = String)]
    change: Change,
    /// The state after the entry; null after a destroy.
    #[schema(value_type = Value)]
    fields: Option<Named<'a>>,
}

/// The changes of whole transactions, in order.
#[derive(Default)]
pub struct Unsent {
    changes: VecDeque<Arc<Changed>>,
    is_inside_event: bool,
}

impl Unsent {
    pub fn extend(&mut self, changes: impl IntoIterator<Item = Arc<Changed>>) {
        self.changes.extend(changes);
    }

    pub fn is_empty(&self) -> bool {
        self.changes.is_empty()
    }

    pub fn is_inside_event(&self) -> bool {
        self.is_inside_event
    }

    pub fn write_some(&mut self, catalog: &Catalog) -> Vec<u8> {
        let mut piece = Vec::with_capacity(512);
        while let Some(changed) = self.changes.pop_front_if(|_| piece.len() < PIECE_BYTES) {
            match self.is_inside_event {
                true => piece.push(b','),
                false => open(changed.id, catalog, &mut piece),
            }
            let state = catalog.kind(changed.object.kind()).zip(changed.state_after());
            let view = ChangeView {
                object: changed.object.as_str(),
                seq: changed.seq.0,
                change: changed.change,
                fields: state.map(|(kind, state)| kind.show_fields(state)),
            };
            serde_json::to_writer(&mut piece, &view).expect("it is plain data");
            self.is_inside_event = self.changes.front().is_some_and(|next| next.id == changed.id);
            if !self.is_inside_event {
                close(&mut piece);
            }
        }
        if self.is_empty() {
            self.changes.shrink_to(16);
        }
        piece
    }
}

pub fn empty(place: HistoryId, catalog: &Catalog) -> Vec<u8> {
    let mut event = Vec::new();
    open(place, catalog, &mut event);
    close(&mut event);
    event
}

pub fn error(problem: &Problem) -> Vec<u8> {
    [b"event: error\ndata: ", &render(problem)[..], b"\n\n"].concat()
}

/// Writes all of an event that comes before its entries.
fn open(id: HistoryId, catalog: &Catalog, bytes: &mut Vec<u8>) {
    let history_id = &catalog.eras().publish(id).to_string();
    bytes.extend(["id: ", history_id, "\ndata: "].iter().flat_map(|text| text.as_bytes()));
    let event = Event { history_id, time: Rfc3339(id.time), entries: Vec::new() };
    serde_json::to_writer(&mut *bytes, &event).expect("it is plain data");
    bytes.truncate(bytes.len() - CLOSING.len());
}

fn close(bytes: &mut Vec<u8>) {
    bytes.extend_from_slice(CLOSING);
    bytes.extend_from_slice(b"\n\n");
}

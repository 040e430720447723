//! Reads of a whole controller at a cut, a page at a time. A page names its own end, so the next
//! can come from any replica. A page of a list is one ordinary turn of the replica's thread. A
//! stretch is gathered by the store, in the background.

use std::collections::VecDeque;

use hopwire_model::{
    Archive, Caller, Entry, Gathering, HistoryId, Moment, NodeId, ObjectId, Store, StoreResult,
};

use super::ledger::Ledger;
use super::lobby::Obstacle;
use crate::api::{Counter, Found, Scan};
use crate::context::Context;
use crate::limits::Footprint;
use crate::message::{Message, Read};
use crate::timing::STRETCH_POLL;

/// Each may cost a read from disk.
const OBJECTS_MAX: u32 = 256;
/// Each may hold a block or two in memory, or a few more for a backup.
const STRETCHES_MAX: usize = 32;

/// The reads whose stretches the store is gathering, oldest first: each one's gateway, serial and caller.
#[derive(Default)]
pub struct Stretches(VecDeque<(NodeId, u64, Caller)>);

impl Stretches {
    /// A read that finds no room is dropped. Its gateway will ask another replica. No caller has
    /// more than it leaves free.
    pub fn begin(
        &mut self,
        read: &Read,
        after: HistoryId,
        bytes: u32,
        archive: &mut impl Archive,
    ) -> StoreResult<()> {
        let asker = (read.gateway, read.serial, read.reader.caller.clone());
        let own = self.0.iter().filter(|(.., caller)| *caller == asker.2).count();
        if self.0.len() + own >= STRETCHES_MAX || self.0.contains(&asker) {
            return Ok(());
        }
        self.0.push_back(asker);
        archive.begin_stretch(Gathering::new(after, read.at, Scan::BYTES_MAX.min(bytes) as usize))
    }

    pub fn answer_ready(
        &mut self,
        ledger: &Ledger,
        store: &mut impl Store,
        cx: &mut Context,
    ) -> StoreResult<()> {
        while let Some(&(gateway, read, _)) = self.0.front()
            && let Some(gathered) = store.poll_stretch().transpose()
        {
            self.0.pop_front();
            let Some(stretch) = store.unless_damaged(gathered)? else {
                cx.count(Counter::ReadMetDamage);
                cx.send(gateway, Message::MetDamage { read });
                continue;
            };
            let expired = ledger.retention().expired(ledger.floor());
            let found = Box::new(Found::Stretch { replica: cx.me.replica(), stretch, expired });
            cx.send(gateway, Message::Found { read, found });
        }
        Ok(())
    }

    pub fn next_wakeup(&self, now: Moment) -> Option<Moment> {
        (!self.0.is_empty()).then(|| now + STRETCH_POLL)
    }

    pub fn measure(&self, footprint: &mut Footprint) {
        footprint.insert("stretches", self.0.len());
    }
}

/// What could still add anything here at or below `cut`. A committed add that waits for its
/// sequence number waits behind such a vote, so it needs no check of its own.
pub fn obstacle(ledger: &Ledger, cut: HistoryId) -> Option<Obstacle> {
    if ledger.floor() < cut.time {
        return Some(Obstacle::Floor(cut.time));
    }
    let votes = ledger.pending().values().map(|pending| &pending.vote);
    let mut early = votes.filter(|vote| vote.proposal <= cut.time);
    early.find_map(|vote| vote.changes().next()).map(Obstacle::Subject)
}

pub fn objects_looked_at(limit: u32) -> usize {
    limit.clamp(1, OBJECTS_MAX) as usize
}

pub fn list(
    kind: &str,
    after: Option<&ObjectId>,
    limit: u32,
    cut: HistoryId,
    archive: &mut impl Archive,
) -> StoreResult<Found> {
    let (prefix, limit) = (format!("{kind}:"), objects_looked_at(limit));
    let after = after.map_or("", ObjectId::as_str).max(&prefix);
    let mut ids = archive.objects(after, limit)?;
    ids.retain(|id| id.kind() == kind);
    let mut stopped_at = ids.get(limit - 1).cloned();
    let (mut living, mut bytes) = (Vec::<(ObjectId, Entry)>::new(), 0);
    for id in ids {
        let Some(entry) = archive.entry_at(&id, cut)? else { continue };
        let Some(state) = &entry.version.state else { continue };
        bytes += state.plain.len();
        living.push((id.clone(), entry));
        if bytes >= Scan::BYTES as usize {
            stopped_at = Some(id);
            break;
        }
    }
    Ok(Found::Kind { living, stopped_at })
}

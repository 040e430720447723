//! Reads of a whole range of keys at a cut, a page at a time. A page names its own end, so the next
//! can come from any replica. A page of a list is one ordinary turn of the replica. A
//! stretch is gathered by the store, in the background.

use std::collections::VecDeque;

use hopwire_model::{
    Entry, Expired, Gathering, HistoryId, HistoryStore, KeyRange, NodeId, ObjectId, Retentions,
    Store, StoreError, StoreResult,
};
use hopwire_protocol::{
    Counter, Found, Message, Query, Read, SCAN_PAGE_BYTES, Scan, ToGateway, entry_bytes,
};
use hopwire_task::{Footprint, Obstacle, Outputs, View};

use crate::archiving::Archiver;
use crate::state::StateMachine;

/// Each may cost a read from disk.
const OBJECTS_MAX: u32 = 256;
/// Only their ids are read.
const PASSED_OVER_MAX: usize = 32_768;
const COLD_READS_AT_ONCE: usize = 32;
/// Each may hold a block or two in memory, or a few more for a backup.
const STRETCHES_MAX: usize = 32;

/// The reads whose stretches the store is gathering.
#[derive(Default)]
pub struct ScanPages(Vec<ScanPage>);

struct ScanPage {
    ticket: u64,
    keys: KeyRange,
    /// The read's node, gateway and serial.
    asker: (NodeId, u8, u64),
    /// Taken while the keys were this controller's.
    expired: Expired,
    retentions: Retentions,
}

impl ScanPages {
    /// A read that finds no room is dropped. Its gateway will ask another replica.
    pub fn begin(
        &mut self,
        read: &Read,
        (after, bytes): (HistoryId, u32),
        state: &StateMachine,
        archive: &mut impl HistoryStore,
    ) {
        let (keys, asker) = (read.query.keys(), (read.node, read.gateway, read.serial));
        let is_new = self.0.iter().all(|it| (it.keys, it.asker) != (keys, asker));
        if self.0.len() < STRETCHES_MAX && is_new {
            let gathering = Gathering::new(after, read.at, Scan::BYTES_MAX.min(bytes) as usize);
            let gathering = match &read.query {
                Query::Scan(_, Scan::Entries { kinds, .. }) => gathering.of_kinds(kinds.clone()),
                _ => gathering,
            };
            let ticket = archive.begin_stretch(gathering.within(keys));
            let (before, under) =
                (state.retention().expired_before(), state.retention().expired_under());
            let expired = Expired { before, under, as_of: state.closed_timestamp() };
            let retentions = state.retention().used().clone();
            self.0.push(ScanPage { ticket, keys, asker, expired, retentions });
        }
    }

    /// In any order, so that the feed never waits behind a scan of the archive.
    pub fn answer_ready(
        &mut self,
        store: &mut impl Store,
        archiver: &mut Archiver,
        view: &View,
        out: &mut Outputs,
    ) -> StoreResult<()> {
        for page in std::mem::take(&mut self.0) {
            let ScanPage { ticket, keys, asker: (node, gateway, read), expired, .. } = page;
            match store.take_stretch(ticket) {
                Ok(mut stretch) => {
                    stretch.retentions = page.retentions;
                    let found =
                        Box::new(Found::Stretch { keys, from: Some(view.me), stretch, expired });
                    let found = ToGateway::Found { read, found, payer: None };
                    out.send(node, Message::Gateway(gateway, found));
                }
                Err(StoreError::Pending) => self.0.push(page),
                Err(StoreError::Unavailable(why)) => {
                    archiver.note_failed_read(why, view.now, out);
                    out.send(node, Message::Gateway(gateway, ToGateway::ArchiveFailed { read }));
                }
                // Its gateway will ask another replica.
                Err(StoreError::Damaged(damage)) => {
                    out.count(Counter::ReadMetDamage);
                    let met = ToGateway::MetDamage { read, node: view.me };
                    out.send(node, Message::Gateway(gateway, met));
                    store.repair(damage)?;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    pub fn measure(&self, footprint: &mut Footprint) {
        footprint.insert("stretches", self.0.len());
    }
}

/// What could still add anything here at or below `cut`. A committed add that waits for its
/// sequence number waits behind such a vote, so it needs no check of its own.
pub fn obstacle(state: &StateMachine, cut: HistoryId) -> Option<Obstacle> {
    if state.closed_timestamp() < cut.time {
        return Some(Obstacle::Open(cut.time));
    }
    let votes = state.pending().values().map(|pending| &pending.vote);
    let mut early = votes.filter(|vote| vote.proposal <= cut.time);
    early.find_map(|vote| vote.changes().next()).map(|subject| Obstacle::Pending(subject, cut.time))
}

/// A page of a list, once its ids are known.
pub struct Listing {
    unread: VecDeque<ObjectId>,
    living: Vec<(ObjectId, Entry)>,
    /// Of the states in `living`.
    state_bytes: usize,
    stopped_at: Option<ObjectId>,
}

/// If an entry is pending, `begun` keeps all before it, and the next call goes on from there.
pub fn list(
    begun: &mut Option<Listing>,
    (keys, kind): (KeyRange, &str),
    span: (Option<&ObjectId>, u32),
    cut: HistoryId,
    is_unwanted: impl Fn(&ObjectId) -> bool,
    archive: &mut impl HistoryStore,
) -> StoreResult<Found> {
    let listing = match begun {
        Some(listing) => listing,
        None => begun.insert(Listing::begin((keys, kind), span, cut, is_unwanted, archive)?),
    };
    listing.read_entries(cut, archive)?;
    let (living, stopped_at) = (std::mem::take(&mut listing.living), listing.stopped_at.take());
    Ok(Found::Kind { keys, living, stopped_at })
}

impl Listing {
    fn begin(
        (keys, kind): (KeyRange, &str),
        (after, limit): (Option<&ObjectId>, u32),
        cut: HistoryId,
        is_unwanted: impl Fn(&ObjectId) -> bool,
        archive: &mut impl HistoryStore,
    ) -> StoreResult<Self> {
        let (prefix, limit) = (format!("{kind}:"), limit.clamp(1, OBJECTS_MAX) as usize);
        let after = after.map_or("", ObjectId::as_str).max(&prefix);
        let (mut ids, mut asked) = (archive.objects(keys, after, limit, cut)?, limit);
        if 2 * ids.iter().filter(|id| is_unwanted(id)).count() > limit {
            (ids, asked) = (archive.objects(keys, after, PASSED_OVER_MAX, cut)?, PASSED_OVER_MAX);
        }
        ids.retain(|id| id.kind() == kind);
        let last = ids.get(asked - 1).cloned();
        ids.retain(|id| !is_unwanted(id));
        ids.truncate(limit);
        ids.shrink_to_fit();
        let stopped_at = ids.get(limit - 1).cloned().or(last);
        Ok(Self { unread: ids.into(), living: Vec::new(), state_bytes: 0, stopped_at })
    }

    fn read_entries(&mut self, cut: HistoryId, archive: &mut impl HistoryStore) -> StoreResult<()> {
        while let Some(id) = self.unread.front() {
            let entry = match archive.living_at(id, cut) {
                Err(StoreError::Pending) => {
                    self.read_ahead(cut, archive)?;
                    return Err(StoreError::Pending);
                }
                entry => entry?,
            };
            let id = self.unread.pop_front().expect("it was just read");
            let Some(entry) = entry else { continue };
            let Some(state) = &entry.version.state else { continue };
            self.state_bytes += state.plain.len();
            self.living.push((id.clone(), entry));
            if self.state_bytes >= SCAN_PAGE_BYTES as usize {
                self.stopped_at = Some(id);
                break;
            }
        }
        Ok(())
    }

    /// Asks for the entries after one that is pending, so that the store reads many at once.
    fn read_ahead(&self, cut: HistoryId, archive: &mut impl HistoryStore) -> StoreResult<()> {
        let (mut pending, mut bytes) = (0, self.state_bytes);
        for id in self.unread.iter().skip(1) {
            match archive.living_at(id, cut) {
                Err(StoreError::Pending) => pending += 1,
                entry => {
                    bytes += entry?.and_then(|it| it.version.state).map_or(0, |it| it.plain.len())
                }
            }
            if pending >= COLD_READS_AT_ONCE || bytes >= SCAN_PAGE_BYTES as usize {
                break;
            }
        }
        Ok(())
    }

    pub fn bytes(&self) -> usize {
        let ids = self.unread.iter().chain(self.living.iter().map(|(id, _)| id));
        let entries = self.living.iter().map(|(_, entry)| entry_bytes(entry));
        ids.map(|id| size_of::<ObjectId>() + id.as_str().len()).chain(entries).sum()
    }
}

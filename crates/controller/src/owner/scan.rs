//! Reads of a whole controller at a cut, a page at a time. A page is small enough that serving it
//! is one ordinary turn of the replica's thread, and names its own end, so the next can come from
//! any replica.

use hopwire_model::{Archive, Entry, HistoryId, ObjectId, StoreResult};

use super::ledger::Ledger;
use super::lobby::Obstacle;
use crate::api::{Found, Scan};

/// About one block of the history file.
const STRETCH_BYTES_MAX: u32 = 512 << 10;
/// Each may cost a read from disk.
const OBJECTS_MAX: u32 = 256;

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

pub fn find(
    scan: &Scan,
    cut: HistoryId,
    replica: u8,
    archive: &mut impl Archive,
) -> StoreResult<Found> {
    match scan {
        Scan::Stretch { after, bytes } => {
            let stretch = archive.stretch(*after, cut, STRETCH_BYTES_MAX.min(*bytes) as usize)?;
            Ok(Found::Stretch { replica, stretch })
        }
        Scan::Kind { kind, after, limit } => {
            let prefix = format!("{kind}:");
            let after = after.as_ref().map_or("", ObjectId::as_str).max(&prefix);
            list(kind, after, (*limit).clamp(1, OBJECTS_MAX) as usize, cut, archive)
        }
    }
}

fn list(
    kind: &str,
    after: &str,
    limit: usize,
    cut: HistoryId,
    archive: &mut impl Archive,
) -> StoreResult<Found> {
    let mut ids = archive.objects(after, limit)?;
    ids.retain(|id| id.kind() == kind);
    let mut stopped_at = ids.get(limit - 1).cloned();
    let (mut living, mut bytes) = (Vec::<(ObjectId, Entry)>::new(), 0);
    for id in ids {
        let Some(entry) = archive.entry_at(&id, cut)? else { continue };
        let Some(state) = &entry.version.state else { continue };
        bytes += state.plain.len();
        living.push((id.clone(), entry));
        if bytes >= STRETCH_BYTES_MAX as usize {
            stopped_at = Some(id);
            break;
        }
    }
    Ok(Found::Kind { living, stopped_at })
}

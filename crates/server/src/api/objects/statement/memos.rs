//! Finds the memos of an object's entries. Each was created in its entry's transaction, at a known
//! home, so a scan of that one identifier finds it, and no index is needed.

use std::collections::BTreeMap;
use std::time::Duration;

use compact_str::CompactString;
use futures_util::{StreamExt, stream};
use hopwire_directory::Catalog;
use hopwire_model::encoding::decode;
use hopwire_model::memo::Memo;
use hopwire_model::{Change, HistoryId, Item, ObjectId};
use hopwire_protocol::{Query, SCAN_PAGE_BYTES, Scan};

use crate::api::limits::reading::Reading;
use crate::api::objects::feed::unsound;
use crate::api::objects::scan::{self, PAGE_BYTES};
use crate::api::problem::Problem;

/// With every permit in use, that is as many as a replica gathers at once.
const SCANS_AT_ONCE: usize = 4;
/// Entries within this time share a scan, which passes over all else that their controller did then.
const SHARED_WITHIN: Duration = Duration::from_millis(50);

/// For each of some entries, its memos in the order in which they were made. And their size.
type Memos = (Vec<Vec<Memo>>, usize);

/// `ids` rise or fall. It may stop early, for size or time, but never before the first.
pub async fn find(
    reading: &mut Reading,
    object: &ObjectId,
    ids: &[HistoryId],
) -> Result<Memos, Problem> {
    let kind = memo_kind(&reading.api.node.catalog(), object);
    let (Some(kind), Some(&first)) = (kind, ids.first()) else {
        return Ok((ids.iter().map(|_| Vec::new()).collect(), 0));
    };
    reading.wait_to_scan().await?;
    reading.reservation().make_room_for_answer(PAGE_BYTES)?;
    let (reading, time_kept) = (&*reading, reading.time_left() / 2);
    // Where the controller has done little else meanwhile, one short scan covers them all.
    if let Some(all) = scan_for(reading, object, &kind, ids, SCAN_PAGE_BYTES / 4).await? {
        return Ok(all);
    }
    let scan = |ids| scan_for(reading, object, &kind, ids, SCAN_PAGE_BYTES);
    let scans = Vec::from_iter(neighbours(ids).map(scan));
    let (mut scans, mut all, mut bytes) =
        (stream::iter(scans).buffered(SCANS_AT_ONCE), Vec::new(), 0);
    while bytes < PAGE_BYTES
        && (all.is_empty() || reading.time_left() > time_kept)
        && let Some(Some((memos, size))) = scans.next().await.transpose()?
    {
        all.extend(memos);
        bytes += size;
    }
    drop(scans);
    if all.is_empty() {
        let alone = scan_for(reading, object, &kind, &[first], SCAN_PAGE_BYTES).await?;
        return alone.ok_or_else(|| unsound("a scan has ended inside a transaction"));
    }
    Ok((all, bytes))
}

/// Any version may have made them, whichever is in force.
fn memo_kind(catalog: &Catalog, object: &ObjectId) -> Option<CompactString> {
    let mut versions = catalog.versions_of(&catalog.program_for(object.kind())?.schema.name);
    versions.find_map(|version| version.schema.kind(object.kind())?.memos.clone())
}

fn neighbours(mut ids: &[HistoryId]) -> impl Iterator<Item = &[HistoryId]> {
    std::iter::from_fn(move || {
        let start = ids.first()?.time;
        let is_near =
            |id: &&HistoryId| id.time.since(start).max(start.since(id.time)) < SHARED_WITHIN;
        ids.split_off(..ids.iter().take_while(is_near).count())
    })
}

/// `None` if they are more than a scan of so many `bytes` holds.
async fn scan_for(
    reading: &Reading,
    object: &ObjectId,
    kind: &CompactString,
    ids: &[HistoryId],
    bytes: u32,
) -> Result<Option<Memos>, Problem> {
    let ends = [ids[0], ids[ids.len() - 1]];
    let (after, at) = (ends[0].min(ends[1]).previous(), ends[0].max(ends[1]));
    let scan = Scan::Entries { after, bytes, kinds: vec![kind.clone()] };
    let found = reading.peek_undated(Query::Scan(Memo::keys_for(object), scan), at, 0).await?;
    let (_, stretch) = scan::page_in(found);
    if stretch.through < at {
        return Ok(None);
    }
    let (mut by_entry, mut bytes) = (BTreeMap::<_, BTreeMap<_, _>>::new(), 0);
    for (id, row) in stretch.rows().map_err(unsound)? {
        if let Item::Entry(name, entry) = decode(row).map_err(unsound)?
            && entry.change == Change::Created
            && let Some(memo) = entry.version.state.and_then(|state| Memo::decode(&state.plain))
            && memo.of == *object
        {
            // One transaction's names differ only in a counter.
            by_entry.entry(id).or_default().insert((name.as_str().len(), name), memo);
            bytes += row.len();
        }
    }
    let memos =
        ids.iter().map(|id| by_entry.remove(id).unwrap_or_default().into_values().collect());
    Ok(Some((memos.collect(), bytes)))
}

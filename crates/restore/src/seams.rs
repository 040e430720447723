//! Sees that the backup and the disks are of one past, where a restore goes over from one to the other.
//!
//! A cluster that was put back to a snapshot has disks that go on beyond its backup, and lack the end of it.
//! Two pasts share no transaction after they part, so it is enough to compare from the backup's last.

use std::collections::BTreeSet;

use hopwire_backup::{Id, KeyRange};
use hopwire_model::{Digest, Item, ObjectId};

use crate::disks::History;
use crate::sources::key_in;
use crate::terms::id_of;
use crate::transactions::decode;
use crate::{Error, Result, Sources};

/// An entry with its hash, or a record.
type Name = (Id, ObjectId, Option<Digest>);

/// Returns whether every seam could be compared. A quiet range's may lie in an archive that is lost.
pub fn check(sources: &Sources) -> Result<bool> {
    let Some(disks) = sources.disks.as_ref().filter(|_| sources.backup.is_some()) else {
        return Ok(true);
    };
    let mut has_seen_all = true;
    // With every share taken for short, only what is known to be committed counts.
    let settled = disks.votes.settle(&(0..sources.shares.len()).collect())?;
    for (share, settled) in settled.iter().enumerate() {
        let (Some(settled), Some(disk)) = (settled, &sources.shares[share].disk) else { continue };
        for (keys, copied_through) in sources.copied_parts(share) {
            let seam = copied_through.min(disk.surely_complete_through);
            match compare(sources, &*settled.history, keys, seam) {
                Err(Error::NoArchive { .. }) => has_seen_all = false,
                compared => compared?,
            }
        }
    }
    Ok(has_seen_all)
}

/// Both sources are complete for `keys` through `seam`.
fn compare(sources: &Sources, disk: &dyn History, keys: KeyRange, seam: Id) -> Result<()> {
    let (path, backup) = sources.backup.as_ref().expect("there is a seam");
    let mut after = Id::default();
    for range in sources.copied(keys) {
        after = after.max(backup.last_transaction(range, seam)?.map(Id::previous).unwrap_or(after));
    }
    let is_compared =
        |(id, object, _): &Name| *id <= seam && keys.contains(key_in(sources.key_space, object));
    let mut copied = BTreeSet::new();
    for range in sources.copied(keys) {
        for page in backup.pages(range, after) {
            let page = page?;
            let items = decode(page.rows(), backup.identity().item_encoding, path)?;
            copied.extend(items.iter().map(name_of).filter(is_compared));
            if page.through >= seam {
                break;
            }
        }
    }
    let differs = |(id, object, _): Name| Error::BrokenChain { object: object.to_string(), id };
    for page in disk.pages(after) {
        let page = page?;
        let mut names = page.iter().map(name_of).filter(is_compared);
        if let Some(only_on_disk) = names.find(|name| !copied.remove(name)) {
            return Err(differs(only_on_disk));
        } else if page.last().is_some_and(|item| id_of(item.history_id()) > seam) {
            break;
        }
    }
    copied.pop_first().map_or(Ok(()), |only_in_backup| Err(differs(only_in_backup)))
}

fn name_of(item: &Item) -> Name {
    let hash = match item {
        Item::Entry(_, entry) => Some(entry.hash),
        Item::Record(..) => None,
    };
    (id_of(item.history_id()), item.object().clone(), hash)
}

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

/// A quiet range's last transaction may lie in an archive that is lost. It is then compared from the latest
/// that any other range has shown both to have. Its snapshot may have been older than that one's, so its disk
/// must have its last entry too. If that cannot be read either, only a `salvage` goes on, and gets false,
/// as it does if damage hides the seam.
pub fn check(sources: &Sources, salvage: bool) -> Result<bool> {
    let Some(disks) = sources.disks.as_ref().filter(|_| sources.backup.is_some()) else {
        return Ok(true);
    };
    let (mut shared, mut unread, mut has_seen_all) = (Id::default(), Vec::new(), true);
    // With every share taken for short, only what is known to be committed counts.
    let settled = disks.votes.settle(&(0..sources.shares.len()).collect())?;
    for (share, settled) in settled.iter().enumerate() {
        let (Some(settled), Some(disk)) = (settled, &sources.shares[share].disk) else { continue };
        for (keys, copied_through) in sources.copied_parts(share) {
            let seam = copied_through.min(disk.surely_complete_through);
            let last = last_copied(sources, keys, seam)?;
            let after = last.map(Id::previous).unwrap_or_default();
            match compare(sources, &*settled.history, keys, (after, seam)) {
                Ok(()) => shared = shared.max(last.unwrap_or_default()),
                Err(Error::NoArchive { .. }) => unread.push((settled, keys, seam)),
                Err(error) if salvage && error.is_damage() => has_seen_all = false,
                Err(error) => return Err(error),
            }
        }
    }
    for (settled, keys, seam) in unread {
        let disk = &*settled.history;
        let compare_the_rest =
            |()| if shared < seam { compare(sources, disk, keys, (shared, seam)) } else { Ok(()) };
        match check_last_entry(sources, disk, keys, seam).and_then(compare_the_rest) {
            Err(Error::NoArchive { .. }) if salvage => has_seen_all = false,
            Err(error) if salvage && error.is_damage() => has_seen_all = false,
            Err(Error::NoArchive { path, cause }) => return Err(Error::UnseenSeam { path, cause }),
            compared => compared?,
        }
    }
    Ok(has_seen_all)
}

fn last_copied(sources: &Sources, keys: KeyRange, seam: Id) -> Result<Option<Id>> {
    let backup = sources.backup().expect("there is a seam");
    sources
        .copied(keys)
        .try_fold(None, |last, range| Ok(backup.last_transaction(range, seam)?.max(last)))
}

/// The backup's last entry must be its object's last on the disk. If the disk has one beyond the seam,
/// the restore checks the chain of hashes between the two.
fn check_last_entry(sources: &Sources, disk: &dyn History, keys: KeyRange, seam: Id) -> Result<()> {
    let mut last = None;
    visit_copied(sources, keys, (Id::default(), seam), |name| {
        last = last.take().max(Some(name).filter(|(.., hash)| hash.is_some()));
    })?;
    let Some(name) = last else { return Ok(()) };
    match disk.head(&name.1)? {
        Some(head) if Some(head.hash) == name.2 || id_of(head.history_id) > seam => Ok(()),
        _ => Err(differs(name)),
    }
}

/// Gives `visit` all that the backup has of `keys` in that span.
fn visit_copied(
    sources: &Sources,
    keys: KeyRange,
    (after, seam): (Id, Id),
    mut visit: impl FnMut(Name),
) -> Result<()> {
    let (path, backup) = sources.backup.as_ref().expect("there is a seam");
    for range in sources.copied(keys) {
        for page in backup.pages(range, after) {
            let page = page?;
            let items = decode(page.rows(), backup.identity().item_encoding, path)?;
            names_within(sources, &items, keys, seam).for_each(&mut visit);
            if page.through >= seam {
                break;
            }
        }
    }
    Ok(())
}

fn names_within(
    sources: &Sources,
    items: &[Item],
    keys: KeyRange,
    seam: Id,
) -> impl Iterator<Item = Name> {
    let is_within = move |(id, object, _): &Name| {
        *id <= seam && keys.contains(key_in(sources.key_space, object))
    };
    items.iter().map(name_of).filter(is_within)
}

fn differs((id, object, _): Name) -> Error {
    Error::BrokenChain { object: object.to_string(), id }
}

/// Both sources are complete for `keys` through `seam`.
fn compare(
    sources: &Sources,
    disk: &dyn History,
    keys: KeyRange,
    (after, seam): (Id, Id),
) -> Result<()> {
    // Before the backup is read, of which all may lie above `after`.
    let mut pages = disk.pages(after);
    let first = pages.next().transpose()?;
    let mut copied = BTreeSet::new();
    visit_copied(sources, keys, (after, seam), |name| copied.extend([name]))?;
    for page in first.map(Ok).into_iter().chain(pages) {
        let page = page?;
        let mut names = names_within(sources, &page, keys, seam);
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

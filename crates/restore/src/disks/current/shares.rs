//! Divides the keys among the controllers that survive.
//!
//! A split's child begins with all of its parent's history, so each key goes to the youngest
//! controller that has it. A parent whose log has the split stands in for a child with no disk.

use std::collections::BTreeMap;

use hopwire_backup::{Backup, Id, KeyRange};
use hopwire_model::{ControllerId, Key, Placement};

use super::controller::Controller;
use super::votes::Source;
use crate::Result;
use crate::disks::{Holding, Share};
use crate::sources::copied_parts;
use crate::terms::{hashed_keys, keys_of, pieces};

/// `map` is the newest that any disk has. `is_unborn` says that a child has surely committed nothing.
pub fn divide(
    controllers: &mut BTreeMap<ControllerId, Controller>,
    map: &Placement,
    is_unborn: impl Fn(ControllerId) -> bool,
) -> (Vec<Share>, Vec<Option<Source>>) {
    // Ids rise with each split. An owner's own claim comes last, so that it wins.
    let (mut claims, readable_through) = (Vec::new(), Id::MAX);
    for (&controller, read) in controllers.iter() {
        for given in &read.logged.splits {
            let gave_at = (!is_unborn(given.child)).then_some(given.through);
            claims.push((
                given.child,
                Source { controller, keys: keys_of(given.keys), gave_at, readable_through },
            ));
        }
    }
    for (&controller, read) in controllers.iter() {
        let keys = read.logged.state.lineage().keys.map(keys_of);
        claims.extend(keys.map(|keys| {
            (controller, Source { controller, keys, gave_at: None, readable_through })
        }));
    }
    let mapped = map.controllers().map(|id| keys_of(map.range(id)));
    let pieces = pieces(claims.iter().map(|(_, source)| source.keys).chain(mapped));
    let claims_on = |keys: KeyRange| claims.iter().filter(move |(_, it)| it.keys.overlaps(keys));
    let owner = |keys: KeyRange| {
        claims_on(keys).map(|&(owner, _)| owner).fold(map.owner_of_key(Key(keys.first)), Ord::max)
    };
    for &keys in &pieces {
        for (_, source) in
            claims_on(keys).filter(|it| it.0 == it.1.controller && it.0 < owner(keys))
        {
            // Its log lacks a split.
            controllers.entry(source.controller).and_modify(|old| old.seems_whole = false);
        }
    }
    let share = |keys: KeyRange| {
        let best = claims_on(keys).max_by_key(|(owner, _)| *owner);
        let source = best.map(|&(_, source)| Source { keys, ..source });
        let disk = source.map(|Source { controller, gave_at, .. }| {
            let (held, limit) = (controllers[&controller].holding(), gave_at.unwrap_or(Id::MAX));
            let surely_complete_through = held.surely_complete_through.min(limit);
            Holding {
                seems_whole: held.seems_whole && gave_at.is_none(),
                surely_complete_through,
                ..held
            }
        });
        (Share { controller: owner(keys).0, keys, disk }, source)
    };
    pieces.iter().copied().map(share).unzip()
}

/// Ends a share's history before its first damaged block, unless the backup has that part.
pub fn end_at_damage(
    (share, source): (&mut Share, &mut Option<Source>),
    controllers: &BTreeMap<ControllerId, Controller>,
    backup: Option<&Backup>,
) -> Result<()> {
    let (Some(disk), Some(source)) = (&mut share.disk, source) else { return Ok(()) };
    let copied = copied_parts(backup, share.keys).map(|(_, through)| through).min();
    let history = &controllers[&source.controller].committed.history;
    let end = history
        .part(hashed_keys(share.keys), Id::MAX)
        .readable_through(copied.unwrap_or_default())?;
    source.readable_through = end;
    disk.seems_whole &= end == Id::MAX;
    disk.surely_complete_through = disk.surely_complete_through.min(end);
    Ok(())
}

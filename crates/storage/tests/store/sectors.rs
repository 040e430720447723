//! A device that rots beneath the cache, or refuses sectors as Linux does.

use std::num::NonZeroU64;
use std::path::Path;

use hopwire_model::*;
use hopwire_storage::Options;

use crate::reference::*;
use crate::repair::{assert_sound, exchange_copies};
use crate::replica::*;

const SECTOR: u64 = 512;

/// Its first segment has blocks of several pages each.
fn with_large_blocks(luck: u64) -> Replica {
    let options = Options { block_bytes: 32 << 10, step_bytes: 1 << 20, ..tiny() };
    let mut replica = Replica::with(options, 0, luck);
    (1..1500).for_each(|tick| put(&mut replica.store, &"note:a".parse().unwrap(), "x", tick));
    seal(&mut replica.store).unwrap();
    replica.fill(0);
    replica.disk.read_pages_before_writing();
    replica
}

fn refuse(replica: &Replica, sector: u64) {
    let path = &replica.files_named("segment-0.")[0];
    replica.disk.make_unreadable(path, sector * SECTOR..(sector + 1) * SECTOR);
}

fn history_length(replica: &mut Replica) -> StoreResult<usize> {
    Ok(replica.wait(|store| store.entries(&"note:a".parse().unwrap(), Seq(0), usize::MAX))?.len())
}

#[test]
fn rot_under_a_cached_page_is_found_and_mended_from_the_cache() {
    let mut replica = Replica::filled(0, 0, 300);
    let contents = replica.contents();
    replica.files().iter().for_each(|path| replica.disk.rot_under_the_cache(path, 4..30));
    (0..3).for_each(|_| replica.settle().unwrap());
    assert_sound(vec![replica], Some(&contents));
}

#[test]
fn a_read_loses_only_the_sectors_that_are_refused() {
    let group = [0, 1, 2].map(with_large_blocks);
    let contents = group[0].contents();
    // All in one block, of which no replica can read the whole.
    group.iter().zip([3, 4, 12]).for_each(|(replica, sector)| refuse(replica, sector));
    let mut group = group.map(Replica::restarted);
    exchange_copies(&mut group);
    for replica in &mut group {
        assert!(replica.store.health().repairs.is_empty() && replica.contents() == contents);
        assert_eq!(history_length(replica).unwrap(), 1499);
    }
}

#[test]
fn a_refused_sector_is_repaired_wherever_it_lies_in_its_page_or_its_block() {
    let peer = with_large_blocks(1);
    let (contents, path) = (peer.contents(), peer.files_named("segment-0.").remove(0));
    let sectors = (peer.disk.corrupt(&path, |bytes| bytes.len()) as u64).div_ceil(SECTOR);
    let mut group = [with_large_blocks(0), peer];
    for sector in 0..sectors {
        refuse(&group[0], sector);
        exchange_copies(&mut group);
        assert_eq!(group[0].store.health().repairs, [], "sector {sector}");
        assert!(group[0].contents() == contents, "sector {sector}");
    }
}

#[test]
fn a_repair_spares_what_every_disk_refuses_beside_it() {
    let mut group = [0, 1].map(|luck| Replica::filled(0, luck, 300));
    let (contents, paths) =
        (group[0].contents(), group.each_ref().map(|it| it.files_named("segment-0.").remove(0)));
    for (replica, path) in group.iter().zip(&paths) {
        replica.disk.read_pages_before_writing();
        replica.disk.make_unreadable(path, 0..SECTOR);
    }
    group[0].disk.corrupt(&paths[0], |bytes| *bytes.last_mut().unwrap() ^= 0x5a);
    exchange_copies(&mut group);
    group.iter().zip(&paths).for_each(|(replica, path)| replica.disk.make_readable(path));
    exchange_copies(&mut group);
    assert_sound(group.into(), Some(&contents));
}

#[test]
fn a_file_that_the_disk_refuses_to_read_at_a_start_is_damage() {
    let replica = Replica::filled(0, 0, 1500);
    let manifests = replica.files_named("manifest");
    let mut replica = replica.restarted_after(|disk| {
        disk.make_unreadable(&manifests[0], 0..SECTOR);
        disk.make_unreadable(&manifests[1], SECTOR..2 * SECTOR);
    });
    assert_eq!(replica.store.health().found, 1);
    replica.check();
}

#[test]
fn manifests_that_are_refused_at_one_start_are_there_at_the_next() {
    let replica = Replica::filled(0, 0, 300);
    let (manifests, contents) = (replica.files_named("manifest"), replica.contents());
    let replica = replica.restarted_after(|disk| {
        manifests.iter().for_each(|it| disk.make_unreadable(it, 0..SECTOR))
    });
    assert_eq!(replica.checkpoint, None);
    let replica = replica.restarted_after(|disk| {
        disk.make_readable(&Path::new(&format!("{DIR}.lost")).join("manifest"));
    });
    assert_eq!(replica.checkpoint, Some(checkpoint(1)));
    assert_sound(vec![replica.restarted()], Some(&contents));
}

#[test]
fn lives_that_are_each_too_short_for_a_scrub_read_every_file_between_them() {
    let sound = Replica::filled(0, 0, 700);
    let files = sound.files().into_iter().filter(|it| !it.with_extension("").ends_with("manifest"));
    for path in files {
        sound.disk.rot_under_the_cache(&path, 0..sound.disk.corrupt(&path, |it| it.len()) as u64);
        let finds_it = |seed| {
            // Enough for two or three files.
            let options =
                Options { seed, scrub_bytes_per_second: NonZeroU64::new(150_000), ..tiny() };
            let mut life =
                Replica::open(sound.disk.snapshot(), options, Reference::new(0), 0).unwrap();
            (0..2).for_each(|_| life.settle().unwrap());
            assert_eq!(life.store.health().scrubs, 0);
            life.store.health().found > 0
        };
        assert!((0..200).any(finds_it), "{path:?}");
        let fs = sound.disk.file_system();
        fs.open(&path).unwrap().write_at(&fs.read(&path).unwrap(), 0).unwrap();
    }
}

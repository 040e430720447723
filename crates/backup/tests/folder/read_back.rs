//! A check of a folder must read its disk, since the page cache hides a sector that has gone bad.

use hopwire_backup::Place;
use rustix::fs::{Advice, fadvise};

use super::*;

const BYTES: usize = 1 << 20;

/// How many bytes this thread makes the kernel fetch from a device.
fn fetched_during(work: impl FnOnce()) -> usize {
    let so_far = || -> usize {
        let counts = fs::read_to_string("/proc/thread-self/io").unwrap_or_default();
        let bytes = counts.lines().find_map(|line| line.strip_prefix("read_bytes: "));
        bytes.map_or(0, |it| it.parse().unwrap())
    };
    let before = so_far();
    work();
    so_far() - before
}

#[test]
fn history_and_modules_that_were_just_written_are_read_back_from_the_disk() {
    let folder = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (mut writer, mut catalog) = (begin(folder.path()), catalog(2, false));
    let large = vec![7; BYTES];
    catalog.programs.push(Program { name: "large".into(), hash: Hash::of(&large), in_force: true });
    writer.add_module(&large).and_then(|()| writer.set_catalog(catalog)).unwrap();
    let page = Page::new(KeyRange::ALL, (Id::default(), id(1)), [(id(1), &large[..])]);
    writer.append(&page, Expiry::default()).and_then(|_| writer.commit()).unwrap();

    let backup = Backup::open_at(&Place::folder(folder.path()).uncached()).unwrap();
    let scrubbed = fetched_during(|| backup.scrub().finish(Duration::ZERO).unwrap());
    let inventoried = fetched_during(|| backup.check_inventory().unwrap());

    let history = folder.path().join(format!("history/{}/00000000", KeyRange::ALL));
    fadvise(fs::File::open(&history).unwrap(), 0, None, Advice::DontNeed).unwrap();
    if fetched_during(|| drop(fs::read(&history).unwrap())) < BYTES {
        return eprintln!("skipped, since this file system has no device whose reads are counted");
    }
    assert!(scrubbed >= BYTES && inventoried >= BYTES, "{scrubbed} and {inventoried} bytes");
}

//! What a commit takes while the fetching goes on: the sealed pages, and what has changed of the catalog.

use hopwire_backup::{CatalogUpdate, Place};

use super::bucket::{add_rows, assert_whole_through};
use super::*;

#[test]
fn pages_after_a_seal_wait_for_the_next_commit() {
    let folder = TempDir::new().unwrap();
    for place in [Place::folder(folder.path()), Place::bucket("s3://b/p", bucket::empty())] {
        let mut writer = Writer::open_at(&place, IDENTITY).unwrap();
        writer.add_module(MODULE).unwrap();
        for through in [4, 8, 12] {
            add_rows(&mut writer, through).unwrap();
            writer.seal();
            add_rows(&mut writer, through + 2).unwrap();
            writer.set_catalog(catalog(through, false)).unwrap();
            writer.commit().unwrap();
            assert_whole_through(&place, through);
            Backup::open_at(&place).unwrap().check_inventory().unwrap();
        }
    }
}

#[test]
fn a_move_or_a_split_raises_the_catalogs_version_and_does_not_write_it_again() {
    let folder = filled();
    let stored = || fs::read(folder.path().join("catalog")).unwrap();
    let (before, mut moved) = (stored(), Catalog { version: 5, ..catalog(1, false) });
    moved.settings.controllers += 1;
    for (next, is_written) in [(moved, false), (catalog(6, true), true)] {
        let mut writer = Writer::open(folder.path(), IDENTITY).unwrap();
        writer.set_catalog(next.clone()).and_then(|()| writer.commit()).unwrap();
        assert_eq!(Backup::open(folder.path()).unwrap().catalog(), &next);
        assert_eq!(stored() != before, is_written);
    }
}

#[test]
fn an_update_gives_the_whole_catalog_unless_it_is_of_another_past() {
    let update = |whole: &Catalog, tokens: &[Token]| CatalogUpdate {
        identity: IDENTITY,
        abridged: Catalog { tokens: tokens.into(), ..whole.clone() },
        first_change: 0,
        tokens: Catalog::digest_of_tokens(
            whole.all_tokens().map(|it| (it.hash, it.expires, it.revoked)),
        ),
    };
    let (live, revoked, later) = (catalog(1, false), catalog(2, true), catalog(3, false));
    assert_eq!(live.updated(update(&later, &[])), Some(later.clone()));
    assert_eq!(live.updated(update(&revoked, &revoked.tokens)), Some(revoked.clone()));
    assert_eq!(revoked.updated(update(&later, &[])), None);
}

//! What a backup reads again, and what it leaves to a landmark.

use hopwire_backup::{Landmark, Offer};

use super::*;

const SECOND: u64 = 1_000_000_000;

pub fn offer(landmark: Option<&str>) -> Offer {
    Offer {
        identity: IDENTITY,
        catalog_version: 1,
        settings: catalog(1, false).settings,
        ranges: Vec::new(),
        nodes: Vec::new(),
        landmark: landmark.map(|it| Landmark(it.into())),
        went_back: false,
        cannot_tell: false,
    }
}

/// Copies up to `through` from a cluster that has one transaction, at 1 s. Says whether the next page repeats it.
fn repeats_after(writer: &mut Writer, through: u64) -> bool {
    copy(writer, KeyRange::ALL, &[SECOND], through * SECOND).unwrap() == id(SECOND).previous()
}

#[test]
fn a_transaction_is_read_again_only_until_a_page_five_seconds_later_has_shown_it() {
    let folder = TempDir::new().unwrap();
    let mut writer = begin(folder.path());
    writer.accept(&offer(Some("first"))).unwrap();
    assert_eq!([2, 5, 6, 60].map(|it| repeats_after(&mut writer, it)), [true, true, false, false]);
    writer.accept(&offer(Some("second"))).and_then(|()| writer.commit()).unwrap();
    drop(writer);

    let writer = begin(folder.path());
    assert_eq!(writer.landmark(), Some(&Landmark("second".into())));
    assert_eq!(writer.resume_after(KeyRange::ALL), id(60 * SECOND));
}

#[test]
fn what_was_copied_without_a_landmark_is_compared_once_more_however_old_it_is() {
    let folder = TempDir::new().unwrap();
    let mut writer = begin(folder.path());
    writer.accept(&offer(None)).unwrap();
    assert!(repeats_after(&mut writer, 60));
    writer.accept(&offer(Some("first"))).and_then(|()| writer.commit()).unwrap();
    writer.roll_back().unwrap();
    let other_past = copy(&mut writer, KeyRange::ALL, &[], 61 * SECOND);
    assert!(matches!(other_past, Err(Error::WentBack { .. })));
    assert!(!repeats_after(&mut writer, 61));
}

#[test]
fn a_cluster_that_lacks_the_landmark_or_no_longer_gives_any_has_gone_back() {
    let folder = TempDir::new().unwrap();
    let mut writer = begin(folder.path());
    writer.accept(&offer(Some("kept"))).unwrap();
    for refused in [Offer { went_back: true, ..offer(Some("other")) }, offer(None)] {
        assert!(matches!(writer.accept(&refused), Err(Error::WentBack { .. })));
        assert_eq!(writer.landmark(), Some(&Landmark("kept".into())));
    }
}

#[test]
fn a_landmark_that_the_cluster_cannot_judge_covers_nothing() {
    let folder = TempDir::new().unwrap();
    let mut writer = begin(folder.path());
    writer.accept(&offer(Some("old"))).unwrap();
    assert!(!repeats_after(&mut writer, 60));
    writer.accept(&Offer { cannot_tell: true, ..offer(Some("new")) }).unwrap();
    writer.commit().and_then(|()| writer.roll_back()).unwrap();
    writer.accept(&offer(Some("newer"))).unwrap();
    let other_past = copy(&mut writer, KeyRange::ALL, &[], 61 * SECOND);
    assert!(matches!(other_past, Err(Error::WentBack { .. })));
    assert!(!repeats_after(&mut writer, 61));
}

#[test]
fn half_of_a_split_needs_its_parents_last_transaction_checked_until_a_landmark_covers_that() {
    for (landmark, expected) in [(Some("first"), [true, true, false]), (None, [true; 3])] {
        let folder = TempDir::new().unwrap();
        let mut writer = begin(folder.path());
        writer.accept(&offer(landmark)).unwrap();
        repeats_after(&mut writer, 2);
        let needs_check = |through: u64| {
            let page = Page::new(LOW, (writer.resume_after(LOW), id(through * SECOND)), []);
            let past = writer.past_to_check(&page);
            writer.append(&page, Expiry::default()).unwrap();
            past == Some((KeyRange::ALL, (id(SECOND).previous(), id(2 * SECOND))))
        };
        assert_eq!([5, 60, 61].map(needs_check), expected);
    }
}

//! A follower's commits in a folder, which overlap.

use std::fs::File;
use std::sync::mpsc;
use std::thread;

use rustix::fs::{CWD, Mode, mkfifoat};

use super::*;

fn follow_to(writer: &mut Writer, through: u64) -> Result<()> {
    copy(writer, LOW, &Vec::from_iter([9].into_iter().chain(13..=through)), through)?;
    copy(writer, HIGH, &[10], through)?;
    writer.keep_up()
}

/// A draft that is a named pipe cannot be opened until it has a reader, and then cannot be written.
#[test]
fn a_follower_goes_on_beside_a_stuck_commit_and_no_later_one_counts_if_that_fails() {
    let folder = filled();
    let (mut writer, draft) =
        (Writer::open(folder.path(), IDENTITY).unwrap(), folder.path().join("manifest.new"));
    mkfifoat(CWD, &draft, Mode::RWXU).unwrap();
    let (done, went_on) = mpsc::channel();
    thread::spawn(move || {
        (13..=15).for_each(|through| follow_to(&mut writer, through).unwrap());
        done.send(writer).unwrap();
    });
    let mut writer = went_on.recv_timeout(Duration::from_secs(120)).expect("it waits for the disk");
    assert!(!writer.collect_commits().unwrap());

    let _reader = File::open(&draft).unwrap();
    assert!(matches!(writer.commit(), Err(Error::Io { .. })));
    writer.roll_back().unwrap();
    assert_eq!((writer.cut(), times(folder.path()).unwrap()), (Some(id(12)), FILLED.into()));

    fs::remove_file(draft).unwrap();
    follow_to(&mut writer, 15).and_then(|()| writer.commit()).unwrap();
    assert_eq!(times(folder.path()).unwrap(), [&FILLED[..], &[13, 14, 15]].concat());
}

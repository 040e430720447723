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

const NEW_MODULE: &[u8] = b"\0asm, deployed";

/// As a power cut leaves it, just after a commit through 15 with a deployment was reported.
fn with_lost_renames() -> TempDir {
    let folder = filled();
    let old = ["manifest", "catalog"].map(|it| (it, fs::read(folder.path().join(it)).unwrap()));
    let mut writer = Writer::open(folder.path(), IDENTITY).unwrap().with_files_of(100);
    let mut deployed = catalog(2, true);
    deployed.programs.push(Program {
        name: "new".into(),
        hash: Hash::of(NEW_MODULE),
        in_force: true,
    });
    writer.add_module(NEW_MODULE).and_then(|()| writer.set_catalog(deployed)).unwrap();
    (13..=15).try_for_each(|through| follow_to(&mut writer, through)).unwrap();
    writer.commit().unwrap();
    for (name, contents) in old {
        fs::rename(folder.path().join(name), folder.path().join(format!("{name}.2.new"))).unwrap();
        fs::write(folder.path().join(name), contents).unwrap();
    }
    folder
}

#[track_caller]
fn assert_reader_and_writer_go_on_from(folder: &Path, through: u64) {
    let expected = Vec::from_iter(FILLED.into_iter().chain(13..=through));
    for _ in 0..2 {
        let backup = Backup::open(folder).unwrap();
        backup.check_inventory().unwrap();
        assert_eq!((backup.cut(), times(folder).unwrap()), (Some(id(through)), expected.clone()));
        assert!(through == 12 || backup.catalog().tokens[0].revoked);
        assert_eq!(Writer::open(folder, IDENTITY).unwrap().cut(), Some(id(through)));
    }
    assert!(paths_under(folder).iter().all(|it| it.extension().is_none_or(|it| it != "new")));
}

#[test]
fn a_commit_counts_though_a_power_cut_has_undone_its_renames() {
    assert_reader_and_writer_go_on_from(with_lost_renames().path(), 15);
}

#[test]
fn a_draft_does_not_count_if_any_file_of_its_commit_is_torn_or_missing() {
    let (before, after) = (filled(), with_lost_renames());
    let names = paths_under(after.path()).into_iter().filter(|path| path.is_file());
    let names = names.map(|path| path.strip_prefix(after.path()).unwrap().to_owned());
    let is_new = |name: &PathBuf| !before.path().join(name).exists();
    let new = Vec::from_iter(names.filter(is_new));
    assert!(new.len() > 3, "{new:?}");
    for (name, is_torn) in new.iter().flat_map(|name| [(name, true), (name, false)]) {
        let folder = with_lost_renames();
        let path = folder.path().join(name);
        let mut contents = fs::read(&path).unwrap();
        *contents.last_mut().unwrap() ^= 1;
        if is_torn { fs::write(&path, contents) } else { fs::remove_file(&path) }.unwrap();
        assert_reader_and_writer_go_on_from(folder.path(), 12);
    }
}

#[test]
fn a_reader_leaves_the_draft_of_a_running_commit_alone() {
    let folder = with_lost_renames();
    let running = File::open(folder.path().join("manifest.2.new")).unwrap();
    running.lock().unwrap();
    assert_eq!(times(folder.path()).unwrap(), FILLED);
}

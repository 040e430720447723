//! What a restore, an export or a digest reports to have written is there, even after a power cut.

use std::path::Path;
use std::process::Command;

use crate::frozen::Frozen;
use crate::harness::{Ran, compile_shim_into, hopwire, run};

/// Runs in the folder that `frozen` was unpacked into, under `watched_syncs.c`.
fn watched(frozen: &Frozen, words: &str) -> Command {
    let (mut command, dir) = (hopwire(words.split(' ')), frozen.path.parent().unwrap());
    command.current_dir(dir).env("LD_PRELOAD", compile_shim_into(dir, "watched_syncs"));
    command
}

/// After the file itself, each folder on the way to it was synced.
#[track_caller]
fn assert_is_durable(ran: &Ran, frozen: &Frozen, file: &str) {
    let dir = frozen.path.parent().unwrap().canonicalize().unwrap();
    let file = dir.join(file);
    let synced = ran.stderr.lines().filter_map(|it| it.strip_prefix("synced ")).map(Path::new);
    let synced = Vec::from_iter(synced.skip_while(|it| *it != file));
    for path in file.ancestors().take_while(|it| it.starts_with(&dir)) {
        assert!(synced.contains(&path), "{} is not among {synced:?}", path.display());
    }
}

#[test]
fn the_names_of_a_saved_digest_and_of_an_export_are_synced() {
    let frozen = Frozen::unpack("export");
    for (words, file) in [
        ("digest --export export --save digest.json", "digest.json"),
        ("export --export export new/copy", "new/copy/manifest.json"),
    ] {
        assert_is_durable(&run(&mut watched(&frozen, words)).expect_code(0), &frozen, file);
    }
}

const RESTORE: &str = "restore --disks accepted-loss --stopped --nodes 3 --dir new/cluster";

#[test]
fn the_names_of_a_restores_lists_are_synced() {
    let frozen = Frozen::unpack("accepted-loss");
    let ran = run(&mut watched(&frozen, RESTORE)).expect_code(0);
    assert_is_durable(&ran, &frozen, "new/cluster/report/halves.jsonl");
}

#[test]
fn a_restore_whose_folder_is_moved_or_loses_a_list_makes_no_cluster() {
    for spoil in [
        "rm new/cluster/report/halves.jsonl",
        "rm new/cluster/restore.unfinished",
        "mv new old && cp -R old new",
    ] {
        let frozen = Frozen::unpack("accepted-loss");
        let mut restore = watched(&frozen, RESTORE);
        restore.env("SPOIL", spoil).env("SPOIL_AT", "/catalog");
        run(&mut restore).expect_code(1).expect_text("moved or deleted");
        assert!(!frozen.path.with_file_name("new/cluster/cluster.toml").exists());
    }
}

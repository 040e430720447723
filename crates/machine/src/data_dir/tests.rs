use std::os::unix::fs::{MetadataExt, symlink};

use hopwire_directory::{Catalog, CatalogVersion, Program};
use hopwire_disk::{Disk, Fault};
use hopwire_model::encoding::FORMAT;
use hopwire_model::{Checkpoint, Checkpoints, Digest, LogPosition, StoreError};
use hopwire_storage::fs::OsFileSystem;

use super::*;
use crate::config::example;

const NODE: NodeId = NodeId(1);
const OTHER: NodeId = NodeId(2);
const STAMP: &str = "stamp";
const GROUP: GroupId = GroupId::Directory;

type Logs = BTreeMap<GroupId, SavedLog>;

fn storage(directory: &DataDir) -> Storage {
    let options = Options { owner: Some(directory.owner()), ..Options::tiny() };
    Storage::new(Arc::new(OsFileSystem), options)
}

/// With a checkpoint at index 7 in one store.
fn founded_as(config: &ClusterConfig, node: NodeId) -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    found(folder.path(), config, node).unwrap();
    let directory = DataDir::lock(folder.path(), config, node).unwrap();
    let storage = storage(&directory);
    let (mut store, _) = storage.open(&directory.replica(GROUP), || {}).unwrap();
    let position = LogPosition { term: 1, index: 7 };
    store.begin_checkpoint(Checkpoint { position, ..Checkpoint::default() }).unwrap();
    storage.run_jobs();
    folder
}

fn founded() -> (tempfile::TempDir, ClusterConfig) {
    let config = example();
    (founded_as(&config, NODE), config)
}

fn start(path: &Path, config: &ClusterConfig, node: NodeId) -> Result<(DataDir, Logs), NodeError> {
    let directory = DataDir::lock(path, config, node)?;
    let logs = directory.open_log(Room::default())?.1;
    Ok((directory, logs))
}

fn groups_with_logs(path: &Path, config: &ClusterConfig) -> Vec<GroupId> {
    start(path, config, NODE).unwrap().1.into_keys().collect()
}

/// The path and contents of every file under `folder`.
fn contents(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let read = |path: PathBuf| match fs::read(&path) {
        Ok(bytes) => [(path, bytes)].into(),
        Err(_) => contents(&path),
    };
    paths.flat_map(read).collect()
}

fn delete_stamps(folder: &Path) {
    let is_stamp = |path: &PathBuf| path.file_name().unwrap().to_str().unwrap().starts_with(STAMP);
    contents(folder).into_keys().filter(is_stamp).for_each(|path| fs::remove_file(path).unwrap());
}

/// Returns the refusal.
fn assert_refused_and_unchanged(path: &Path, config: &ClusterConfig, node: NodeId) -> String {
    let before = contents(path);
    let refusal = start(path, config, node).map(drop).unwrap_err().to_string();
    assert!(contents(path) == before, "{refusal}");
    refusal
}

#[test]
fn only_founding_makes_a_founding_disk_and_only_once() {
    let (folder, config) = founded();
    let placed = Vec::from_iter(config.placement().groups_on(NODE));
    assert_eq!(groups_with_logs(folder.path(), &config), placed);
    assert_eq!(groups_with_logs(&folder.path().join("missing"), &config), []);
    assert!(matches!(found(folder.path(), &config, NODE), Err(NodeError::AlreadyFounded(_))));
}

#[test]
fn a_directory_serves_one_node_of_one_cluster_in_one_process() {
    let (folder, config) = founded();
    let lock = |config: &ClusterConfig, node| DataDir::lock(folder.path(), config, node);
    let larger = ClusterConfig { controllers: config.controllers + 1, ..config.clone() };
    let owner = config.name(NODE);
    assert!(
        matches!(lock(&config, OTHER), Err(NodeError::OtherNode { owner: o, .. }) if o == owner)
    );
    assert!(matches!(lock(&example(), NODE), Err(NodeError::OtherCluster { .. })));
    assert!(matches!(lock(&larger, NODE), Err(NodeError::OtherPlacement(_))));
    let _held = lock(&config, NODE).unwrap();
    assert!(matches!(lock(&config, NODE), Err(NodeError::DirectoryInUse(_))));
}

#[test]
fn a_build_that_does_not_speak_a_directorys_protocol_leaves_it_as_it_is() {
    let hopwire_directory::Protocols { oldest, newest } = crate::SPOKEN;
    let (folder, config) = founded();
    let refusal = || assert_refused_and_unchanged(folder.path(), &config, NODE);
    protocol::save(&OsFileSystem, folder.path(), oldest - 1).unwrap();
    assert!(refusal().contains("one protocol at a time"));
    protocol::save(&OsFileSystem, folder.path(), oldest).unwrap();
    start(folder.path(), &config, NODE).unwrap().0.require_protocol(newest + 1).unwrap();
    assert!(refusal().contains("start this node with the newer build"));
    assert!(StoppedDir::lock(folder.path()).is_err(), "a restore would misread it");
}

#[test]
fn data_in_another_format_stops_the_node_before_its_log_is_opened() {
    for (format, advice) in [(16, "`hopwire restore"), (FORMAT + 1, "the version that wrote it")] {
        let (folder, config) = founded();
        let mut stamps = Stamps::new(Arc::new(OsFileSystem), folder.path(), &config, NODE);
        stamps.own.format = format;
        delete_stamps(folder.path());
        stamps.write().unwrap();
        let refusal = assert_refused_and_unchanged(folder.path(), &config, NODE);
        assert!(refusal.contains(&format!("format {format}")) && refusal.contains(advice));
        assert!(StoppedDir::lock(folder.path()).is_err(), "a restore would misread it");
    }
}

#[test]
fn a_folder_of_format_12_or_with_an_unknown_stamp_is_refused_and_names_the_restore() {
    let config = example();
    // Its cluster, its controllers and placement, and its node.
    let stamp = frame::encode(&(config.cluster_id, (2_u16, 0_u8), 4_u16)).unwrap();
    let spare = format!("{STAMP}-{}", hex::encode(&stamp));
    let unknown = frame::encode(&"of no version that is known").unwrap();
    let marks: [(&str, &[u8]); 4] =
        [(STAMP, &stamp), (&spare, b""), ("replica/data/log.end", b"end"), (STAMP, &unknown)];
    for (name, bytes) in marks {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, bytes)
            .and_then(|()| fs::write(folder.path().join(CATALOG), "kept"))
            .unwrap();
        assert!(
            assert_refused_and_unchanged(folder.path(), &config, NODE).contains("hopwire restore")
        );
        assert!(found(folder.path(), &config, NODE).is_err());
    }
}

#[test]
fn data_in_another_format_stops_the_node_and_is_left_alone() {
    for file in ["data/directory/manifest", "data/log.end"] {
        let (folder, config) = founded();
        let mut sealed = frame::encode(&(1_u32, "whatever it held")).unwrap();
        sealed.extend([0; 8]);
        fs::write(folder.path().join(file), sealed).unwrap();
        assert!(assert_refused_and_unchanged(folder.path(), &config, NODE).contains("format 1,"));
    }
}

#[test]
fn any_part_of_another_seats_data_is_refused_and_nothing_is_changed() {
    let config = example();
    let parts =
        ["", "/log", "/log.end", "/directory", "/directory/manifest", "/directory/manifest.copy"];
    for (part, (their_config, their_node)) in
        parts.iter().flat_map(|part| [(part, (config.clone(), OTHER)), (part, (example(), NODE))])
    {
        let (theirs, mine) = (founded_as(&their_config, their_node), founded_as(&config, NODE));
        let [from, to] = [&theirs, &mine].map(|folder| folder.path().join(format!("{DATA}{part}")));
        let _ = fs::remove_dir_all(&to);
        fs::rename(from, to).unwrap();
        let refusal = assert_refused_and_unchanged(mine.path(), &config, NODE);
        assert!(refusal.contains("belongs to"), "{part}: {refusal}");
    }
}

#[test]
fn lost_stamps_cost_nothing_and_let_no_other_seat_take_the_data() {
    let (folder, config) = founded();
    let groups = groups_with_logs(folder.path(), &config);
    for damage in [&b"garbage"[..], &[0; 8], b""] {
        fs::write(folder.path().join(STAMP), damage).unwrap();
        assert!(assert_refused_and_unchanged(folder.path(), &config, OTHER).contains("to node"));
        assert_eq!(groups_with_logs(folder.path(), &config), groups);
    }
    delete_stamps(folder.path());
    assert_refused_and_unchanged(folder.path(), &config, OTHER);
    assert_eq!(groups_with_logs(folder.path(), &config), groups);
}

#[test]
fn a_stamp_that_is_deleted_is_written_again() {
    let (folder, config) = founded();
    let (directory, _) = start(folder.path(), &config, NODE).unwrap();
    let written = contents(folder.path());
    delete_stamps(folder.path());
    directory.mend_stamps().unwrap();
    assert!(contents(folder.path()) == written);
}

#[test]
fn all_stamps_and_the_lock_come_back_if_the_whole_directory_goes_under_a_running_node() {
    let (folder, config) = (tempfile::tempdir().unwrap(), example());
    let path = folder.path().join("disk");
    let (directory, _) = start(&path, &config, NODE).unwrap();
    fs::remove_dir_all(&path).unwrap();
    directory.mend_stamps().unwrap();
    assert_eq!(directory.stamps.count().unwrap(), 2);
    assert!(matches!(DataDir::lock(&path, &config, NODE), Err(NodeError::DirectoryInUse(_))));
}

fn simulated_stamps() -> (Disk, Stamps) {
    let disk = Disk::new();
    disk.create_dir(Path::new("/node")).unwrap();
    let stamps = Stamps::new(disk.file_system(), Path::new("/node"), &example(), NODE);
    (disk, stamps)
}

#[test]
fn a_stamp_that_the_disk_refuses_to_read_is_written_again() {
    for harm in [Disk::make_unreadable, Disk::rot_under_the_cache] {
        let (disk, stamps) = simulated_stamps();
        stamps.write().unwrap();
        harm(&disk, Path::new("/node/stamp"), 0..512);
        assert_eq!(stamps.count().unwrap(), 1);
        stamps.write().unwrap();
        disk.power_cut(0);
        assert_eq!(stamps.count().unwrap(), 2);
    }
}

#[test]
fn a_stamp_whose_sync_failed_is_not_left_to_pass_for_written() {
    let (disk, stamps) = simulated_stamps();
    disk.fail_after(0, Fault::FailedSync);
    assert!(matches!(stamps.write(), Err(NodeError::Directory { .. })));
    assert_eq!(stamps.count().unwrap(), 1);
}

#[test]
fn a_failed_sync_of_the_directory_is_a_disk_that_fails_and_not_one_that_is_full() {
    let (disk, stamps) = simulated_stamps();
    // Two files are made, and one is written, synced and renamed.
    disk.fail_after(5, Fault::Error);
    assert!(matches!(stamps.write(), Err(NodeError::Store(StoreError::Failed(_)))));
    disk.set_capacity(Some(0));
    assert!(stamps.write().unwrap_err().is_lack_of_room());
}

#[test]
fn a_directory_that_was_open_to_others_is_closed_to_them() {
    let (folder, config) = founded();
    let folders = [folder.path().into(), folder.path().join(DATA)];
    folders.iter().for_each(|it| fs::set_permissions(it, Permissions::from_mode(0o755)).unwrap());
    start(folder.path(), &config, NODE).unwrap();
    assert_eq!(folders.map(|it| it.metadata().unwrap().permissions().mode() & 0o777), [0o700; 2]);
}

#[test]
fn a_catalog_beside_no_stamp_is_kept_and_is_used_only_once_it_is_put_back() {
    let ((theirs, config), empty) = (founded(), tempfile::tempdir().unwrap());
    fs::copy(theirs.path().join(CATALOG), empty.path().join(CATALOG)).unwrap();
    let has_catalog = || start(empty.path(), &config, NODE).unwrap().0.cached_catalog().is_some();
    assert!(!has_catalog());
    fs::rename(empty.path().join("catalog.found-1"), empty.path().join(CATALOG)).unwrap();
    assert!(has_catalog());
}

fn catalog_with_programs(config: &ClusterConfig, version: u64) -> Catalog {
    let program = |byte: u8| {
        let module = bytes::Bytes::from(vec![byte; 100_000]);
        (Program { hash: Digest::of(&module), schema: Default::default(), module }, false)
    };
    Catalog::restored(
        config.placement().into(),
        CatalogVersion(version),
        [1, 2].map(program),
        [],
        [],
    )
}

fn program_files(dir: &Path) -> Vec<PathBuf> {
    fs::read_dir(dir.join("programs")).unwrap().map(|it| it.unwrap().path()).collect()
}

#[test]
fn a_later_catalog_writes_no_module_again_even_after_a_restart() {
    let (folder, config) = founded();
    let written = [10, 20].map(|version| {
        let (directory, _) = start(folder.path(), &config, NODE).unwrap();
        let catalog = catalog_with_programs(&config, version);
        assert!(directory.cached_catalog().is_some() && directory.cache_catalog(&catalog));
        assert!(directory.cached_catalog() == Some(catalog));
        assert!(folder.path().join(CATALOG).metadata().unwrap().len() < 10_000);
        let files = program_files(folder.path()).into_iter();
        BTreeMap::from_iter(files.map(|it| (it.metadata().unwrap().ino(), it)))
    });
    assert_eq!((written[0].len(), &written[0]), (2, &written[1]));
}

#[test]
fn a_module_that_is_deleted_or_damaged_is_never_read_and_is_written_again() {
    let (folder, config) = founded();
    let catalog = catalog_with_programs(&config, 10);
    let (directory, _) = start(folder.path(), &config, NODE).unwrap();
    assert!(directory.cache_catalog(&catalog));
    let files = program_files(folder.path());
    fs::remove_file(&files[0]).unwrap();
    directory.mend_stamps().unwrap();
    assert!(directory.cache_catalog(&catalog) && files[0].exists());
    drop(directory);

    fs::copy(&files[0], &files[1]).unwrap();
    let (directory, _) = start(folder.path(), &config, NODE).unwrap();
    assert!(directory.cached_catalog().is_none());
    assert!(directory.cache_catalog(&catalog) && directory.cached_catalog() == Some(catalog));
}

#[test]
fn until_an_upgrade_is_finished_the_catalog_is_whole_for_the_earlier_build() {
    let (folder, config) = founded();
    let catalog = catalog_with_programs(&config, 10).founded_at(26);
    assert!(start(folder.path(), &config, NODE).unwrap().0.cache_catalog(&catalog));
    let file = fs::read(folder.path().join(CATALOG)).unwrap();
    assert!(frame::decode::<Catalog>(&file).unwrap() == catalog);
}

#[test]
fn a_catalog_that_is_larger_than_any_message_is_cached() {
    let (folder, config) = founded();
    let large = "p".repeat(frame::PAYLOAD_BYTES_MAX + 1);
    assert!(DataDir::lock(folder.path(), &config, NODE).unwrap().cache(CATALOG, &large));
    let cached: String = frame::decode(&fs::read(folder.path().join(CATALOG)).unwrap()).unwrap();
    assert!(cached == large);
}

#[test]
fn the_cached_catalog_is_never_written_over_in_place_where_a_kill_would_tear_it() {
    let (folder, config) = founded();
    let directory = DataDir::lock(folder.path(), &config, NODE).unwrap();
    symlink("/dev/full", folder.path().join("catalog.new")).unwrap();
    assert!(!directory.cache(CATALOG, &"a later one"));
    assert!(directory.cached_catalog().is_some());
}

#[test]
fn a_replica_that_has_moved_is_set_aside_whole() {
    let (folder, config) = founded();
    let (directory, logs) = start(folder.path(), &config, NODE).unwrap();
    let (storage, log) = (storage(&directory), logs.into_values().next().unwrap());
    let path = directory.set_aside(GROUP, log.clone(), &storage).unwrap();
    assert!(!directory.replica(GROUP).exists());
    assert_eq!(
        directory.copies_set_aside(),
        [SetAside { path: path.clone(), group: GROUP, index: 7 }]
    );

    let (_, checkpoint) = storage.open(&path.join("directory"), || {}).unwrap();
    let (_, logs) = Wal::open(Arc::new(OsFileSystem), &path.join(LOG), WalOptions::new(0)).unwrap();
    assert_eq!((checkpoint.unwrap().position.index, logs), (7, [(GROUP, log)].into()));
}

#[test]
fn a_retired_node_keeps_all_its_data_and_nothing_deletes_that() {
    let (folder, config) = founded();
    let data = Vec::from_iter(contents(&folder.path().join(DATA)).into_values());
    let directory = DataDir::lock(folder.path(), &config, NODE).unwrap();
    let [aside, _] = [(); 2].map(|()| directory.retire().unwrap());
    assert!(DataDir::is_retired(folder.path()) && !folder.path().join(DATA).exists());
    assert!(Vec::from_iter(contents(&aside).into_values()) == data);
    assert_eq!(directory.copies_set_aside(), []);
}

#[test]
fn a_gone_is_not_taken_for_new_because_the_note_of_it_cannot_be_read() {
    let ((folder, config), names) = (founded(), ["east-1".to_owned()]);
    let (directory, _) = start(folder.path(), &config, NODE).unwrap();
    assert_eq!(directory.newly_gone(&names, true).len(), 1);
    fs::create_dir(folder.path().join(GONE)).unwrap();
    assert!(directory.newly_gone(&names, true).is_empty());
}

#[test]
fn a_folder_that_is_moved_under_a_running_node_gets_every_write_that_succeeds() {
    let folders = ["disk", "disk/data", "disk/data/log"];
    for (name, leaves_mount_point) in folders.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (folder, config) = (tempfile::tempdir().unwrap(), example());
        let [path, moved, away] = ["disk", name, "away"].map(|it| folder.path().join(it));
        let directory = DataDir::lock(&path, &config, NODE).unwrap();
        let (mut wal, _) = directory.open_log(Room::default()).unwrap();
        let write =
            [(GROUP, hopwire_consensus::founding_log(config.placement().replicas(GROUP).into()))];
        wal.write(&write).unwrap();
        fs::rename(&moved, &away).unwrap();
        if leaves_mount_point {
            fs::create_dir(&moved).unwrap();
        }

        let went_on =
            wal.check_names().and_then(|()| wal.scrub(1 << 20)).and_then(|()| wal.write(&write));
        assert!(went_on.unwrap_err().to_string().contains("was moved"));
        assert!(matches!(directory.mend_stamps(), Err(NodeError::Store(StoreError::Failed(_)))));
        assert!(!directory.cache_catalog(&config.founding_catalog()));
        assert_eq!(fs::read_dir(&moved).ok().map(Iterator::count), leaves_mount_point.then_some(0));

        drop((wal, directory));
        fs::rename(&away, &moved).unwrap();
        assert!(start(&path, &config, NODE).unwrap().1[&GROUP].has_its_end());
    }
}

#[test]
fn the_notes_of_a_start_are_written_again_if_they_are_deleted() {
    let ((folder, config), names) = (founded(), ["east-1".to_owned()]);
    let (directory, _) = start(folder.path(), &config, NODE).unwrap();
    directory.begin_run(folder.path());
    directory.mark_as_original();
    directory.note_gone(&names, true).unwrap();
    for name in [GONE, "origin"] {
        fs::remove_file(folder.path().join(name)).unwrap();
    }
    directory.mend_notes();
    assert!(origin::is_original(folder.path()));
    assert!(directory.newly_gone(&names, true).is_empty());
}

#[test]
fn a_start_alone_does_not_make_a_directory_original() {
    let (folder, config) = founded();
    let (directory, _) = start(folder.path(), &config, NODE).unwrap();
    directory.begin_run(folder.path());
    directory.mend_notes();
    assert!(!origin::is_original(folder.path()));
    directory.mark_as_original();
    assert!(origin::is_original(folder.path()));

    // As `80eaa815` wrote it at every start.
    let path = folder.path().join(origin::ORIGIN);
    fs::write(&path, fs::read_to_string(&path).unwrap().trim_start_matches("vouched ")).unwrap();
    assert!(!origin::is_original(folder.path()));
}

#[test]
fn a_file_that_the_node_has_left_is_not_original_once_it_is_put_back() {
    let (folder, config) = founded();
    let (directory, _) = start(folder.path(), &config, NODE).unwrap();
    directory.begin_run(folder.path());
    directory.mark_as_original();
    let [end, away] = ["data/log.end", "away"].map(|name| folder.path().join(name));
    fs::rename(&end, &away).unwrap();
    fs::copy(&away, &end).unwrap();
    directory.mend_notes();
    fs::rename(&away, &end).unwrap();
    assert!(!origin::is_original(folder.path()));
}

fn copy_files(from: &Path, to: &Path) {
    for (path, bytes) in contents(from) {
        let path = to.join(path.strip_prefix(from).unwrap());
        fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, bytes)).unwrap();
    }
}

/// As `mv` does between file systems.
fn copy_and_delete(from: &Path, to: &Path, between: impl FnOnce()) {
    copy_files(from, to);
    between();
    fs::remove_dir_all(from).unwrap();
}

#[test]
fn no_node_starts_in_a_directory_that_was_moved_to_another_disk_while_it_ran() {
    for is_gone_later in ["disk", "config"] {
        let (folder, config) = (tempfile::tempdir().unwrap(), example());
        let [path, copy, beside] = ["disk", "copy", "config"].map(|it| folder.path().join(it));
        fs::create_dir(&beside).unwrap();
        let (directory, _) = start(&path, &config, NODE).unwrap();
        directory.begin_run(&beside);
        let check = |path| DataDir::lock(path, &config, NODE)?.check_not_outlived(&beside);
        copy_and_delete(&path, &copy, || check(&copy).unwrap());
        directory.file_system().create_dir(&path.join(DATA).join(LOG)).unwrap();
        directory.mend_notes();
        drop(directory);

        check(&path).unwrap();
        fs::remove_dir_all(folder.path().join(is_gone_later)).unwrap();
        assert!(matches!(check(&copy), Err(NodeError::OutlivedCopy { .. })));
    }
}

#[test]
fn a_moved_directory_that_is_linked_back_at_once_gets_every_write() {
    let (folder, config) = (tempfile::tempdir().unwrap(), example());
    let [path, copy] = ["disk", "copy"].map(|it| folder.path().join(it));
    let directory = DataDir::lock(&path, &config, NODE).unwrap();
    let (mut wal, _) = directory.open_log(Room::default()).unwrap();
    let log = || hopwire_consensus::founding_log(config.placement().replicas(GROUP).into());
    wal.write(&[(GROUP, log())]).unwrap();
    copy_and_delete(&path, &copy, || {});
    symlink(&copy, &path).unwrap();

    let later = GroupId::from(ControllerId(0));
    let end = || fs::read(copy.join("data/log.end")).unwrap();
    wal.check_names().unwrap();
    let before = end();
    wal.write(&[(later, log())]).unwrap();
    assert!(end() != before, "the note of the log's end went to a deleted file");
    drop((wal, directory));
    assert!(groups_with_logs(&copy, &config).contains(&later));
}

/// Moves a running node's files and leaves its folders, and then removes `gone`. Its folder
/// for notes cannot be written. Returns whether the copy is refused.
fn is_refused_after_a_move_of_files(gone: &str) -> bool {
    let (folder, config) = (tempfile::tempdir().unwrap(), example());
    let [path, copy, beside] = ["machine/disk", "copy", "file"].map(|it| folder.path().join(it));
    fs::write(&beside, "").unwrap();
    let (directory, _) = start(&path, &config, NODE).unwrap();
    directory.begin_run(&beside);
    copy_files(&path, &copy);
    contents(&path).into_keys().for_each(|file| fs::remove_file(file).unwrap());
    directory.mend_notes();
    fs::remove_dir_all(folder.path().join(gone)).unwrap();
    DataDir::lock(&copy, &config, NODE).unwrap().check_not_outlived(&beside).is_err()
}

#[test]
fn a_move_is_noted_though_it_leaves_the_folders_and_the_configuration_is_read_only() {
    assert!(is_refused_after_a_move_of_files("machine/disk"));
}

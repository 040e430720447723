# A restore, an export and an audit trust folders that may have changed, or may not last

**Status.** Fixed.

**Found by.** A tester of the operator's tools saw the missing syncs under `strace`. The rest came from searching for the mistake of the backup that went on in a moved folder.

| Tool | How it showed | The fix |
|---|---|---|
| `digest --save`, `export`, `restore` | A digest's file, an export's folder and a restore's lists were reported before their names were synced. No power was cut | Every folder on the way is synced |
| `export` | It wrote its manifest and succeeded, though a part had been deleted | It reads every file back before it writes the manifest |
| `restore` | It succeeded though a list had been deleted, or its folder replaced by a copy | Before it writes `cluster.toml`, each list must have its length, and the marker must be the file that it holds. It cleans up only a folder that is still its own |
| `audit --work` | After its folder was moved, it went on in the next audit's folder at that path | It locks its folder, and stops as soon as the path names another |

**Cause.** Each went by paths, and took a write that had succeeded for a file that is there.

**Cost.** An export reads and hashes its files once more. That was not timed.

**What is left.** A restore does not read its new stores back. A file that is deleted there meanwhile is damage, which the new nodes have to find.

**Tests.** Those in `crates/cli/tests/processes/written.rs`, which watch the syncs of the real command, `an_export_that_has_lost_a_part_is_not_finished`,
`two_audits_do_not_share_a_work_folder` and `an_audit_whose_folder_is_moved_leaves_the_next_one_at_that_path_alone`.
`a_work_folder_that_loses_files_under_an_audit_gives_the_true_verdict_or_none` found no fault, since the store reports a missing file as damage.

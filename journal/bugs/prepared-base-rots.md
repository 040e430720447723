# A prepared restore succeeded over a rotten segment

**Status.** Fixed, but for damage that has arisen since a file was last read.

**Found by.** It was left open by [the missing segment](prepared-base-lacks-a-segment.md). A tester, which was a language model, showed it in the case `prepared_restore_succeeds_over_damage`.

**How it showed.** A sector of a prepared segment was zeroed. A later `prepare` and `restore --prepared` both exited with 0, and the new cluster could not read that history.

**Cause.** A file was read whole only when it was uploaded.

| Option | Verdict |
|---|---|
| The restore reads everything | No. It would be a full restore |
| **Each run that adds something reads a share of the older files** | Built. It reads 1 GiB, or as much as the history that it adds, so a smaller base is read whole at each run |
| Going on from where the last run stopped | Not built. It would bound a pass, but needs a place in the archive that concurrent runs share. A random start finds damage in about one pass on average |

A run that finds damage fails, and leaves a mark in the archive. Runs and restores refuse that series of bases from then on, until `prepare --afresh` begins another. A build from before this one does not look for the mark.

**What is left.** As with [a backup](backup-goes-on-into-zeros.md), a file can rot after its last reading. The restore also still does not read back the second and third replica of each new store, which the new nodes check and repair.

**Cost.** Up to 1 GiB of downloads in each run, or about as much as the run reads from the backup. The time was not measured.

**Test.** `prepared::a_run_finds_a_segment_that_has_rotted_and_no_restore_then_builds_on_it`.

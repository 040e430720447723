# History that only the archive has could rot unnoticed

**Status.** The nodes now find and report it. They cannot repair it.

**Found by.** A reader of the documents listed it, and a tester showed it. Both were language models.

**How it showed.** With `drop_local_copies`, the tester zeroed 64 bytes of an archived file. For a minute neither the status nor a log told of it, and then the audit could not read that history. An operator who trusts the archive may by then have let the last backup go.

**Cause.** A file was [checked before the last replica dropped it](../checking-before-a-drop.md), and never again.

| Option | Verdict |
|---|---|
| Only each controller's leader scrubs | Not built. It reads a third as much, but storage does not know who leads, and a lead may move more often than a pass takes |
| A place for the archive in the disk's scrub | No. An archive that hangs would stop the checks of the disk, whose damage can still be mended |
| **Each node has a second scrub, in the archive's pool of threads** | Built, in `storage/src/archive_scrubber.rs` |
| Keep parity of each period's files | Not built. It would let a node mend one file of a period, and needs a new kind of archived file |

**Fix.** A node reads one file at a time, at the rate of its disk's scrub. A file that fails twice is named in the status, the log and `hopwire_archive_failing`, and is tried again every 2 s until it reads back. The pass goes on meanwhile.
A life begins at a random closed index, so restarts hide no file. The same scrub reaches the files of [a prepared restore](prepared-base-rots.md).

**Cost.** Up to 8 MiB a second of downloads for each node. A small archive is read three times in twelve periods, which is six times a day by default.

## What is left

Only an earlier version of the object, or a backup, has the lost history. A pass takes a day and a half for each terabyte that a node's controllers have archived, so damage can lie unnoticed for that long.

**Tests.** `any_file_that_only_the_archive_has_is_reported_for_as_long_as_it_is_damaged`, and the case `archive/dropped_history_rots_unnoticed`.

# A restore joins a backup to the disks of another past

**Status.** Fixed.

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** Every node was put back to a snapshot from before the backup's end, and the cluster went on. A restore from the backup and those disks said *proven whole*.
It had the end of the first past followed by the second, which is no serial history, and its audit exited with 6.

**Cause.** The restore took the backup as far as that reached, and the disks after it, and never compared the two. Only an object that both pasts had written broke a chain of hashes.

| Option | Verdict |
|---|---|
| Compare all that both have | Not needed. It would read all of history twice, and two pasts share nothing after they part |
| Compare the fingerprint in the backup's manifest | No. It is of a whole range, which the disks may have split, and of its very end, which old disks do not reach |
| **For each piece of the keys, compare the rows from the backup's last transaction up to where both sources are complete** | Built |

**Cost.** With both kinds of source, a restore reads a page or two more of each for each piece, and settles the pending votes once more. That was not timed.

A snapshot from after the backup's last transaction leaves no trace in either source.

At first any failure to compare ended the restore. The fix's tester showed that this refused a whole backup and all disks, once the archive was lost and a quiet range's last transaction had left the disks.
To pass that range over with a warning could join two pasts again. It is now compared from the latest transaction that any other range has shown both sources to have, since the pasts cannot have parted before that.
If that needs the archive too, the restore is refused, unless it is a `--salvage`.

**Tests.** `a_backup_is_not_joined_to_disks_that_went_on_from_before_its_end`, `nor_is_it_if_only_a_lost_archive_would_show_that_their_pasts_differ`, and the case `replicas/restore_needs_a_lost_archive`.

# Closures, tried from outside

**Verdict.** The mends to [closures](naming-closures.md), [dates](dates-within-the-log.md), [landmarks](bugs/false-history-overwrites-a-landmark.md) and [lending](bugs/copy-from-during-a-move-lends.md) held against a tester who had written none of them.
The trial found [one loss](bugs/true-time-confirms-old-disks.md), and [one leftover flag that stopped a node](bugs/leftover-backup-flag-stops-a-node.md). Both are mended.

Three clients paid between four accounts, and recorded every answer. Wherever the real disks served again, each acknowledged payment was sent again with its key, and had to get the same identifier. The balances had to match the record.
A power cut was a kill and the loss of the boot notes, so no unsynced write was lost. Each row ran once, on a development build and an overloaded machine.

| Trial | Nodes | Result |
|---|---|---|
| Every process restarts, each machine reboots in turn, and a region is lost and returns | 3, 6 | No operator was needed, and no answer was `closed` |
| Most of the directory is paused for 1, 2.5, 4 and 7 s, under load | 3, 6 | It served within 0.7 s of each waking |
| The power fails at the first answer after such a pause | 3, 6 | The last identifier confirmed the disks |
| Machines boot with old flags in place, from snapshots taken before the closure or within it, and from the real disks | 3, 6 | Each closure had a new name, and nothing was served. The snapshots refused the true word, and `--accept-loss` too |
| A restore's folders are used again with the old flags, as written, as closed and as confirmed | 3 | Nothing was served. Without a reboot, the directory did not start serving either |
| A follower waits while snapshots are given evidence that is too early | 3 | It refuted them, also after 25 s of waiting. The real disks then passed, the backup went on, and its restore had all 732 payments |
| The old cluster's follower still calls the restored cluster's addresses | 3 | It refuted nothing |
| The power fails 17 and 19 s after the wall clocks jump, and just after the leap | 3 | The real disks passed. Snapshots that lacked 3.2 and 3.3 s were refused |
| The power fails while every sync takes 0.3, 0.6, 0.9 or 1.4 s | 3 | The real disks passed. From 0.9 s on, no request for the time had been answered in the last 6 s |
| One node is paused, the rest go back to snapshots, a false word confirms them, and the operator issues tokens | 8 | The woken node stopped the directory |
| A founder moves alone, by edits or by a PUT, another is retired, and then all machines move | 4 | It healed both times, with every payment |
| The true time is given for old snapshots of a cluster whose time was ahead | 3 | **They served,** without 462 and 479 payments |

## What was not tried

Nobody tried homed placement, TLS, a backup in S3, or an upgrade from `c4310433` here. The trials of moves emptied no disk.

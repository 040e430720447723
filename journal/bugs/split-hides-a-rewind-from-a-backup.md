# A split hid from a backup that its cluster had gone back in time

**Until half of a split had a transaction of its own in the backup, its parent's last one was compared with the cluster's. [A landmark](../a-backup-checks-a-landmark.md) has since replaced that check, except [where it covers nothing](rewinds-that-no-landmark-shows.md).**

A tester of the operator's tools took a backup, put every node back to an earlier snapshot, split the controller and paid again. The next backup exited with 0, and had joined two pasts, so it no longer restored.

Each page of a range repeats that range's last transaction, and this was the only check. The halves of a split are new ranges, which have none.

The copier now fetches the last transaction that such a range has inherited: when it starts on the range, and again just before it takes the range's first rows.

| Option | Verdict |
|---|---|
| Check once, when the half is first seen | No. A half may stay empty over many runs, and the cluster may go back between any two |
| Check every ended range at each start | No. Old ones are in the archive, whose outage would hold up the backup |
| Check before every page of an empty half | No. It doubles an idle half's requests, and no past is joined until there are rows |

It costs two more pages, which [the halves now share](backup-stops-at-an-old-transaction.md). The parent's keys span both halves, so a half's first rows wait while the other is down. The backup's cut waits for that one anyway.

`a_split_does_not_hide_from_a_backup_that_its_cluster_went_back_in_time`, on real processes, shows it.

# A backup checks a landmark

**A backup learns whether its cluster has gone back in time by showing the directory a landmark, which is a committed position of the directory's log.
It reads a transaction a second time only while that transaction is under 5 s old. A node that is shown a landmark which the directory lacks says so in `hopwire status`, and refuses `hopwire open`.**

| Option | Verdict |
|---|---|
| Read each range's last transaction again, and hold new rows until that check has passed | The earlier design. It bred [three bugs](bugs/backup-stops-at-an-old-transaction.md), and a slow archive still held up the cut |
| Skip that check once it has taken too long | No. A slow node looks the same, so the joining of two pasts would rest on a timeout |
| Have a node remember the landmark as its own, and tell the directory in its polls | No, though it needs no new protocol. A replica that such a landmark contradicts stops, so one backup to a wrong folder would stop a cluster for good |
| Have the node compare the landmark with the latest that it has heard of | No. After any election only the directory knows where the earlier term ended |
| **Ask the directory, through its log** | Built |

## The problem

If every machine is put back to a snapshot, the cluster goes on from an earlier state. A backup that continued would join two pasts, and would no longer restore.
To notice that, the copier read old transactions again. A quiet range's last transaction may be a page of other rows away, or only in the archive.
With an archive that took 1.7 s for a request, the follower's cut stood still, and a restore would have lost everything since.

The proof was also thrown away. The follower exited and said that the cluster had gone back, but `status` called the backup 4 s old, and `open` succeeded.

## The design

1. Each request for an offer shows the landmark of the offer before it. The node passes it through the directory's log, where `Lineage::has` judges it, and the answer has a new landmark that covers that very entry.
2. The copier fetches pages, then asks for an offer, and only then commits the pages, with the new landmark in the manifest. So a copy of the directory's disks from before any committed page lacks the landmark.
3. The directory learns how far each controller has come a few times a second, and a controller that falls below that stops by itself. That leaves a controller whose three disks go back by only a moment.
   So a page still repeats its range's last transaction, until the range is complete to 5 s beyond it. The age is counted in the backup's own history, so the check survives a pause of the follower.
4. A follower that finds its cluster gone back shows its landmark to every node before it exits. Each node remembers that until it restarts.

At first this deleted `Check`, `past_to_check`, `Page::join` and the copier's waiting. That [let three kinds of rewind pass](bugs/rewinds-that-no-landmark-shows.md), so they are back for the transactions that no landmark covers.

The node's memory is not in the directory's state on purpose. An operator who has decided to live with the loss needs a way out, and a restart of one node is one that no script takes by accident.

The comparison is a new question and a new log entry, so it needs protocol 27. It changes no state and no other message, so we did not add it to the model.

## During an upgrade, and for an earlier backup

Until the upgrade is finished an offer has no landmark, and each range's last transaction is compared as before.
The manifest notes how far the backup had come before its first landmark. Each range of such a backup is compared once more by its last transaction, however old that is.
The manifest gains one optional field, so its version is still 1.

## What it costs

- Each offer puts a second small entry into the directory's log, beside its refresh. The two travel at the same time, so the offer takes no longer.

## Tests

- `archive/slow_archive_freezes_a_follower` was an expected failure, and passes. So do the three cases of the deleted check.
- `a_split_does_not_hide_from_a_backup_that_its_cluster_went_back_in_time` puts real disks back. Either the landmark or the check of the last transaction refuses that backup.
- `backup_landmarks` has the directory's verdicts across a restart, and `status` and `open` on every node. `backup/tests/folder/landmarks.rs` has what is repeated.

# A backup stopped at the re-reading of an old transaction

**Fixed by [a landmark](../a-backup-checks-a-landmark.md), which spares a backup the check that this entry describes, except [where no landmark covers the transaction](rewinds-that-no-landmark-shows.md).** The first fix read a range whose last transaction was far back from where it was complete, and fetched that transaction apart.

## How it showed

A tester of the operator's tools found three ways in which a backup's cut stood still for good, while every group was well.

| Scene | Cause |
|---|---|
| One half of a split was quiet while the other wrote 32 MB. No backup of that cluster ever ended again, even to a new folder | Each page began with the range's last transaction. The other half's rows count towards a page, so it ended with no new row, and the next began at the same place |
| The archive went away, and a quiet range's last transaction was only there | Every poll read that transaction again |
| A controller was split 32 ways between two backups, on links of 100 ms | Each part asked one node for [its ancestor's last transaction](split-hides-a-rewind-from-a-backup.md). That node asked the 32 in turn, within one request's 5 s |

All three are the check that the cluster has not gone back in time.

## The fix

| Option | Verdict |
|---|---|
| After such a page, only go on from its end | No. The backup would end, but every poll would pass over the whole stretch again |
| Never repeat a transaction, and check apart before every page | No. It doubles every range's requests, and still needs the archive |
| Check once, at the start | No. A follower outlives a cluster that is put back |
| **Repeat it while that is cheap. Otherwise treat it as an inherited one is treated** | Built |

A range stops repeating once a page has ended early with no new row, or the archive has failed to give it, and begins again with its next row.
Its first page, its first after a failure, and each with rows is held until the check has passed. So the check now follows the page that it vouches for, and that page is no longer fetched twice.
All pages that wait for one transaction within a tick share one check. It asks each of today's ranges for its own part, side by side.

If the cluster answers that the transaction is in an archive which is away, the backup goes on without that check. The other choice is no backup for as long as the outage, or for ever if the file is lost.

## Cost

- A check holds a range's page for up to a quarter of a second and a round trip. [The commit waits a quarter of a second for it](splits-in-a-row-freeze-a-follower.md#on-s3), and a slower check costs that page a whole commit.
- While such a range stays quiet, only other ranges notice a cluster that has gone back. That was so for a half with no transaction already.
- A cluster that has gone back, and has since archived another past of that time, passes this range's check while its archive is away. A restore still checks every chain.

## Tests

The cases `copies/quiet_half_keeps_a_backup_from_ending`, `archive/archive_outage_freezes_a_follower` and `copies/many_splits_keep_a_backup_from_going_on`. Each showed its bug before.

## What the first fix left

A tester of the fix found that an archive which is slow, and not away, still holds up the cut. The check reads from the last transaction to where its range was complete, which after a split is up to a page of the other half's rows.
With 40 MB of those and cold caches, new rows were copied after 9.9 s at 0.5 s a request and 256 MiB a node. At 128 MiB they were not within 60 s, and with no delay they were in 0.7 s.

These fixes were only thought through:

| Option | Verdict |
|---|---|
| Read only the last transaction | No. The check would miss a cluster that has gone back and put new transactions after it, which the backup would then lack |
| Skip the check once it has taken too long | No. A slow node looks the same, so a join of two pasts would rest on a timeout |
| Have a node say, without reading it, that a span is only in the archive | It needs a change to the API, and gives up the check for all archived history |

The case `archive/slow_archive_freezes_a_follower` showed this, and passes with the landmark.

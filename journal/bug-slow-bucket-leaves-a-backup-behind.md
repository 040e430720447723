# A slow bucket left a backup far behind, with no warning

**A follower now warns whenever its cut is over 5 s old, and a start waits for a fixed number of round trips. A server that takes over a second for an upload still puts it over 5 s behind.**

## How it showed

[The check from outside](backups-that-scale.md#a-slow-start) killed a follower again and again while S3 took 2 s for some requests. The follower saved nothing and said nothing, and the restore lost 42 s.

## The causes, and their fixes

| Cause | Round trips before | Now |
|---|---|---|
| A killed writer leaves an object in each busy range. The next replaced each by three requests in a row | 66 in the first commit, for 16 ranges | 5 |
| A start opened the backup as a reader, and then claimed and checked it twice | 11, by the code | 4 |
| It read the modules one by one | One for each | One for 32 |

The follower counted its lag from the last time that it had been told, which leaves out the commit that it is waiting for. With `--json` it never warned.
A task in `cli/src/backup/watchdog.rs` now counts the cut's age on this machine's clock, and warns even while the copier is blocked. It also warns during a first copy that takes over 5 s.
We did not run the check's seed again.

The tests are `what_a_killed_writer_left_in_many_ranges_is_replaced_in_a_few_round_trips`, and the warnings that `a_backup_in_s3_outlives_an_outage_and_restores_every_payment` waits for.

## What is left

A commit uploads history and then the manifest, and a cut stands until the next commit has ended. So its age reaches four uploads and a tick.
`a_backup_stays_within_five_seconds_if_each_request_takes_two` counts those, and is expected to fail.

| Option | Age, in uploads | Verdict |
|---|---|---|
| Upload the next commit's history beside this one's manifest | 3 | Not built. By arithmetic it moves the limit from 1.2 s to 1.6 s an upload |
| Upload history and its manifest together | 2 | No. A kill could leave a manifest that names what is not there |
| Put the rows in the manifest, or have a restore look beyond it | 1 to 2 | Not built. It is a new format of backups |

No design keeps within 5 s of every server. A transaction is in the bucket only once an upload that began after its commit has ended, so the lag is at least one upload.
The options above only move the limit. To remove it, the cluster would have to hold back its answers until the backup had caught up, and S3's outages would then be its own.

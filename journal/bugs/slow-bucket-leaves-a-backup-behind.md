# A slow bucket left a backup far behind, with no warning

**A follower now stays within 5 s of a server that takes up to 4 s for an upload. Behind a slower one it warns, which is [a limit](#what-is-left).**
This entry has the first fixes, and [a later one](../a-followers-commits-form-a-chain.md) has the present design.

## How it showed

[The check from outside](../backups-that-scale.md#a-slow-start) killed a follower again and again while S3 took 2 s for some requests. The follower saved nothing and said nothing, and the restore lost 42 s.

## The causes, and their fixes

| Cause | Round trips before | Now |
|---|---|---|
| A killed writer leaves an object in each busy range. The next replaced each by three requests in a row | 66 in the first commit, for 16 ranges | 1 |
| A start opened the backup as a reader, and then claimed and checked it twice | 11, by the code | 4 |
| It read the modules one by one | One for each | One for 32 |

The follower counted its lag from the last time that it had been told, which leaves out the commit that it is waiting for. With `--json` it never warned.
A task in `cli/src/backup/watchdog.rs` now counts the cut's age on this machine's clock, and warns even while the copier is blocked. It also warns during a first copy that takes over 5 s.
We did not run the check's seed again.

The tests are `what_a_killed_writer_left_in_many_ranges_is_replaced_in_a_few_round_trips`, and the warnings that `a_backup_in_s3_outlives_an_outage_and_restores_every_payment` waits for.

## One round for each commit

After those fixes a commit still uploaded history and then the manifest, and a new catalog took four more requests in a row. A cut stands until the next commit has ended, so its age reaches two commits and two ticks.
We had argued that no design could help. [A second reader](../second-reading-of-changed-tests.md) showed that this holds only for far slower servers.

| Option | Age, in uploads | Verdict |
|---|---|---|
| Upload the next commit's history beside this one's manifest | 3 | Not built. By arithmetic it moves the limit from 1.2 s to 1.6 s an upload |
| Upload history and its manifest together | 2 | No. A kill could leave a manifest that names what is not there |
| The same, and a reader that misses an object falls back by one commit | 2 | No. A lost object would pass for one that never arrived, and a takeover could undo a reported cut |
| **The same, and the manifest holds an inline copy of each object that is not yet known to be stored** | 2 | Built |

The manifest stays the one point of commit. The catalog and new modules travel in it too.
This retired the fence of ETags and claims on each object. An object that is not yet committed is only ever created. If a killed writer's is in its way, it stays inline, and the next round overwrites that.
By then a manifest has committed its contents, so that write is harmless however late it arrives. Only the catalog changes under one name, and it is swapped only for a later committed one.

| With 2 s for every request, and a catalog that keeps changing | Age that each of 11 cuts reached |
|---|---|
| `66c7aeff` | 24.5 to 24.6 s |
| Now | 4.5 to 4.6 s |

That is the case `copies/slow_bucket_leaves_a_follower_behind`, in debug builds. In `backup/tests/folder/bucket.rs`, `a_backup_stays_within_five_seconds_if_each_request_takes_two` was expected to fail, and now passes.
`whichever_uploads_are_lost_or_late_the_bucket_is_a_whole_backup_with_every_reported_cut` tries every pattern of 11 uploads.

**Cost.** An inline object is uploaded twice. So a commit of over 128 KB takes two rounds as before, if the last commit's objects took over twice as long as a small upload: the link is then the limit, and not the server.
We did not measure that on a narrow link.

## Commits that overlap

Behind a server of over 2.2 s, two commits in a row were still too long. Each swap of the manifest needs the ETag that the last one returned, so one object cannot take overlapping commits.

| Option | Verdict |
|---|---|
| A numbered manifest for each commit, as a second reader proposed | Not built. A backup deletes nothing, so it would keep every inline copy for good, and a reader would have to search for the last |
| Spare manifests beside the one that counts, with no fence | Not built. After a takeover they belong to another chain of objects, so either a reported cut or a later catalog is lost |
| **Sixteen slots, each swapped by its own ETag. The highest sequence counts, and a claim fences all** | Built |

Each manifest holds inline all that is still on its way, so it does not need an earlier one to arrive. Commits are reported in order, and any failure leads to a new claim.
A claim puts the latest manifest that it found into every slot, and the writer goes on only once all have taken it. So all manifests that ever count lie on one chain.
The first slot decides between rivals. Its winner tries again for the others, where the loser may have gone on for a round.

A backup gets the other slots only once a commit has taken over 2 s, and until then no request differs. A first version read them before it made them, and that one cut reached 7.1 s behind a server of 2 s. It now makes them blind.

| Every request takes | Age that the cuts reached before | Now, all but the oldest | The oldest |
|---|---|---|---|
| 2 s | 4.5 to 4.6 s | 3.9 to 4.3 s | 4.8 s |
| 3 s | 6.5 to 6.6 s | 3.8 to 4.4 s | 6.9 s |
| 3.5 s | Not run | 4.1 to 4.6 s | 7.9 s |
| 4 s | Not run | 4.6 to 5.2 s | 8.9 s |
| 5 s | Not run | 5.7 to 6.2 s | 10.9 s |

The oldest is as old as two commits in a row, which is how a follower starts.

Each is one run of `lab/cases/copies/slowness.py`, in debug builds on a busy machine. In `backup/tests/folder/overlapping.rs`, `if_each_upload_takes_three_seconds_a_followers_commit_waits_for_no_earlier_one` fails without the overlap.
`whichever_overlapping_uploads_of_rival_writers_are_lost_or_late_every_reported_cut_is_whole` failed for each of three faults that we put in: a claim that fences one slot, one that ignores the others' manifests, and an older catalog that is kept inline.

**Cost.** While commits overlap, each byte is uploaded up to 17 times. So they do not while the link is full, or over 8 MiB is on its way, and a busier cluster than that keeps the limit of 2.2 s. We did not measure a narrow link.
A backup that has the slots keeps them, and opening it takes one more round trip.

## What those fixes left

A server that took about 4 s for an upload still put a follower over 5 s behind. So did one that took over 2 s, at a start or under heavy load. [A chain of commits](../a-followers-commits-form-a-chain.md) mended those.

## What is left

No design keeps within 5 s of every server. A transaction is in the bucket only once an upload that began after its commit has ended, so the lag is at least one upload.
The only way to bound it is to hold back the cluster's answers until the backup has caught up, and S3's outages would then be the cluster's own.
A slow bucket by itself loses nothing, and the follower warns of it. A whole controller must be destroyed too, and the cut that was reported is still true.

That argument holds for uploads of 5 s or more. The case `copies/slowest_bucket_leaves_a_follower_behind` has those, and is expected to fail.
Between 4 and 5 s the rest of a cut's age is the beat of a third of a second, and the time that fetching takes. A quicker beat would gain a few tenths, at more requests for every backup, so the promise stops at 4 s.

A follower that starts saves nothing until it has read the backup, tested the server, fenced the last writer and made one commit. The last three are an upload each.
The test must end before the fence, which is harmful on a server that ignores conditions, and the commit needs the ETags that the fence returns.
So the 5 s are promised from its first cut on, and it warns until then.

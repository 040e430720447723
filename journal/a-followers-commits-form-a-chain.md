# A follower's commits form a chain

**Every commit of a follower to S3 now overlaps with the others, from the first on. Each holds only its own new history inline, and counts once those before it have arrived. All ranges are fetched at one beat.
So a cut gets about half a second older than one upload takes, and a follower stays within 5 s of a server that takes 4 s.**

| Option | Copies of each byte | Verdict |
|---|---|---|
| Each manifest repeats all that is on its way, and commits overlap once one has taken over 2 s | Up to 17 | [The earlier design](bugs/slow-bucket-leaves-a-backup-behind.md#commits-that-overlap). It did not overlap at a start, or with over 8 MiB on its way |
| The same, but always, and with no bound on bytes | Up to 17 | Not built. At Tallyhall's peak of 44 MB/s it would send about 700 MB/s |
| No inline copies. A commit counts once its objects are there | 1 | Not built. A claim would have to block every object that is on its way by making it first, and the next writer would then need other names. That is a new layout |
| **Each manifest holds its own new history, and says how many earlier commits it relies on** | 2 | Built |

## The problem

A cut stands until the next commit has ended. With uploads of 4 s, only a second is left for the time between two commits, and for fetching. The earlier follower missed that in three ways:

- It made commits one after the other until one had been slow. So at a start, and whenever a server became slow, a cut stood for two or three uploads.
- It stopped overlapping under load, because of the copies.
- Each range asked for a fresh cut every 500 ms at a moment of its own, and commits began and were reported on a tick of 250 ms. That cost up to a second.

## The design

**The chain.** A manifest has `pending`, the number of commits just before it whose history it does not hold. A reader takes the latest manifest whose pending commits are all in their slots, or are known to have ended.
While under 128 KiB is on its way a manifest repeats it as before, so one stuck upload does not hold back a quiet cluster's backup. Only a manifest with `pending` has version 2 of the format. `backup/src/slots.rs` has the rule.
Such a manifest also has the ranges of the last commit that had ended, and none is written before protocol 27. [A later trial](trying-to-break-backups.md) showed the need for both.

**The fence keeps what it finds.** Our first sketch had a claim overwrite every slot, as before. That loses a reported cut. Say that commit 5 has arrived and commit 4 has not, so the claim takes 3 and overwrites 5.
Commit 4 then arrives just before its own fence, and the old writer, which has had both answers, reports 5. So a claim now stores each slot's own manifest again, with a mark that changes its ETag.
Its own commits begin above the highest sequence that it found, and rely only on commits of the same claim.

**The first slot is left to claims.** That also lets [a second backup take over](bugs/second-backup-does-not-take-over.md). The last commit that has ended keeps its slot, which leaves 14 for those on their way, or 4.7 s at three a second.

**One beat.** All ranges ask for a fresh cut at the same moment, three times a second. A commit begins when the last has answered, and is reported within 20 ms of its end.

**A narrow link.** One slow upload cannot tell a slow server from a full link. The follower assumes a slow server until an overlapping commit has taken over 5 s.
It then makes a commit of two rounds without copies, which measures both the latency and the link. From then on it overlaps only those commits whose copies fit the link.
Our first version went back to overlapping after any quick commit. On a link of one and a half times the load it fell behind again and again, to ages of 10.5 s, with a median of 3.6 s. `backup/src/link.rs` now remembers the link's rate.

## Figures

These are the ages that cuts reached before the next was reported. Each row is one run, of optimised debug builds against the release build of `c4310433`, on four cores of a busy machine, with the S3 server of `lab/cases/lib/bucket.py`.
That is far below Tallyhall's peak, at which we did not measure.

The case `copies/uploads_of_four_seconds_leave_a_follower_behind` has uploads of 4 s, and up to 3 MB of history a second:

| Scene | `c4310433` | Now |
|---|---|---|
| The first cuts of a new backup | 8.7 to 8.8 s | 4.4 s |
| The first after a restart | 8.7 to 12.8 s | 4.4 s |
| The first after a quick server has become slow | 4.6 to 12.7 s | 4.5 s |
| Thirty cuts in a row | 8.6 to 12.7 s | 4.4 to 4.5 s |

The next table has six controllers, 30 ms between regions, and 2.2 to 3 MB of history a second. It gives the median and the oldest age:

| The server | `c4310433` | Now |
|---|---|---|
| Takes no time | 0.9 s, 1.1 s | 0.5 s, 0.6 s |
| Takes 4 s for an upload | 8.9 s, 8.9 s | 4.5 s, 4.6 s |
| Takes from 0 to 4 s, at random | 8.2 s, 8.6 s | 4.2 s, 4.5 s |
| Takes 7 s | Not run | 7.9 s, 10.6 s |
| Is behind a link of 4.5 MB/s | 2.2 s, 2.4 s | 1.1 s, 8.1 s |

The beat's own gain shows in the first row, and in the light load of `copies/slower_bucket_needs_commits_that_overlap`, where commits overlapped before too. Its ages fell from 3.8 to 4.4 s, as the earlier entry has them, to 3.4 s.

## What it costs

- A follower sends each byte twice even to a quick server. It sent 1.2 copies there before.
- On a link of between one and two times the load, each follower falls over 5 s behind once, as the last row shows. The earlier one did not.
- The first cut after a restart comes one upload later, after 12.5 s in place of 8.5 s at 4 s an upload. That upload is [the test of the server](bugs/bucket-ignores-conditions.md).
- An idle controller logs three times a second in place of two, and a busy one adds three objects a second in place of two.
- The follower's peak memory rose from 86 to 145 MB with a quick server, and from 152 to about 200 MB with one of 4 s.
- Every followed backup has the sixteen slots. A reader fetches them all, and a claim uploads them all again.

## Tests

`backup/tests/folder/chains.rs` holds uploads back, and lets them arrive in chosen orders. It also races rival writers with large commits, through lost and late uploads.
That race and `a_claim_destroys_no_commit_that_is_only_waiting_for_its_forerunner` both failed when we made the fence overwrite the slots.

`if_each_upload_takes_three_seconds_a_followers_commit_waits_for_no_earlier_one` held up the upload to the first slot, which a follower no longer uses. It now holds up the slot that the same commit goes to, and asserts what it did.

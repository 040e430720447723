# Backups that scale

**A backup can go to S3, with one object for each range and commit, and the nodes show its lag.**
[A restore that replays only the tail](prepared-restores.md) and [the check before a drop](checking-before-a-drop.md) have entries of their own.

## S3

The client and its settings are the archive's, from `open_s3`. `crates/backup` sees only a `Bucket` of three calls, so it still depends on no other crate of Hopwire's.
A folder's backup rests on appends and a lock, and S3 has neither.

| Option | Verdict |
|---|---|
| Write a folder, and mirror it | No. It needs a disk as large as history, and the cut that it reports is not yet in S3 |
| Upload a range's last file again at each commit | No. That is up to 64 MB, twice a second for each range |
| A lease for a lock | No. A writer that was paused past its lease would overwrite committed history |
| Random names, listed in the manifest | No. The manifest would grow with history |
| Only ever create objects | No. A killed writer leaves an object under the next number |
| **One object for each range and commit, and a fencing token in the manifest** | Built |

At first every write was conditional. To replace a leftover, a writer read its ETag, checked that the manifest still had the writer's own claim, and then swapped.
That alone has a hole, since an ETag is a hash of the contents. If a later attempt commits the same bytes as the leftover, an earlier swap that is still on its way succeeds.
So each history object began with its claim. Now a leftover is replaced only by [contents that a manifest has already committed](bugs/slow-bucket-leaves-a-backup-behind.md), which needs neither.

It has three costs. A second backup takes over from the first, where a folder refuses the second. A start waits to check only each range's last object, and [lists the rest meanwhile](bugs/backup-goes-on-into-zeros.md).
And a follower of 60 busy ranges makes 120 objects a second, or 10 million a day. A restore fetches up to 32 at once, which at 30 ms a round is about a ninth of the time that they took to write.

The fence is tested on a bucket in memory that holds writes back. With the attempt left out of each object, the first design failed that test: a late write cut a committed object short.
The commands are tested against `s3s-fs`, which checks a condition and writes in two steps, and so cannot referee a race. Neither has run against Amazon's S3.

### A slow start

The check from outside, with seed 931301 on `4a9b54ea`, restarted a follower that then saved nothing in 11 s and said nothing. The restore lost 42 s, since earlier runs had been killed as early.
The nodes' logs show that S3 was then taking over 2 s for some reads. The manifest shows that the follower made its second claim after 5.6 s, and nothing after that.
Each claim was followed by a fetch of each range's last object, one after another, and 16 ranges had one. A start makes two claims.

Those fetches now go 32 at a time, so that start would wait for 2 rounds of them and not 32. We inferred the cause from those files, and did not run the seed again.
That was only part of it: [the rest has an entry of its own](bugs/slow-bucket-leaves-a-backup-behind.md).

## The lag

| Option | Verdict |
|---|---|
| The follower serves a metric | No. A dead follower serves nothing, and it would need a port and a token |
| `behind_ms` | No. It counts from the last time that the follower was told |
| Log the cut in the directory, or add it to each node's status on the wire | No. Either changes the protocol, for a figure that may be lost |
| **The follower tells every node its cut, and each works out the age** | Built. A node that restarts is told again within a second, and the alert takes the least |

## Keeping up with 74,000 a second

No backup has run beside that rate. A script, which is in commit `7b0b9f59`, timed three whole backups of 434,850 transactions, or 554 MB, from six idle controllers to a folder.
The nodes and the backup shared four cores of a busy machine.

| | Runs | For each transaction | At 74,000 a second |
|---|---|---|---|
| Time, s | 1.97, 2.23, 2.34 | 186,000 to 221,000 a second | 94 MB a second |
| The backup's CPU, s | 0.91, 1.12, 1.16 | 2.1 to 2.7 µs | 0.2 cores |
| The nodes' CPU, s | 3.15, 3.10, 2.93 | 7 µs | 0.5 cores in all |

Ranges are fetched in parallel. One thread writes, and it would be busy for under a fifth of the time, so we left it so.

| Limit in the code | Room |
|---|---|
| A range has one page of up to 4 MB in flight, and each waits a round trip for its date | A full backup of six ranges ran at 166 to 180 MB a second over 30 ms links. So a range gives about 29 MB a second, and one with over a third of the load falls behind |
| One thread hashes, writes and commits. No range asks for another page meanwhile | About 650 MB a second to a local disk. In S3, each commit stops the fetching for an upload and a swap |
| A page waits in `wait_to_scan`, on nodes that are at their limit | Unknown, and the likeliest to fail. Under overload the cut's age has reached 4.9 s |

## What is left

- Run a follower for ten minutes beside the sustained rate, to a folder and to S3. Its cut should never be over 5 s old.
- If S3 falls behind, commit on another thread, with one commit in flight. The catalog must still be fetched after the pages and before their manifest.
- Compress frames with zstd, in a second version of the format. Segments hold the same rows in 335 to 437 bytes.
- Put all ranges of a commit in one object. That makes 4 a second in place of 120.

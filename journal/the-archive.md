# The archive

**The leader uploads each sealed file under a name that was never used. A follower reads all of it back, and compares it with its own.
Only then is the name logged, and only a logged name lets a replica drop a file.** No vote and no commit waits for any of this.

| Option | Copies stored | Read back | What it misses | |
|---|---|---|---|---|
| Drop once the PUT succeeds | 1 | 0 | An archive that stores wrong bytes, or none | A follower that let wrong bytes pass was planted, and the simulator found it within 150 seeds |
| The uploader reads its own copy back | 1 | 1 | A folder that only that node can see. A replica whose history has diverged | Not built |
| One fixed name for each file, put if absent | 1 | 1 | A deposed leader's late upload replaces the verified copy. Of three S3 servers tried, Garage 2.5 overwrote with no error | Not built |
| Each replica uploads its own | 3 | 3 | Nothing, for three times the bill | Not built |
| **A fresh name, checked by another replica, then logged** | 1, and what interrupted uploads leave | 1 | Damage in the archive after the check. So each replica [checks again](checking-before-a-drop.md) before its drop | Built |

## The problem

[Sealed segments](sealed-segments.md) take about 340 bytes a transaction on each replica, which is 1.2 TB a day at 40,000 a second. They must leave
the nodes. But once they have, the archive holds the only copy, and it is somebody else's system, reached over a network, and set up by hand.

## How it works

`controller/src/archiving.rs` has the protocol, and keeps nothing on disk. A new leader starts again under new names. Four files of a controller are under way at
once. If one follower objects, the other is asked, since the first may only be cut off from the archive. After two objections the file is uploaded again, with a
rest that doubles up to 30 s.

A read checks each block against its hash. If the archive fails it, the gateway tries the other replicas, which may still have the file. After three failures the
client gets `archive_unavailable`. A program that reads at an old cut goes the same way, and so does an old resend.

`server/src/archive.rs` reaches S3 or a folder through `object_store`, on threads that nothing else uses. Reads go before uploads. Once a request has timed out, only one is
made at a time and the rest fail at once. Otherwise a silent archive would hold every thread, and reads would end `unreachable` in the queue.

S3 at first got one retry, so half a second of `503 Slow Down` failed an old read. It now gets seven, 100 to 200 ms apart. Those would hold every thread while S3 is down,
so a request that uses them up counts as one that timed out.

## What it does to a disk

`hopwire dev --nodes 3`, with `seal_every = "2s"`, `close_index_every = "20s"` and `receipt_retention = "60s"`, under `hopwire bench --url ... --workload skewed
--rate 3000 --seconds 360 --seed 1`. It was a test build on a busy machine, with a folder for an archive. Megabytes:

| After | 80 s | 140 s | 200 s | 280 s | 340 s |
|---|---|---|---|---|---|
| One node's segments | 52 | 53 | 64 | 53 | 53 |
| Its indexes, open and closed | 105 | 108 | 144 | 139 | 136 |
| Its receipts | 7 | 8 | 8 | 8 | 9 |
| Its tombstones | 4 | 5 | 6 | 9 | 11 |
| Its memory | 603 | 592 | 614 | 612 | 626 |
| The archive's segments | 116 | 176 | 237 | 320 | 381 |
| The archive's indexes | 173 | 332 | 497 | 751 | 924 |

So the archive takes 339 bytes of segment for each transaction. Each closed index lists every living object, so at so short a period they outweigh the segments. Tombstones
of ordinary ids grow for ever. [A later run](history/results-long-runs.md) has dated ids, and lasts 38 minutes at peak.

## What we got wrong

- **The first such run had receipts growing in a straight line.** The server never told the node the configured retention, so it was always a day. No test had waited to see a key expire.
- **A test of an outage read an old receipt with no archive.** Its segment had been dropped, but no checkpoint covered it yet, so the restart made it again from the log and left
  it in the cache. The tests now wait for checkpoints before they restart.
- **`hopwire dev --dir ../cluster` did not start,** since a key in `object_store` cannot hold `..`. The tutorial's test found it.

## How it is tested

Half of the simulator's seeds have an archive. It goes down or slow, loses objects or answers, and stores or returns wrong bytes, on top of the seed's other faults. Every logged name
must be of a sound copy, and in the end every file must be archived. On real processes, against `s3s-fs`, reads, histories, lists, the feed, receipts, an export and the audit give the same
answers once their segments have left the nodes. Then the server's files are garbled, and it is stopped and killed, while payments go on. `hopwire chaos` archives within seconds, under its other faults.

## Not done

Nothing scrubs the archive after the drop, or deletes the copies that were never logged. It has not been tried against Amazon's S3, nor over TLS. Uploads of several parts to `s3s-fs` are in the long run, but in no test.

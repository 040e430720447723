# One log for a node

**All of a node's replicas write to one log, so one sync serves them all.** Each group's writes are numbered records
that may lie anywhere in it. Records that pin an old file are copied forward, and a missing number tells one group,
and no other, that it has lost a write. The code is in `crates/storage/src/wal`.

Each group writes 2,000 bytes every 2 ms, on one ext4 disk of a VM at load 15
(`cargo run --release -p hopwire-storage --example log_costs -- DIR`):

| Option | Groups | A sync: p50 / p99 | CPU for each group's write | |
|---|---|---|---|---|
| A log for each replica | 16 | 0.30 / 1.8 ms | 109 µs | What we had, with one replica to a process |
| | 64 | 2 / 5.1 ms | 131 µs | |
| **One log** | 16 | 0.34 / 1.4 ms | 11 µs | Built |
| | 64 | 0.45 / 1.5 ms | 4.4 µs | |
| `raft-engine` | | | | Rejected [earlier](a-log-of-our-own.md): it panics when a sync fails. Nor can the simulator get beneath it |

## The problem

A sync costs about the same whatever it holds, so a node with many replicas must share them. But sharing brings two
troubles that a log of one's own does not have. A file can go only when *every* group has finished with it, and an idle
group never does. And a bad sector no longer says whose it was: if every group must assume the worst, one sector puts
the whole node out of action.

## Giving files back

Once the files hold 64 MB more than twice what is needed, each batch carries along some records from the oldest file,
up to twice its own size. So copying keeps up with any load, needs no sync of its own, and stalls nothing. A copy keeps its
number, and a start sorts by number. Here 16 groups write 1 GB as fast as they can:

| Beside them | Needed | Most on disk | Of the writes, copies | Longest write | A start |
|---|---|---|---|---|---|
| Nothing | 8 MB | 48 MB | 0% | 7 ms | 0.14 s |
| 1,000 idle groups | 8 MB | 80 MB | 0.2% | 3 ms | 0.10 s |
| The same, and one of the 16 never trims | 73 MB | 208 MB | 20% | 3 ms | 0.46 s |

The first plan was to write a pinning group's whole log again as one record. For a group with 70 MB that stops every other group for as long
as 70 MB takes, and the record would have had to describe the group's gaps too. Asking the group to do it has the same stall,
and wakes a thousand sleeping groups.

## Whose was the bad sector?

- **Each record has its own checksum,** and can be found without the one before it. A bad sector in a batch of 100 groups hits two at most.
- **Batches begin on a page,** so a bad page touches one batch, and no write goes over a page that was synced.
- **A gap in a group's numbers** shows a lost record. That cannot show the loss of its *last* record, which may hold a vote. So each batch
  ends with the numbers of every group that wrote in it or the eight before, and the first batch of a file lists all groups.
- **If that evidence is lost too,** every group not listed later is told that it may have lost a write. It keeps its entries and writes them again.
- **The last batch** has nothing after it, and damage there looks like a torn write. So a log that falls quiet writes an empty batch
  after it. That needs no sync, because the next real batch overwrites it.

A group learns of a loss at every start until it has written its log afresh. What consensus then does is in [the entry on damage](damage.md).
While the node runs, a scrubber finds damage, and the file is emptied by the same copying. A flipped bit is corrected on the way. Only a
group whose record cannot be copied has to write anything.

## Cheap syncs

One write and one `fdatasync`, the four ways taken in turn. Medians of 250, in µs, with the CPU in brackets:

| The file | 4 KB | 32 KB | 256 KB |
|---|---|---|---|
| Grows | 214 (83) | 273 (104) | 332 (140) |
| After `fallocate` | 208 (78) | 226 (87) | 281 (116) |
| **Was filled with zeros, or is used again** | 110 (45) | 131 (64) | 333 (194) |
| The same with `O_DIRECT` | 106 (44) | 119 (52) | 230 (120) |

`fallocate` buys little, since the first write to each block still goes through the file system's journal. `O_DIRECT` wins only on batches larger than a node usually has.

## What failed

The log is tested on `lab/disk`, a disk in memory that keeps any subset of what was not synced. The earlier log's tests could not cut power.

- **A torn write could bring an old batch back to life.** Files are reused, and each frame starts with a salt that tells this use from the
  last. The salt was outside the checksum. A write torn just after it put the new salt in front of an old frame, and the log silently went back
  ten batches. The eighth seed found it. The earlier log had the same layout.
- **Syncing again at a start is not enough.** After a failed sync Linux serves the pages but never writes them. A start now writes its last batch again.
- **An unreadable page anywhere in the newest file warned every group,** though most such pages had never been written. Now only one that could hide a batch does.

Fourteen bugs were planted, one at a time. Thirteen were caught. The other, counting a leftover empty batch as a record, now has a test.

## What is left

- If power fails within about 10 ms of a write, or before the empty batch reaches the disk, and that last batch then rots, its groups have an old disk and
  are not told. So do all groups if the newest file is lost. [Rejoining](disks-that-lie.md) makes that safe.
- A small batch takes a whole page, so a quiet log passes through its files faster than its bytes suggest.
- The scrubber and the copier read on the log's thread, and through the page cache.
- A removed group keeps one record of about 40 bytes for ever, so that damage cannot bring its log back.

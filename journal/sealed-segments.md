# Sealed segments

**Logged commands cut a controller's history into compressed segments, and every other file is a function of those.** So each
file, indexes included, is the same on every replica. There is then one way to repair a file, to send it, to compare it and to
archive it.

| Option | Bytes a transaction, on one replica | A read at a cut a year old | An absent receipt among 58 million | |
|---|---|---|---|---|
| One endless file, each entry linked to earlier ones, with `lsm-tree`'s tables for indexes | 1,000 | Up to 47 reads in a row | 10 µs | What we had, at `ed27496`. It cannot be pruned or moved |
| That file in zstd blocks | 395, and growing with age | The same | The same | Links do not compress |
| Parquet, or columns of our own | 333 or 291, and indexes | | | Twice the CPU to write, or a format to maintain, for at most an eighth |
| Segments, with `lsm-tree`'s tables and all filters in memory | 333, and 54 for indexes | 4 | 2.3 µs | It opens files itself, so a simulated disk cannot get beneath it |
| **Segments, with sorted files of our own** | 337, and 70 for indexes | 2 to 5 | 1.2 µs | Built |

The first four rows are from a prototype that rewrote the history of a real run.

## The problem

At peak the cluster wrote 10 TB a day over all replicas, and pruned nothing. A new replica had to copy all of it before it voted. And
filters went through a 30 MB cache, so a look for an absent receipt, which every transaction makes, got ten times slower within a day.
No run had lasted long enough to show that.

## How it works

**A segment** is entries and records in log order, in blocks of 64 KB. A block ends by its size, so replicas end it alike. The block
that is unfinished at a checkpoint goes into the manifest. The leader logs a seal at 16 MB, or [now up to 64](compressing-the-disk.md), after a minute if there is an archive, or when
memory is short. The command carries its digest of the segment before, which covers all earlier ones, and a replica whose own differs says so.

**Each seal adds four sorted runs:** heads, receipts, tombstones, and those of [dated ids](dated-ids.md). A job makes them from the segment's bytes, so the replica's thread
sorts nothing. Until then the segment is its own journal, and a start reads it again, in 45 ms. Four runs are merged only if they begin at a multiple
of their joint length, so replicas make the same runs at whatever pace each goes.

**An object's row** holds its head, and the first entry that it has in each block. About once an hour a command closes the runs of heads into one index, with
a row for every object that lived in that period. Entries land late, so periods overlap. A closed index therefore also carries the places from before
it that a cut within it could need. A read at any cut takes that index's contents, one page, a segment's contents and one block. The fifth request is for
a segment that was archived too late for its own index to list it. A cut in the same millisecond as an entry above it can take more.

**[The archive](the-archive.md)** takes segments and closed indexes. A replica drops a segment one close after an index has listed it, and only once a checkpoint covers that.
Heads, receipts' keys and tombstones stay, so no vote needs the archive.

**A split** can give its child the parent's manifest and a hard link to each file, since no sealed file ever changes its contents.

## What it costs

`cargo run --release -p hopwire-storage --example store_costs`, on a 32-core VM at a load of about 40. Times are CPU.

| `DIR traffic 2500000 256` | Keys and ids are counters | They are 128 random bits |
|---|---|---|
| On the replica's thread: 12 reads, 4 appends with their hashes, a record | 7 µs (was 15, without hashes) | 9 µs |
| In jobs: compressing, sorting, merging, closing | 7 to 9 µs (was 5) | 9 to 13 µs |
| Segments | 261 bytes | 326 |
| The closed index | 31 | 63 |
| Receipts | 30 | 30 |
| Tombstones, one for each transaction | 17 | 44 |

That traffic is made up, and compresses better than the real thing. The benchmark leaves 335 to 377 bytes of segment for each transaction, and 437 with random keys.
So three replicas keep 1.2 to 1.3 KB, or 1.6 KB with random keys, and their jobs take 10 to 12% of the CPU. The aim was 1.5 KB, at 8%.
[Those runs](history/results-long-runs.md#bytes-and-cpu) have a page of their own.

| `DIR receipts 58000000` | 2 million | 29 million | 58 million |
|---|---|---|---|
| Runs | 9 | 12 | 19 |
| Disk and memory, MB | 57 and 4 | 863 and 65 | 1,729 and 130 |
| A look for an absent one | 0.3 µs | 0.6 µs | 1.2 µs |

| `DIR old-reads 8760`: requests in a row with nothing cached, median and most | At a cut | A page of 100 |
|---|---|---|
| An object with 40 entries an hour | 5 and 5 | 39 and 42 |
| With 15 a day | 2 and 5 | 254 and 285 |
| With 30 a year | 2 and 5 | 45 and 141 |

## What we got wrong

- **We meant only segments and closed indexes to be alike,** and each replica to cut its runs at its own checkpoints. Then runs needed their own
  repair and their own transfer. Cutting them at seals removed both.
- **A page of an old history first made each request in turn,** 92 for a busy object. Its blocks are now fetched together. A quiet object's page still
  walks back one index at a time, which is too slow.
- **The first measure of receipts gave 46 µs.** It filled the store faster than one thread merged, and looked through 172 runs. A store merges one
  thing at a time, and nothing slows a writer whose merges fall behind.
- **The open index is larger than we guessed:** 300 bytes a transaction until it closes, because a run holds whole heads.

## How it is tested

On a simulated disk, against histories in memory, with jobs in random order. The power is cut at every operation of a run that appends, seals,
merges, closes, archives and drops, and at every operation of an import. Each file is spoiled, shortened and deleted in turn. The simulator runs the same code.

Fourteen bugs were planted one at a time, six of them missing syncs. The tests caught twelve. An export that checked nothing got past them, since
every test had read the damage first, and now has a test of its own. The last, a sync of names that matters only if a manifest rots during the power cut, got one [in review](a-hostile-review-of-the-disk.md).

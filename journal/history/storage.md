# Storage

## The problem
At Tallyhall's peak one replica sees about 3,300 transactions a second, each with twelve reads of
an object's last entry, four appends, one record and a few looks for a receipt that is not there.
All of that may cost about 25 µs of CPU, on a thread that must never wait for the disk. Histories
never stop growing, but memory and the time to restart must. After a crash the archive has to be
exactly its last checkpoint, because the log replays from there. And damage has to be reported as
damage, since peers can repair that but not a wrong answer.

All numbers are from one 32-core VM (ext4, Linux 6.18) that was busy with other builds. Load
averages are given. Repeats differed by up to half.

## Histories: one append-only file
Prototypes before the project put a 150-byte version at 0.5 µs in an append-only file, against 5.2
in `rocksdb`, 7 in `lsm-tree`, 10 in `fjall` and 18 in `redb`. Four appends through any of those
use most or all of the budget. So entries and records are checksummed frames in one file, filled
in memory and written in 512 KB blocks by the store's one writing thread. Each block has a summary with its
least and greatest identifier, so that a scan by identifier can skip it.

Entry n points back to n - 1, and to n - 1 with its low bits cleared. Those pointers follow from
the previous entry's, so an append reads nothing and touches no index, and a search is binary.

## Indexes: `lsm-tree`'s tables, but not its tree
Two maps lead into the file: object to last entry, and receipt key to record. Each checkpoint adds
one sorted run to each, and four runs of a size are merged into one, in small steps between other
work. Receipts [expire](../retention.md) a run at a time, but whether one is forgotten is judged when it is read, so
replicas agree whatever their merges have done.

The starting design named `lsm-tree`. Reading 3.1.10 gave two reasons not to use its `Tree`. It
has a commit point of its own for each tree, so a crash could leave an index ahead of the
checkpoint. And it writes a checksum of its list of tables, but does not check it on recovery.
So `Tree` was not measured. We use the layer below it (table format, Bloom filters, block cache) and
list the tables in our own manifest, whose rename commits everything at once. The price: that layer
is public but hidden from the library's documentation, so the version is pinned exactly.

The library parses a table's list of sections before checking it. With our own checksum of each
table's last kilobyte taken out, a bit flipped there was not reported as damage. With it, no flip
that the tests make gives a panic, a wrong answer or any other error.

## The log: our own, and not for speed
39 threads on one disk, each with its own log, syncing 4 KB every 2 ms, in 2 MB files. "Fresh" is
the first 1,600 syncs of each, which begin on new files; "reused" is the next 1,600. This was a
throwaway program; `examples/costs/log.rs` is the same loop for the log that we kept. Load average 8.

| Log | Fresh: p50 / p99 / CPU, µs | Reused: p50 / p99 / CPU, µs |
|---|---|---|
| Append to a growing file, `fdatasync` | about 1,000 / 3,800 / 93 | about 1,000 / 4,900 / 92 |
| `raft-engine` 0.4.2, recycling on, compression off | 474 / 1,600 / 72 | 269 / 825 / 48 |
| Ours: zeros ahead, files reused | 285 / 1,100 / 49 | 272 / 1,300 / 49 |
| `O_DIRECT` on a file zeroed beforehand, `fdatasync` | 247 / 1,000 / 47 | 244 / 1,200 / 42 |
| The same with `O_DSYNC` | 297 / 2,800 / 50 | 292 / 1,500 / 50 |

What matters is that a sync never lengthens the file. I had guessed that `raft-engine` would be
slower. Once it reuses files it is not, and at load 30 the two were level again. It lost because it
panics when a sync fails (`expect("pipe::sync()")`), where a failing disk must stop a replica with a
clear message; and because it brings 68 crates and a C build to index entries that we never read
back while running. Ours is about 300 lines. `O_DIRECT` gained too little to be worth its alignment rules.

A bad batch followed by a good one is damage, and [costs that batch](../damage.md). A *last* batch with more
than one bad bit, or a log cut short, cannot be told from a torn write and is dropped silently. That is an
old disk, and the rule for rejoining is what makes it safe.

A surprise: the kernel charged our first log 266 KB for each 4 KB sync, against 8 KB for
`raft-engine`. We had written the zeros 256 KB at a time, and the page cache evidently kept them as
one large page. Writing them 4 KB at a time brought it to 9.6 KB. Time and CPU did not measurably change.

## What it costs
`cargo run --release -p hopwire-store --example costs -- DIR 6400000`, at load 30 to 40. There are
340,000 accounts, read uniformly, and each transaction creates one order and destroys another.
It runs flat out, with a checkpoint every 20,000. The log is not included, nor the hashing of entries.

| Up to transaction | µs each, caller + saver | Bytes written each | Resident MB | Longest transaction |
|---|---|---|---|---|
| 1,600,000 | 14.2 + 4.5 | 981 | 240 | 12 ms |
| 3,200,000 | 15.2 + 4.9 | 1,011 | 248 | 20 ms |
| 4,800,000 | 14.6 + 4.7 | 1,016 | 256 | 12 ms |
| 6,400,000 | 16.2 + 6.4 | 1,150 | 252 | 8 ms |

| Call | After 2,000,000 (load 8) | After 6,400,000 |
|---|---|---|
| `head`, cached | 0.75 µs | 0.6 µs |
| `head`, not cached | 5.2 µs | 4.2 µs |
| `head`, never created | 0.6 µs | 1.1 µs |
| `receipt`, missing | 0.6 µs | 1.4 µs |
| `append`, of a first entry | 0.7 µs | 0.6 µs |
| `record` | 0.5 µs | 0.3 µs |
| Restart, without a log | 20 ms | 43 ms |

| Entries in the history | `entry_at` | A page of 5 |
|---|---|---|
| 10 | 2.7 µs | 2.7 µs |
| 1,000 | 6.8 µs | 5.9 µs |
| 1,000,000 | 17.4 µs | 11.7 µs |

### Heads in their table
A head was at first a key and a pointer to its bytes. Now the bytes lie in the table, and each entry
overwrites the last, for the reasons in [CPU per transaction](cpu-per-transaction.md). A slot is 192
bytes and a table is half empty, so the cache grew from 160 MB to 240 MB to hold as many. The same
run, at load 70 to 120, was resident at 320, 325, 329 and 330 MB after each 1,200,000 transactions.
Its times, 16 to 21 µs for the caller, cannot be compared with those above at that load.

## What falls short
- The log comes on top of the 19 to 23 µs: 50 µs a sync, which is 8 to 15 µs a transaction at one
  sync every 2 to 1 ms. Together they are over the 25 µs. Fewer syncs are the cheapest cure.
- Cached heads are about half of the caller's time. Most of that is waiting for memory.
- A million entries cost six times what ten do, not the same: some twenty reads against three. All
  of these were served by the page cache. From a cold disk each is a real read on the replica's thread.
- The longest transactions took 5 to 20 ms. Nothing on that path syncs, and the machine was
  overloaded, but I did not find the cause.
- Runs of up to four million keys keep their filters in memory and load them at a restart. Larger
  ones go through a 30 MB cache. That bounds memory and restart time, but misses will get dearer as
  a day's receipts (285 million at peak) outgrow it. The run above is only half an hour of peak.
- If the disk falls about 128 MB behind, the replica's thread waits for it.
- A peer that needed a checkpoint was at first sent the whole archive. [Now it gets what it lacks](../catching-up.md).

## How it is tested
Against references in memory, with restarts, exports and imports; and with flipped bits, truncation
and deletion in every file. Ten bugs were planted one at a time. Eight were caught. The other two
(no checksum of a table's end; no comparison of an import with its manifest) each led to a sharper
test, which catches it. No test here cuts power, so the order of syncs rests on reasoning.

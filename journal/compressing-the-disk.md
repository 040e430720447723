# Compressing what a node writes

**A leader compresses each entry of its log once. Checkpoints and the runs of heads are compressed too, and segments grow with a node's memory, to 64 MiB.**
A trade then writes two fifths of what it did, and a restart takes as long as before. `FORMAT` stays 17.

| Option | What it does to a trade's bytes, on three replicas | What it costs | |
|---|---|---|---|
| **Each entry compressed by its leader** | The log falls from 4,056 to 956, and the traffic of three nodes from 3,629 to 1,636 | About 6 µs at the leaders, and 2 at each follower | Built |
| Each node compresses the batches of its own log | The same on disk, and nothing on the wire | Three times the compressing. Not tried | |
| **Runs of heads and tombstones compressed, in the same pages** | Heads fall to 0.60 of their size, and dated tombstones to 0.17 | 3.4 ns for each byte written, and 1.4 for each that a merge reads | Built |
| The same, in pages of 8 KB | Heads fall to 0.56 | A new format, and a logged command to switch to it | |
| **Segments of up to 64 MiB** | Heads fall from about 1,740 to 860, and receipts and used keys from 210 to 100 | Memory: see below | Built |
| **Checkpoints compressed** | From 768 to 143 | About 10 ms in the replica's turn for 4 MB, every few seconds | Built |
| Checkpoints counted by compressed bytes, and so rarer | From 960 to 340, in an earlier trial | A start replays three times as much, and far more if entries compress well | |
| More than eight spare files for the log | Nothing that lasts | Disk | |
| Requests bundled, and rulings logged as lists | Not tried again | | Open |

## The problem

A trade changes about 50 bytes, and wrote 10 KB. At 57,000 a second that is 630 MB a second, which was about all that the benchmark's disk could take.

## How each form stays readable

| What | The new form | Before `upgrade finish` |
|---|---|---|
| An entry | Begins with a zero, where a plain one has the number of its commands. The witness's positions follow in the clear, then the plain length, then one frame | Not written |
| A checkpoint | Begins with sixteen bytes of 255, where a plain one has two times | Not written |
| A run | None. A block was always taken as compressed if it is shorter than its plain length, and a file's digest covers only plain bytes | [Not written](fewer-merges.md#beside-an-older-node), though `c4310433` reads it |
| A segment | None. Its size is the leader's choice, which the log carries | Written |

Every reader of a log goes through `unpack`, and every reader of a checkpoint through `StateMachine::restore`, so the restore needed no change.
Both check the plain length against a bound, 4 MiB and 64 MiB, before they allocate. What is longer, or under 512 bytes, stays plain.

Replicas compare and mend entries byte by byte. That still holds across versions of zstd, since only the leader compresses.
Applying is paced, checkpoints are scheduled and the balancer's meter counts by the plain length. So an entry that compresses a thousandfold cannot put a checkpoint off.

## The figures

A preloaded library counted each `pwrite` by the name of its file. It and the scripts are in the commits `9872979f`, which has a switch for each change, and `081759dc`.

    hopwire bench --scale 0.05 --nodes 3 --node-memory 3GiB --link-delay 30ms --members --tls --bulk --rate 12000 --seconds 60

Each store then works as one of twelve does at 48,000 a second. These are single runs on a busy machine, where the two new ones did not keep up. No run closed an index.

| Bytes for a trade | `73d24434` | New | With `--random-keys`: `73d24434` | New |
|---|--:|--:|--:|--:|
| The log | 4,056 | 956 | 4,716 | 1,248 |
| Zeros for its new files | 277 | 236 | 323 | 240 |
| The note of its end, which is mostly written over in the system's cache | 335 | 198 | 250 | 201 |
| Segments | 1,014 | 1,009 | 1,322 | 1,328 |
| Heads | 3,033 | 1,042 | 3,915 | 1,440 |
| Receipts and used keys | 310 | 190 | 327 | 205 |
| Dated tombstones | 296 | 41 | 448 | 99 |
| Checkpoints | 768 | 143 | 957 | 188 |
| **All** | **10,089** | **3,815** | **12,258** | **4,949** |

The gain of larger segments by themselves is from two runs of 40 s that differed only in that. The one with 16 MiB settled three quarters of its load, and its figures are scaled up by that.

The same cluster ran on six cores of a quiet machine, with release builds, three times each in turn. After 50 s one node was killed twice under the load, and started again.

| | `73d24434` | New |
|---|---|---|
| Bytes for a trade | 10,033 to 10,143 | 4,078 to 4,196 |
| CPU for a trade, µs | 305, 305, 325 | 310, 319, 327 |
| Of which the stores' threads | 38, 39, 52 | 48, 49, 50 |
| The median wait, ms | 214 to 239 | 213 to 215 |
| The largest node, MB | 835 to 888 | 975 to 1,009 |
| From a start until its replicas follow their leaders, s | 0.65 to 0.99 | 0.65 to 0.99 |
| Until `/readyz`, s | 6.8 to 6.9 | 6.7 to 6.8 |

That machine ticked faster, so the log took 1,200 bytes and its note 450: entries were shorter, and each batch ends at a whole page.

The headline ran in the same turns, as two clusters side by side, on 13 cores each and one real disk, at 25,000 a second for 40 s.
**That was too much for both builds,** so sends were repeated, and these figures are above those of a cluster that keeps up.

| `--scale 0.2`, for each settled trade | `73d24434` | New | With `--random-keys`: `73d24434` | New |
|---|---|---|---|---|
| `disk_bytes_per_txn` | 14,745 to 16,821 | 4,558 to 5,220 | 17,621 to 22,124 | 5,936 to 6,390 |
| `network_bytes_per_txn` | 10,259 to 10,458 | 6,931 to 7,042 | 11,220 to 12,194 | 7,884 to 8,056 |
| `cpu_us_per_txn` | 509 to 555 | 427 to 431 | 567 to 586 | 450 to 462 |
| `rss_mb_max` | 1,481 to 1,547 | 1,644 to 1,675 | 1,460 to 1,594 | 1,733 to 1,773 |

So the aims of 4 KB and 5 KB are met only by the small cluster on the busy machine, and are not shown for the headline. At a higher rate its entries are longer, and its zeros and padding count for less.
The aim of 4.5 KB between nodes is missed: hops, prepares and results are now most of that traffic.

### Levels of zstd

Real files were cut into pieces, and each piece was compressed by itself. The cells give the size that is left, and the ns for a byte to compress and to decompress.

| | Level 1 | Level -1 | Level -3 |
|---|---|---|---|
| Heads, 4 KB | 0.595; 3.4, 1.4 | 0.605; 2.1, 0.7 | 0.665; 1.6, 0.6 |
| Heads, 8 KB | 0.557; 3.7, 1.6 | 0.574; 2.6, 0.9 | 0.632; 2.0, 0.8 |
| Dated tombstones, 4 KB | 0.169; 3.4, 1.4 | 0.177; 2.1, 1.0 | 0.239; 2.1, 1.0 |
| Receipts, 4 KB | 0.867; 5.0, 2.0 | 0.888; 3.1, 0.7 | 0.942; 2.0, 0.6 |
| The log, 1.5 KB | 0.405; 5.9, 2.0 | 0.413; 4.0, 1.7 | 0.470; 3.8, 1.7 |
| The log, 20 KB | 0.238; 2.8, 1.3 | 0.257; 2.4, 1.1 | 0.315; 2.4, 1.0 |
| A checkpoint | 0.160; 2.7, 1.0 | 0.173; 2.4, 0.9 | 0.268; 2.1, 0.8 |

Receipts stay plain. Level -1 would save about 4 µs a trade, by reckoning, but it does not code single bytes, so random keys in hexadecimal would stay twice as long.
Level 1 is used everywhere. The two were not compared in a cluster.

### Memory

A job that indexes a segment holds all of it, beyond the budget, and a node has four such threads. So the size is a 32nd of `--memory`, and a small node keeps 16 MiB.
With two whole segments of each store in the block cache, the largest node took 1,255 MB against 784. Now only the last 16 MiB of an indexed segment stay there.
An index closes at 4 GiB of segments, as it did at 256 of the old size.

## What we got wrong

- **We thought that compressed heads needed a new format.** Only larger pages would, and they gain 6%.
- **We meant to let checkpoints come a third as often.** They compress to a sixth, so they can keep their pace, and a start replays no more than it did.
- **We blamed the zeros on too few spare files.** They were as many after the log had shrunk to a quarter. The likely cause is that a new node's log grows once to its 64 MB of slack. No run was long enough to show that they end.
- **Repair did not really work between replicas that store a file differently.** It was meant to, for versions of zstd, but no test had such replicas.
  A table of contents ends with its own CRC, so the CRC of the whole table is the same for every table. A peer's table of the same length therefore passed for the replica's own,
  the peer's longer blocks were written over it, and the repair never ended. The cache of tables was keyed by that CRC too. Both are mended, and no wrong answer could follow from either.
  A node that has gone back to `c4310433` still has the first fault, for a small compressed run whose table is damaged. It can make that run again from its segments.
- **We thought that 13 cores would carry the headline at 25,000 a second.** They did not, and so there is no clean figure for it.

## What is left

**A leader compresses within its turn,** which adds about 6 µs to its 35. That lowers the most that one controller can take, by a share that was not measured.
The commit `dfe3a18d` lets a leader whose thread is 80% busy leave its entries plain. It was not kept, since the machine was too busy to show its gain. Compressing in a task of its own would be the full cure.

The CPU of each change by itself was not timed either. The costs in the first table are from a profile, and from the pieces of real files.

In a profile of the small cluster, zstd takes about 23 of the 53 µs of the stores' threads, and clearing fresh pages 5. In applying, nothing is above 6 µs: waiting for heads to reach the processor's cache
takes 5, and the hash chains 4. We found nothing there that was worth its code.

Bundling requests saved 4 ± 3 µs in an earlier trial. It was not built. A bundle would also have to keep each payer's share of a link, and the simulator would have to look inside it to aim its faults.
Seals and commits are 15% of the plain log, so lists of them could now save at most some 150 bytes.

## How it is tested

Stores that keep their runs in different forms repair each other, even when their history is lost. The simulator draws that form anew at each start of a node, and its entries lie on both sides of the 512 bytes.
One scenario finishes an upgrade and cuts the power around the first compressed entry. The frozen folders of `c4310433` are upgraded, seen to have no compressed entry before the finish, and restored after it.
`lab/outside/check --workload witness --seconds 80 --seed 669724` passed from `c4310433` to a trial build with these forms, going back once and then finishing.
A first run began at `73d24434`, and its old nodes exited at the first compressed entry. That commit already founds clusters at protocol 27, so such a cluster cannot be upgraded one node at a time.

# Tails and ticks

**A store syncs each file every 512 KiB as it grows, and a node ticks less often the busier it is.** The first removed the long tail
at moderate load. The second makes waits short when there is CPU to spare. Neither brought the CPU near [its aim](history/results-one-machine.md).

| `skewed`, 30 ms links, 8,000 a second | p50 / p99 ms | The worst second's p99 | CPU µs each |
|---|---|---|---|
| Before: far links and the log tick every 2 ms, and a file is synced when complete | 76 / 97 | 119 | 907 |
| All tick every 1 ms | 71 / 86 | 121 | 829 |
| **And files are synced every 512 KiB** | **71 / 75** | **77** | 830 |
| No disk at all, as a bound: the data in `/dev/shm` | 70 / 74 | 74 | 719 |

Each is one run of 20 s at scale 0.2, on a 32-vCPU AMD EPYC machine. The last three followed each other, and had huge pages on. These are trials, and shorter than a published run.
The first was on another host, so its CPU does not compare.

## The tail
The p99 was 114 ms in the first published run, where the old node had 93. A timeline showed that most seconds had a p99 of 80, and a few had
100 to 120. So it was a stall and not a queue. The suspects were checkpoints, which encode a replica's state in its turn, growing
hash tables, and the disk.

We logged every turn, write and sync that took 6 ms or more. Checkpoints took 9 ms at most. The three bad seconds were just the three in
which a storage thread's sync took 19 to 44 ms, and in each of them the logs' syncs took nearly as long. A sealed segment or a run is
megabytes, and was synced at once. Every commit on that disk waited behind it. With the rule in `storage/src/files/folder.rs`, no sync took 6 ms.
RocksDB's `bytes_per_sync` is the same idea.

The contended workloads gained most, since a lane's transaction waits for several syncs. Five of six now meet their aim for the p99,
where [one did](history/results-contention.md), though those earlier runs also had a worse machine.

## The ticks
Far links and the log ticked every 2 ms however idle the node was. Now [everything shares one interval](packets.md), which follows the share of
their time that the workers are at work. At 62,000 a second for 14 s, a fixed 4 ms kept up at 378 µs. A rule that stopped at 2 ms
settled 56,100, at 437. So beside a long link there is a second doubling. Its thresholds are reasoned from those two runs, and were not tuned.
As built, and with read leases added meanwhile, the node took 434 µs at 50,000. Why that is not nearer 378 we did not find out.

## What did not cut the CPU
Three clusters ran at once, so that they met the same noise: three controllers on ten cores each, 18,000 a second for 14 s.

| Change | µs each, without and with | Kept |
|---|---|---|
| Huge pages for jemalloc (`thp:always`) | 405, 395 | No: a node grew by about 120 MB |
| And larger thread caches, with no eager purging | 405, 389 | No |
| On top of that, four arenas; or keeping freed pages for a minute | 372, 385; 372, 375 | No |
| A program waits up to 0.3 ms, or 20 ms, for a replica that is in its turn | 378, 357; 378, 347 | No: the p50 rose from 9 to 12 ms, and with 1 ms twelve controllers settled 45,800 for 56,100 |

**Huge pages were a wrong guess.** Run one after another, on a host that was slowly recovering from overload, they seemed to save a third.

**So was asking a neighbour for the time,** at least here. One question serves all the requests of a turn, and under overload there was one for ten transactions.
On many machines there is nearly one for each. It was left alone, since [safety rests on it](paused-clocks.md).

The profile is flat. The largest entries are copying (4%), the cache miss when a head is looked up (4%), and fetching heads ahead for a batch (2.5%).
Compiled programs are 2%.

## What is next
A replica's turn holds the lock that programs read under. When one replica is always in its turn, a program is suspended for each object that
it reads, and serving those lengthens the turns. A lone controller fell behind in this way at 25,000 a second, with 6.3 suspensions a
transaction and most cores idle. We expect that it needs heads which can be read during a turn. That was not built.

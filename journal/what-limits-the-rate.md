# What limits the rate

**Offered 85,000 a second or more, the machine is out of CPU, and its one disk is nearly out of bandwidth.** No setting that was tried changes that.
A profile-guided build saves 9 to 16% of the CPU. A node of four cores now has two threads for clients, where it had one.

## The problem

At `4a6b2460` the nodes used only 24 of 32 cores at their limit. We suspected the largest firm's leader, too few workers, or uneven placement. **All three guesses were wrong.**

A trial build of `179bcf9f` (`20a1462a`, with its script `lab/measure/trial`) timed every task's turns, each source of lag, and the bytes written to each sort of file.
Each figure is one run on 32 vCPUs (AMD EPYC), offered more than it sustains. Every run was checked, and nothing was wrong.

    hopwire bench --scale 0.2 --link-delay 30ms --members --tls --bulk --rate 85000 --warm-up 0 --seconds 24 --patience 3

| Question | Found |
|---|---|
| Where are the other eight cores? | The generator and the kernel have three. Five are idle or wait for the disk, and under three with a RAM disk. Yet workers wait 75 to 100 µs a trade for a core, so the idle time comes in scraps |
| Is a leader full? | No. The busiest is in its turn 55% of the time, and 73% at 84,000 a second |
| Is a node? | The busiest uses 7% more than the mean |
| What makes admission refuse? | The queue of programs, whose oldest waits 200 to 500 ms at times, while a task waits about 5 on average. A quarter of the programs wait over 10 ms. That fits the largest firm, which a fair queue serves last |
| And the disk? | It took 1,400 MB a second at first. In several runs it fell to about 650 after some 12 s, and syncs went from 20 ms at worst to 100 or 200. The rate then fell by a third or more |

| A trade takes, in bulk | CPU, µs | | It writes, on three replicas | KB |
|---|--:|---|---|--:|
| Workers | 239 | | The log | 5.0 |
| Stores' threads, on a RAM disk | 35 | | Runs of heads, which are not compressed, and their merges | 2.9 |
| Clients' threads (singly, about 70) | 37 | | Checkpoints, of up to 17 MB, twice each | 1.3 |
| The log's thread | 5 | | History | 1.2 |
| The generator, besides (singly, 57 to 72) | 28 | | All, with the rest | 11.3 |

Of the time in workers' turns, programs have 41%, leaders 24%, followers 19% and gateways 16%. A profile on four cores is flat: copying has 4%, and no function of ours has more than 1.1%.

**So five times the last release, taken as 120,000 a second, needs a trade of about 210 µs, and a disk of 1.4 GB a second or half the bytes.** Three and a half times with a request for each
is 84,000, which needs about 280 µs where it takes 360.

## What was tried

These were offered 95,000 a second for 14 s on a RAM disk, with admission steering to a lag of 200 ms and twice the room in slow start. Read a difference under 5% as none.

| Change, by itself | Settled a second | CPU µs | p50 ms | Verdict |
|---|--:|--:|--:|---|
| None | 84,174 | 315 | 354 | |
| 32 programs in a row, whose messages are handed over together | 81,782 | 324 | 375 | No gain |
| Ticks of 16 ms | 81,435 | 319 | 483 | No gain, and a longer wait |
| Five threads a node, and two for clients | 86,378 | 307 | 352 | Within the noise |

On the real disk:

| Change | Result | Verdict |
|---|---|---|
| That lag and that room, and 64 spare log files, at 85,000 | Nothing was late for 8 s, where a quarter had been in most of them. Then the disk slowed, and it ended worse: 81% of cold in time, for 87% | Not kept. Programs then wait the 500 ms after which they are launched again |
| Seven threads a node; three nodes of nine | 51,832 and 60,872 of 100,000, against 72,399. But the host withheld 108 CPU-seconds from each | Nothing shown |
| **Two threads for clients,** with a request for each trade | The one thread ran or waited for a core 98% of the time, and the busier of two 69%. Those runs differed in other settings too | **Kept.** Its gain in rate was not measured by itself |

## A profile-guided build

`scripts/build-trained` took under eight minutes on 32 cores. These are three alternating rounds of `179bcf9f`, with 12 controllers and 30 ms links. An audit by each binary found its record sound.

| CPU µs a transaction | `--release` | Trained | Saved |
|---|---|---|---|
| `skewed` in bulk at 66,000 a second, `--scale 0.05 --members --tls`, 10 s | 304, 299, 308 | 255, 255, 279 | 9 to 16% |
| `chain`, which it is not trained on, singly at 30,000, `--scale 0.01`, 3 s | 476, 507, 519 | 411, 401, 357 | 14 to 31% |

Its sustained rate was not searched for. It writes as much to the disk.

## One controller

With `--scale 0.02 --controllers 1 --nodes 3 --node-memory 3GiB` and no splits, it was offered 40,000 a second for 12 s. It settled 37,047 a second at 204 µs each, all in time for the first 9 s.
**Its leader was in its turn 98% of the time,** at 27 µs a trade, so that is its ceiling. The aim of 50,000 needs 20 µs.

Admission set no threshold, since the leader's turns of 40 to 70 ms stay under the lag that it steers to. A third were late in the last two seconds, and 0.9% of all had gone to the lane.
That may be how [an offer of 50,000 collapses](a-cheaper-replica.md#on-a-cluster), but it was not shown, and nothing was changed.

## The searches

`4a6b2460` was searched with `--find-rate`, in turn with `383fbcbf`, which gave 22,008, 26,172 and 24,000.

| | Sustained | CPU µs | Cold p50 / p99, ms | A second search, stopped early |
|---|--:|--:|---|--:|
| In bulk | 73,945 | 326 | 358 / 827 | 67,808 |
| Singly | 69,040 | 348 | 410 / 782 | 62,136 |

We expected more of `0da2b0b0`, and [got 62,525 to 65,714](history/results-of-the-join.md#the-headline), on a machine where `383fbcbf` did better than before. **A regression is not ruled out,** and the second thread for clients is among the changes.
The two commits were not run in turn. CPU a trade is the same, and the searches differ:

- `lab/measure/steps` ends at one failure, where `--find-rate` needs two.
- It never overloads the cluster first, so the balancer may split less. And it starts a generator for each run, with `--url`.

In bulk, 68,934 failed three times, with 87 to 97% of cold in time and a p50 of 311 to 367 ms. Bulk did no better than single requests, though it leaves more CPU free.
That fits spells of a slow disk, since 66,000 a second writes 750 MB. But those runs had no counters, so it was not shown.

## What is left

None of this was built, and the gains are estimates.

- Compress runs of heads: 2 KB less, for about 10 µs.
- Save only the outcomes that are new since the last checkpoint: 1 KB less.
- Let admission count a replica that never rests as lagging, however short its turns.

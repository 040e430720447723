# A node's runtime

**A turn hands over all its messages at once, the heap is in huge pages, and a very busy node ticks every 8 ms and wakes fewer threads.**
Each took 8 to 20% off a transaction's CPU. Tasks still have no home core.

| Change | Against | CPU µs, before | After | p50 ms after | A node's MB after |
|---|---|---|---|---|---|
| 1. Messages are delivered and queued for a whole turn, and the clock is cheaper | `53abc307` | 545, 476 | 475, 439 | 285, 283 | 800, 713 |
| 2. Huge pages | 1 | 475, 439 | 466, 417 | 289, 281 | 854, 867 |
| 3. And freed memory is kept for a minute | 1 | 475, 439 | 436, 426 | 279, 279 | 878, 890 |
| 4. And four arenas, with larger caches for threads | 3 | 436, 426 | 407, 409 | 281, 281 | 782, 777 |
| 5. Ticks of 4 ms, with slices of 1 ms | 3 | 436, 426 | 346, 385 | 311, 313 | |
| 6. Ticks of 8 ms | 3 | 436, 426 | 340, 352 | 367, 360 | |
| Not kept: each node pinned to five cores | 3 | 436, 426 | 396, 408 | 281, 283 | |
| Not kept: `SCHED_BATCH` | 3 | 436, 426 | 431, 453 | 283, 285 | |

These are two rounds, with the settings in turn, on a 32-vCPU AMD EPYC machine that ran nothing else. The host withheld some CPU during the first round's
first runs. Read a difference under 5% as none. No check found anything wrong.

    hopwire bench --scale 0.05 --controllers 12 --link-delay 30ms --members --tls --bulk --rate 36000 --seconds 7 --warm-up 3

Rows 5 and 6 forced the interval. As built, it reaches 8 ms only beside a long link, while the workers are at work for over 60% of their time.

## The problem

At 34,000 a second a transaction took 411 µs. HTTP had 37 of that, peers' sockets 31, routing 30, encoding 24 and waking 17. Each of those profiles is flat.
What they share is that a thread's memory is cold, and that much is paid for each turn: there were 3.3 turns for each transaction, and 8 ms ticks halve that.

- **Row 1** was not taken apart. Threads slept on a link's lock while another encoded under it (2.4 µs). Every message read three clocks (3.2 µs).
  And a task could be made ready by the first message of a hundred. The last was a wrong guess: the number of turns hardly fell.
- **Huge pages alone covered a third of the heap,** since jemalloc broke them up as it gave memory back. With the minute they cover four fifths of a node.
  That may be why they [once gained only 2.5%](tails-and-ticks.md). Together with four arenas they cost a busy node about 40 MB.

## Near the limit

These are three rounds of a later build, with fat LTO, on the same sort of machine and at 85,000 a second, which is just too much.

| Threads for each node | Open requests let in at once, for each thread | CPU µs | Cold within 2 s, % | µs that workers waited for a core |
|---|---|---|---|---|
| 6 | 256 | 330, 325, 334 | 89, 92, 92 | 185, 159, 165 |
| 4 | 256 | 317, 318, 310 | 87, 93, 94 | 90, 80, 73 |
| 4 | 2,048 | 308, 299, 309 | 96, 100, 98 | 77, 58, 63 |

- **`hopwire dev` now gives each of six nodes four of 32 cores.** With six there were 42 workers, beside 12 threads for clients and 30 for disks.
- **Admission's slow start refused trades that the cluster had room for.** Beside a long link a node has about 6,000 open at this rate. To grow to that took over
  a second, and a full cluster never works off such a backlog. The room there is now 1,024 for each thread. That is half of what was tried, since it is also
  what a sudden flood of heavy transactions gets in.
- That is probably also why [starved runs in bulk](many-sends.md) left trades unsettled: their backlog reaches admission at once. It was not shown on a starved machine.
- **The generator is late because it waits for a core,** 12 to 23 µs for each 22 that it runs. At 60,000 a second with four threads a node, that wait was 2 µs.

## A request for each trade

| Change | A second | Clients' threads, µs before | After | Generator, before | After |
|---|---|---|---|---|---|
| Bodies share writes, with row 1 | 36,000 | 99, 93 | 90, 91 | 66, 62 | 60, 61 |
| A busy node reads its clients twice a tick | 55,000 | 68, 71, 71 | 65, 65, 65 | 51, 52, 52 | 48, 49, 49 |

`h2` writes and flushes for each body of 256 bytes or more, so both ends now put a flush off while more is coming (`client/src/unhurried.rs`). We expected far more of both changes.
The second does not show in the nodes' total. With full batches a request still takes about 50 µs, of which the kernel has 5, `h2` 15, axum 8, and the send itself 19.

## The build

| At 60,000 a second, with 8 ms ticks | CPU µs | Seconds to build, all three at once |
|---|---|---|
| **`--release`, as it is** | 376, 301, 304 | 247 |
| One codegen unit | 303, 312, 281 | 395 |
| And fat LTO, which is `--profile dist` | 290, 290, 292 | 708 |

The host withheld CPU during the 376. So fat LTO gains 4%, which does not pay for that wait in every build.

Code in huge pages (`MADV_COLLAPSE`, on segments aligned to 2 MB) worked on one machine, and not on the one that measured. So its gain is unknown, and it was left out.

`scripts/build-trained` makes a profile-guided build. It [saves 9 to 16%](what-limits-the-rate.md#a-profile-guided-build).

## What is left

- [What limits the rate](what-limits-the-rate.md) is the whole machine's CPU, and then its disk.
- The larger room of slow start was not tried under a flood of heavy transactions.
- **A home for each task** was not built. Pinning whole nodes gained only 6%. Our guess at why: an attempt's state is touched a round trip apart, and has left every cache by then.
  A cheap trial is for a worker to prefer the ready tasks that it ran last, then programs, and only then other tasks.
- A send in bulk takes 27 µs of its HTTP thread at 60,000 a second. Its JSON is about 6 of that, and no other function is above 1.5.
- A checksum for each of a turn's parcels, and not for each message, would save up to 2 µs.

# CPU per transaction

This is what was tried while each replica was a process with one thread, up to ed27496. None of it came near the aim, which is why
a node now holds many replicas, on [a pool of workers](../a-pool-of-workers.md), and [throttles its links](../packets.md) where it used to rest.

**The aim** was 40,000 a second on one 32-core machine, at 300 µs of server CPU each.
**[The latest runs](measurements-of-the-old-node.md#the-sustained-rate) kept up with 40,000 six times of seven, and missed the CPU,** at 526 to 542 µs.
The machine below once kept up with 40,000 for 30 s, at 527 µs.
Before pacing it kept up with 20,000 and not with 30,000, and with pacing alone 30,000 took 720 µs.

Unless said, figures are from a 32-vCPU AMD EPYC VM (512 KB of L2 a core) that ran nothing else:

    hopwire bench --scale 0.2 --link-delay 30ms --rate RATE --seconds 5 --warm-up 3

Each row is **one run** of 5 to 8 s, so none is a sustained rate in the benchmark's sense, and the
host had other tenants. The same setting twice gave 669 and 685 µs, and kept up once. Read
differences under 5% as none. Waits are for cold transactions. Every run was checked, and none was wrong.

## First bottleneck: waking

At 8,000 a second a transaction cost 2,139 µs and 17.5 writes for its 18.7 messages. Nearly every
message had a turn to itself, and with it a write, an interrupt to another core, and cold caches.

So a busy node **rested** between turns. The rest blocked the thread.
Waiting on the sockets with a timer would not do, since every message would still wake it.

| Offered | Longest period, and messages a second at which it is reached | CPU µs | Writes | p50 / p99 ms | Kept up |
|---|---|---|---|---|---|
| 8,000 | No rest | 2,139 | 17.5 | 69 / 79 | yes |
| 8,000 | 4 ms at 16,000 | 2,047 | 17.1 | 71 / 81 | yes |
| 8,000 | 4 ms at 12,000 | 1,708 | 16.6 | 73 / 83 | yes |
| 8,000 `chain` | No rest | 2,535 | 27.6 | 78 / 105 | yes |
| 8,000 `chain` | **4 ms at 18,000** | 2,223 | 26.8 | 80 / 98 | yes |
| 8,000 `chain` | 4 ms at 12,000 | 1,831 | 23.2 | 88 / 101 | yes |
| 8,000, no delay | No rest | 1,966 | 15.7 | 14 / 32 | yes |
| 8,000, no delay | **4 ms at 18,000** | 1,968 | 16.3 | 12 / 38 | yes |
| 20,000 | No rest | 1,059 | 10.1 | 92 / 453 | yes |
| 20,000 | **4 ms at 18,000** | 989 | 10.2 | 85 / 108 | yes |
| 30,000 | No rest | 944 | 6.6 | 446 / 8,978 | no: 21,601 |
| 30,000 | **4 ms at 18,000** | 723 | 6.3 | 111 / 393 | yes |
| 30,000 | 4 ms at 12,000, twice | 669, 685 | 5.1, 4.9 | 119 / 326, 134 / 1,401 | yes, no |
| 40,000 | No rest | 1,339 | 5.8 | 8,258 / none | no: 15,185 |
| 40,000 | 2 ms at 12,000 | 729 | 5.0 | 293 / none | no: 29,908 |
| 40,000 | 4 ms at 12,000, while profiled | 797 | 4.7 | 434 / none | no: 26,766 |
| 40,000 | 8 ms at 12,000 | 545 | 2.9 | 156 / 6,324 | no: 37,110 |
| 70,000 | 4 ms at 16,000 | 2,460 | 8.2 | none | no: 8,344 |

Where it did not keep up, clients sent again after `overloaded`, and the CPU includes that.

A transaction waits about ten periods, so this is a trade, and the setting in bold is the cautious
end of it. At 12,000 the CPU is lower, but `chain` takes 1.38 round trips where 1.35 are allowed.
Longer periods are cheaper still, but admission takes a rest for a queue: it steers toward 40 ms of
lag, and a probe meets up to four rests. On a busy machine a 10 ms period had requests refused.

My first rule was to rest three times as long as the node had worked. I dropped it by reasoning:
where a write is dear and peers are many, a node is busy at a low rate, and would pay the whole wait
and gather nothing. Counting messages has a fault too: `chain` looks busier than it is.

**Rests lengthened the measured link**, since the probe shared the thread: 62 ms at 8,000 a second, 66
to 70 at 30,000. That flatters waits given in round trips. The injected delay also ends only at a
turn, which a real link would not, and that counts against us.

## Second bottleneck: one leader, and a flat profile

The largest firm's controller has a leader that does 5.7% of all the servers' work, where an even
share is 2.8%. It has one thread, so it is full when the cluster uses about 18 cores. At 30,000 a
second the cluster used about 20. To reach 40,000 the cost must fall to about 440 µs, or that
leader must get a second thread or shed its share of programs.

Its profile, taken on a busy Intel machine at 16,000 a second, has no peak:

| Part | Share |
|---|---|
| Running programs, with their reads | 20% |
| Applying the log: ledger, histories, hashes | 17% |
| HTTP/2, JSON and tokens, with their system calls | 15% |
| Judging prepares and outcomes | 15% |
| Reading and decoding peers' messages | 10% |
| Writing to peers | 4% |

Running a program costs 46 µs in a loop of its own, and about twice that here. The functions at the
top are the allocator's free list, `memmove`, `memcmp` and hash lookups. That suggests cache misses,
but these machines have no hardware counters to show it. The 300 µs came from adding up prototypes
that each ran alone with warm caches. I had guessed that pacing alone would come near it, because a
busy machine with 4 controllers fell from 630 to 344 µs. With 12 there are more hops and more links.

## What else was tried

All at 30,000 a second and 4 ms at 12,000, and all but the first with relaying.

| Variant | CPU µs | Writes | p50 / p99 ms | Kept up |
|---|---|---|---|---|
| Without relaying | 669 | 5.1 | 119 / 326 | yes |
| Relaying by region | 649 | 4.0 | 117 / 418 | yes |
| Fat LTO, one codegen unit | 605 | 4.3 | 106 / 139 | yes |
| jemalloc for mimalloc | 624 | 3.8 | 115 / 2,310 | no |
| Each node pinned to 4 cores | 646 | 4.0 | 115 / 1,229 | no |
| Each node pinned to 1 core | 826 | 5.2 | 146 / none | no |
| 6 generator threads for 15 | 643 | 4.1 | 110 / 438 | yes |
| Full rests from 8,000 messages, more relaying | 604 | 3.7 | 111 / 860 | yes |
| The same with fat LTO, at 40,000 | 552 | 2.9 | 136 / 3,604 | no: 37,422 |

- **Relaying by region** sent prepares and outcomes through the follower beside the gateway, so a
  node writes to 13 peers and not 21. A first run in overload looked like a large gain (587 µs
  against 797). Below overload it was 3%, for one more node that can lose an outcome. It is in the
  commit "Relay a busy gateway's prepares and outcomes through the follower beside it".
- **Fat LTO** gave 7%, and took the build from one minute to four. So it is not the default, but
  `cargo build --profile dist` has it.
- **Several replicas in one process** was not built then, which was the wrong guess. We reasoned that it would save sockets and syncs, and the kernel
  was only 20% of the profile at 40,000, the log's thread 1.4%. It would not help the one full thread.
- **A batched client protocol** was [built later, and saved 2 to 4%](../serving-clients.md).

These were kept on the strength of the profile, where each was 1 to 3%. None was timed alone, and
all the figures above include them:

- A module's initial zeros are no longer stored, copied and compared at each hop.
- A read decodes an entry only as far as its version, and a leader does not decode its own entries.
- Holds and proposals need no allocation unless shared, and messages are encoded in one buffer.
- The leader's notice of each commit is gone: a follower knows from its own sync.

## Third bottleneck: waiting for memory

**The replicas' own work fell by about an eighth, which is far from the aim.** That work is about 60%
of the busiest leader's thread, so the whole should gain some 8%. The machine was too busy to show it
on real processes.

Other builds kept its load at 60 to 150, and one binary's cost moved between 290 and 690 µs from
second to second. So the yardstick became this example, which is last in `9ad5f53`:

    cargo run --release -p hopwire-bench --example replicas

It runs six controllers on real stores in one thread, by a simulated clock, on `skewed` at 20,000 a
second with 100,000 objects a controller. There are no sockets, no HTTP and no disk under the log. To
compare builds, I let each load, and then had them share one core for the measured rounds, so that
they met the same noise. Ratios then mostly repeat to within 2%. Eighteen replicas in one cache are
colder than real ones, but a real leader's profile had the same functions at its top. The processor
is an Intel Xeon with 2 MB of L2 a core.

| Change | All replicas | The busiest | Kept |
|---|---|---|---|
| Heads lie in their table, short fields lie in place, ids are split and checked by bytes, and new objects are sorted only for a listing | −9% | −6% | yes |
| The SDK does not encode an object that equals its copy, and widens text four letters at a time | −1.4%, and 2% more bytes sent | −3% | yes |
| Each batch is looked over first for the heads that it will want | −6% | −8% | yes |
| Times move eight bytes at once, and a claim's bounds are short | −2.5%, and 3% fewer bytes logged | −2.5% | yes |
| Holders leave in constant time, and a leader keeps its unapplied commits as differences | −4 to 0% | −5 to +3% | the first half |
| **All that was kept**, with the protocol's changes of the same days, three times | **326, 318, 455 to 282, 276, 406 µs** | **28.6, 27.5, 39.0 to 25.0, 24.4, 36.8** | |
| wasmtime for wasmi, on top of that | −13, −14, −10% | −12, −11, −7% | later |
| jemalloc, glibc's allocator, or tcmalloc (without huge pages) for mimalloc | −1, −3, +9% | +3, 0, +15% | no |
| Binaryen inlining far more, or optimising for size | 0% | 0% | no |

The steps add up to more than the total. I did not find out how much of that is noise, and how much
the protocol's changes.

- **A head cost up to a microsecond to find**, which was a tenth of everything. I guessed that
  taking away the pointer to its bytes would cure that. It took a tenth still: the gain was in the
  allocator, which no longer frees a cold block at each append. What cured it was to ask for many
  heads in one short loop, so that their misses overlap (`owner/anticipation.rs`). Finding them, that
  loop included, then took 5%. The price of heads in place was a larger cache. They [now lie decoded](../storage-without-threads.md).
- **The guest's own code was a wrong guess too.** Most objects were encoded again for nothing,
  and leaving that out gained almost nothing. The interpreter's dearest step is a call, and most of
  that is two loads, so it seems to wait for memory as well.
- **wasmtime** was the largest gain that was left, at about 7% of a leader's thread. It bounds the stack
  in native bytes, so the depth at which a program is refused could have differed between an auditor's
  machine and a node's. It was taken later, once modules had [a count of their own](../metering-programs.md).
- **Differences for unapplied commits** saved a leader one read of each head. They assumed that
  writes commit in the order of their identifiers, which lending a hot object ended, and the gain was
  within the noise. They were dropped before they were published.
- **Huge pages** were in use already: mimalloc asks for them, and they held 80% of a node's memory.
  Since heads lie in their tables they hold 55%, a few seconds after loading. Telling mimalloc to give
  back only whole huge pages changed neither that nor the time.
- **Bytes on disk** are as they were. Hashes and ids are most of them.

What is left is flat. On the busiest leader of four controllers, as a real process at 9,000 a second:
programs 20%, judging 15%, applying 14%, HTTP 14%, system calls 11%, decoding 5%. Nothing in the
controller or the store is above 3% by itself.

## The pace again

With the replicas cheaper, the period was tried again: `skewed`, 30 ms links, one run a row, of 4 or
5 s unless said. The settings were switched in a running cluster (`scripts/trials` at
`8a6e463`), in a build that also had an early form of the ways to save packets. Compare rows only
within a group. In the third the host withheld 1% of the CPU.

| Offered | Longest period, and the rate at which it is reached | Settled | Cold within 2 s, % | CPU µs | Cold p50 / p99 ms |
|---|---|---|---|---|---|
| 40,000 | 4 ms at 18,000 | 39,986 | 100 | 511 | 128 / 213 |
| | 8 ms at 18,000 | 40,175 | 100 | 488 | 144 / 180 |
| | 8 ms at 25,000 | 40,011 | 100 | 505 | 137 / 229 |
| | 12 ms at 25,000 | 40,220 | 100 | 483 | 158 / 211 |
| | 8 ms at 18,000, and 6 ms between entries for 3 | 39,985 | 99.1 | 483 | 153 / 1,950 |
| | 8 ms at 18,000, and relaying from 100 votes for 300 | 39,942 | 100 | 498 | 149 / 238 |
| 52,000 | 4 ms at 18,000 | 47,964 | 93.0 | 486 | 237 / none |
| | 8 ms at 18,000 | 50,110 | 95.9 | 456 | 228 / none |
| | 4 ms, with no funnel | 46,026 | 87.3 | 492 | 238 / none |
| | 8 ms, with no funnel | 47,487 | 90.3 | 470 | 238 / none |
| 50,000 | 4 ms at 18,000 | 43,899 | 85.4 | 510 | 253 / none |
| | 8 ms at 24,000 | 48,319 | 95.8 | 463 | 241 / none |
| | 12 ms at 30,000 | 45,837 | 91.5 | 469 | 221 / none |
| 50,000 for 15 s | 4 ms at 18,000 | 41,504 | 80.6 | 565 | 324 / none |
| | 8 ms at 24,000 | 43,821 | 85.3 | 522 | 257 / none |

I had expected the 8 ms of the first table to take a quarter off the CPU again. **It took 5%.** By now
a transaction makes only 2 or 3 writes, so little is left for a rest to gather, and no pace will reach
300 µs. But 8 ms settled more than 4 in every pair under overload, and 12 was no better. So the period
rose from nothing at 15,000 messages a second to 8 ms at 25,000, or followed the old curve where
that was longer and [the link was long](../one-round-trip.md). The old rule and the new, as built, each on
a new cluster and before the ways to save packets:

| Offered | Rule | Settled | Cold within 2 s, % | CPU µs | Cold p50 / p99 ms |
|---|---|---|---|---|---|
| 46,000 for 15 s | Old | 40,482 | 87.6 | 552 | 232 / none |
| 46,000 for 15 s | New | 45,553 | 99.4 | 483 | 180 / 852 |
| 40,000 for 30 s | New | 39,950 | 100 | 527 | 141 / 260 |
| 8,000 | New | 7,941 | 100 | 2,260 | 70 / 80, with a link of 61 |
| 8,000 `chain` | New | 7,998 | 100 | 1,825 | 82 / 93, with a link of 63 |

`72e8036`, which has the ways to save packets too, did worse in one run each, while the host withheld
1 to 2% of the CPU. Of 44,000 a second for 30 s only 38,383 settled. At 8,000 the cold p50 was 71 ms,
and 87 for `chain`, which at 1.37 round trips is **over its 1.35**. Whether the host or the code is to
blame was not found out.

The longer period costs up to 20 ms of the median at 40,000. It was not tried on separate machines,
where a node that rests gives its core to nobody. Admission needed no change: a probe meets two
rests, 16 ms at most, and the gate calls anything under 25 ms calm.

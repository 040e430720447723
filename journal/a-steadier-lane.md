# A steadier and cheaper lane

**Decision.** A lane's limits follow its best recent batches. A hot mark lasts for as long as rivals keep meeting. A flood is refused before its programs run, where its object is known.
The lane's thread fetches its tables ahead, and renews less. [Batches in flight, and hand-overs on a guess](batches-in-flight.md), have their own entry.

| Option | |
|---|---|
| Limits from the last batch | What there was. Batches went 251, 3,027, 360, 3,291: each small one shrank the limits for the large one that had been gathered meanwhile |
| Larger fixed limits | Tried earlier. At 18,000 offered, 2,900 settled |
| **Limits from the best batch of the last seconds, unless a vote is slow or a voter silent** | Built. A full thread commits just what it runs, so the same measure bounds the queue |
| A mark of 10 s for any two rivals | What there was |
| A mark of 3 s, for three rivals | Built first, in `4ae8001f`. Three tests failed: a pair of rivals got no mark, and a very hot object lost its mark in a pause of four seconds |
| **Each meeting adds 1.25 s, up to 10 s** | Built |
| Refuse a resend by its key, before it runs | Not built. A resend seldom comes to the same gateway |
| **Refuse a message to a throttled object before it runs** | Built. It does nothing for `giant`, where only the program finds the busy object |

`contended` had a `Retry-After` of a second all along, which the clients obey. Only the benchmark ignored it, and resent within 20 ms. It now obeys too, unless it is `--impolite`.

## Measured

**The waits fell by a third. The rate of one rewritten object did not rise, and the aim of 30,000 a second is missed.** These are `trial` builds on a quiet machine with 32 cores: `73d24434`, and `a33fe6d4`, which is `59e573df`
with a switch for each change. That commit also has other work of the same days. Three figures are three alternating runs, and one figure is one run. Every run was checked, and nothing was wrong.

```sh
hopwire bench --scale 0.02 --controllers 6 --link-delay 30ms --members --bulk --patience 3 --warm-up 3 --seconds 4 --workload zipf --rate 500 --node-threads 2
```

| Median wait of the hot, ms | `zipf`, 500 a second | `rewrite`, 2,000 | `queue`, 2,000 | `zipf --hot-skew 0.6`, 1,000 |
|---|---|---|---|---|
| Before | 418, 420, 416 | 422, 424, 434 | 457, 457, 457 | 387, 385, 387 |
| Every switch off | 418 | 428 | 455 | 385 |
| Only hand-overs on a guess | 363 | 375 | 387 | 336 |
| Only marks by meetings | 416 | 428 | 461 | 371 |
| Only batches in flight | 332 | 338 | 367 | 328 |
| **All** | **272, 274, 274** | **277, 277, 277** | **307, 305, 305** | **268, 266, 268** |

`queue` misses the aim of 280. By reading, a pop finds its entries only in the lane and waits a round trip for their grants, and the pushes behind it wait too.

| Settled a second, with `--hot-share 1 --threads 4` | Offered | Before | Now |
|---|---|---|---|
| `rewrite --hot-objects 1` | 20,000 | 13,023; 13,240; 11,868 | 11,739; 14,119; 13,846 |
| The same, with every switch off; with only the steady limits | 20,000 | | 15,185; 14,666 |
| The same | 30,000; 50,000 | | 10,854; 11,908 |
| The same, `--impolite`, with a late generator | 50,000 | | 9,479 |
| `giant` | 14,000 | 9,978; 12,086; 8,706 | 11,852; 12,638; 15,192 |
| `giant` | 20,000; 40,000 | | 15,964; 15,092 |
| `zipf`, with the default threads | 30,000 | | 29,356, all in time |
| The same, `--impolite`, with a late generator: with and without refusing before the run | 60,000 | | 21,417; 18,908 |

- Under overload nothing collapsed, but one book settled only 79 to 86% of its median at 20,000, where the aim is 90%. `giant` kept 95%.
- The old generator resent at once and the new one waits, so part of the gain on `giant` may be the generator's.
- **The steady limits show no gain of their own here,** and batches in flight may cost one book a tenth of its rate. Both differences are within the spread of the runs. The changes to the thread were not timed by themselves.
- `skewed` at 50,000 a second had the same hot waits, 249 and 274 ms. Its CPU for each transaction was 362, 354 and 362 µs, and is 378, 368 and 372. That 3% was not traced to a change.

## What is left

- **A lane's rate follows the number of objects in a transaction.** `zipf` has four, and keeps up with 30,000. A trade has about a dozen, most of which nobody contends for. A tenth off each step will not double that.
  Either those objects must stay out of the lane, as when a busy object's leader votes last, or their reservations must be kept by other threads. Neither is built, nor are lanes on several cores.
- A leader that votes last could reuse the conditional seal of [batches in flight](batches-in-flight.md), as long as every participant can learn the condition with the directory alone.
- Why some workloads kept up with more at `ed27496` was not measured. By reading, that version finished a hot object's transactions at its owner, so on as many threads as there were owners, and reserved nothing else for them.
- The benchmark still has no shape with a large object that changes a little, or with wide transactions that a counter leads to.

## Where the thread's time goes

These are shares of the samples in the lane's code, on a busy machine. The first column is `giant` before the changes to the thread, and the second is one rewritten book after them, so they show the shape and not the gain.

| | `giant`, before | One book, after |
|---|---|---|
| Running the program | 7% | 7% |
| Telling the leaders what is wanted: asks, renewals and releases | 19% | 11% |
| Taking grants | 16% | 8% |
| Taking hand-overs | 14% | 16% |
| The rest of a run: its claims, its reservations, and joining the batch | 11% | 19% |
| Dividing the batch, and ending it | 13% | 19% |
| Decoding, which other threads do | 11% | 10% |

We had expected the program to matter. It is the dozen objects of a deal that cost: each is pinned, asked for, granted, renewed, applied, divided, committed, released and evicted, and most of those miss the processor's cache.

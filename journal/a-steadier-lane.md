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

# The life of a key

**Decision.** Only time in which a resend could have been served ends a receipt, and nothing ends the knowledge that a key was used. Only the object's controller answers for a key.
No node drops a date, or gives a final answer, by what it knew before the request came. [The promises](../docs/promises.md#the-life-of-a-key) state this once.

The hard case is a send with no date whose dated twin's receipt has expired. It has the same bytes as a new request, so an exact answer needs a trace of every key.
Only the chosen option was built, and the sizes are reckoned.

| Option | |
|---|---|
| Let a send with no date make the receipt that it finds last | It does nothing for one that was held until after the expiry |
| Refuse sends with no date from a caller that has ever given one | It costs no disk, but shuts out whoever uses both the command and curl |
| Search the history | Every such send would read all of it |
| Never drop receipts | 30 bytes of disk and 2.3 of memory for each key. The memory would be 2.6 GB a day on a node at peak |
| Keep a short hash and the record's address | It could give the first answer, for about 17 bytes. But a caller that uses a key again on purpose would be told `committed`, with nothing paid |
| Keep the hashes in the archive | Every such send would wait for a read of each run there, and fail while it is down |
| **Keep a short hash on the replicas' disks** | 10 bytes for each key, and no memory. A collision can only turn a send away |

## The problem

Testers broke exactly once in six ways. In each, one path had a rule of its own.

| Path | What it did |
|---|---|
| [The HTTP layer](bugs/woken-node-drops-dates.md) | Judged a date by a stale time |
| [The gateway](bugs/resend-rejected-after-a-rollback.md) | Answered for a key that an earlier version could have settled |
| [The leader's stopwatch](bugs/keys-expire-while-closed.md) | Counted time in which no resend was served. A tester of that fix found [one more such state](bugs/keys-expire-while-the-archive-is-down.md) |
| [The restore](bugs/resend-above-the-cut.md) | Expired receipts that it then asked members to use |
| [The look for a receipt](bugs/two-keys-become-one.md) | Took another key's |
| [The store](bugs/undated-send-beside-a-dated-one.md) | Forgot a key that a send of any age could still bear |

## Holding dated sends against expired keys

**Decision.** A dated send that finds no receipt is looked for among the used keys too, through a Bloom filter for each run, which is kept only in memory. A node gives those filters an eighth of its stores' budget,
newest run first, and a run that gets none is not consulted. So a new key reads nothing at any age of the cluster, and the refusal holds for a bounded number of keys.

The problem was [a library's call that paid again](bugs/library-pays-again-after-the-retention.md). Members choose their keys, so a node cannot tell a new one from an old one by its form.
To tell `n` such keys from all others without a read, and be wrong once in a thousand, takes at least 10 bits of memory for each. So no design has all three of a bound on memory, no read for a new key, and no limit on age.
The figures in this table are reckoned, for Tallyhall's peak on nine nodes: 4,400 first stops a second and 1.15 billion keys a day on each, and a new run of 73 million keys on each controller every 30 hours.

| Option | Gives up | |
|---|---|---|
| Read the runs, as a send with no date does | No read | After a month each send reads 24 pages of 32 KB, which is 3.4 GB a second on each node |
| A filter for every run | The bound on memory | 2.3 GB more on each node every day |
| Filters as far as they fit, and reads for the rest | No read, in the end | It passes any short test, and then becomes the first row. An upgrade would bring an outage months later, which is worse than the bug |
| One table on the disk for each replica, with one page for each look | No read | 4,400 reads a second would be bearable for good. It needs a new format, with merges that are divided by hash, and is the design to build if the limit must go |
| Each run notes each caller's greatest key, or keys begin with their date | Nothing, for keys that rise | Random keys, which are the usual advice, would need one of the rows above all the same. Runs that are already written have no such note |
| **Filters as far as they fit, and nothing for the rest** | The limit on age | Built. No format changes, and a cluster whose keys have not begun to expire builds no filter |

The first plan was the third row, until its reads were reckoned for more than a day.

**How it works.** A run gets a filter when the first of its receipts expires, which a job builds in one pass, since the run is sorted by the same hash. Until then every dated send reads a page of that run, so nothing slips through after a restart or a merge.
About one new key in a thousand passes each filter, and costs one read on a storage thread. The parts of a split share their parent's filters.

The vote knows only of receipts, so a replica that lagged by a whole retention could let a key through that it had never seen. One that is over a second behind the send's date therefore leaves the send a doubt, as it does for every send with no date.
The others add nothing to the send. [The model `expiry`](../lab/spec/src/expiry.rs) fails without that rule.

A first version called a send `key_expired` though it had been made in time, and only held up at its gateway. Two of the simulator's scenarios showed that, and such a send is `too_old` as before.

**What it costs.** `lab/measure/long-past expired --rate 15000 --seconds 8` ran the main job on one controller of three nodes with 30 ms links, whose past keys had all expired.
`trial` builds of `fffcc480` and `f033e54e` took turns on one machine of 32 cores. 58 million keys are a controller's day at Tallyhall's peak.

| Expired keys | CPU for each trade before, µs | After | Cold p99 before, ms | After | More memory on a node |
|---|---|---|---|---|---|
| 5.8 million | 430\*, 463, 454 | 502\*, 459, 466 | 179\*, 195, 199 | none\*, 194, 234 | 14 MB |
| 58 million | 540\*, 495, 530 | 477\*, 460 | 303\*, 205, 199 | 214\*, 215 | 118 MB |

The cost in CPU is within the spread of these runs, and does not grow with the keys. The lower figures at 58 million are no gain, since the change only adds work.
In the runs marked \* the host withheld 92 s and 164 s of processor time, and under 1 s in the others. One of them settled only 51% of its trades within 2 s, with 5.8 million keys and the new build. That did not recur, and its cause was not traced.
The last run at 58 million is missing because the measurement's own limit of 100 s ended it. Sends that arrive while a large filter is being built, as just after a restart, were not timed.

## What is left

The hashes grow without bound. A held send bears a token, so they could go once every token that was good in their time has ended. That was not built.

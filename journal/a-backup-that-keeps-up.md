# A backup that keeps up

**A busy range is read in spans of time, up to 16 at once. The fetching goes on while the offer is awaited, only the catalog's changes are fetched, and the nodes admit a backup's reads first. A folder's commit counts after one round of syncs.**

| Option for a busy range | Verdict |
|---|---|
| Larger pages | No. A page can cross the links between nodes, and a node holds all of it in memory |
| The node streams pages | Not built. It needs a second route, with flow control and failures of its own, and an older node would lack it |
| Divide the range's keys | No. Each part would read all of the range's blocks, and the backup's format never joins ranges again |
| Fetch the first page, and then all the rest up to its cut together | No. A beat would take two rounds, and the slowest page of each batch would stop the others |
| **A sliding window of spans of time** | Built, in `copier/src/read_ahead.rs`. It needs nothing new of the nodes |

## The problem

At full size, beside 150,000 trades a second, [a follower fell 90 s behind](where-the-time-goes-at-full-size.md#2-a-following-backup-fell-90-s-behind), held back by one range of a large firm. It saved in bursts, with idle seconds between them.
[The first mend](bugs/follower-of-many-controllers-falls-behind.md) only let a folder's commits overlap.

## The roofline

This is by arithmetic, for 150,000 trades a second, 60 ms between regions, and a backup's machine of 8 cores.

| Resource | Needed | To be had |
|---|---|---|
| The link and the disk | 165 MB a second, and twice that to S3 | 1,250 MB a second at 10 Gbit. The disk must be chosen for it |
| The thread that hashes and writes | 165 MB a second | About [650](backups-that-scale.md#keeping-up-with-74000-a-second) |
| All the backup's cores | Under one, at the 6 to 8 µs a trade that are measured below | 8 |
| The nodes' cores | One in all, at 7 µs a trade | 288 |
| One range with a quarter of the history | 41 MB a second | Before: 4 MiB in three or four round trips, which is 17 to 23 MB a second, and less by the time that the offer took. Now: 32 MiB in two, over four connections |
| The cut's age | 5 s | A beat of 0.33 s, a page and an offer of two round trips each, and one sync: about 0.6 s and the sync |

So no resource was short. The follower waited, for four reasons.

## What changed

**Spans.** Once a page has come back full, the history behind it is divided into spans that should each hold 2 MiB, by the density of the last page. A span that comes back full leaves a gap, which is asked for next. No span begins over 3 s ahead, so busy ranges get the most, and memory is bounded with no scheduler.
A follower takes its next cut from the time that the last answer told, since asking for a fresh one would leave one page in flight for a round.
Each page must still repeat the last transaction before it, to show that the cluster has not gone back. Spans therefore overlap by twice the longest pause that the last page had, and one that misses is asked for again.

**The offer.** A page may be committed only after a later offer has vouched for it, so no page was taken while the offer and the catalog were awaited. The writer now seals what it has, and commits only that.

**The catalog.** We had taken it for rare. But its version rises with every step of a move or a split, and at full size a dozen of those were under way at all times. Each step fetched all 96,000 tokens, and wrote them with two syncs, while no page was taken.
A node now sends only the tokens and log entries that have changed, with a digest of all tokens. If that does not fit, or the node is older, the whole catalog is fetched as before. A change of only the version or the number of controllers goes in the manifest.

**Admission.** A backup's reads waited in the queue of admission like any others, and ranked worse for each that it had open. So in an overload it was among the first to be refused, and spans would have made that worse. An operator's reads of `/v1/backup/history` now pass the queue. The permits to scan bound them.
Every page first waits for its cut without a permit, or the spans of one stalled controller would hold all of a node's permits.

**One round of syncs.** A commit synced its history and a draft of its manifest, renamed the draft, and synced the folder. With syncs of 4 s that is 8 s. The first round now also makes the draft's name durable, and a reader takes a draft whose history passes its checksums. The catalog and new modules go the same way.
A running commit locks its draft, so that a restore beside it takes nothing that may yet fail. The next writer finishes a draft that counts. `80eaa815` ignores drafts, so after a power cut it reads a whole backup that may be one sync older.

**Room for a slow bucket.** Uploads of 4 s at the full rate need 1.4 GB in flight, where 512 MiB were allowed. The bound now grows to 2 GiB while commits of that size end in time. That case has not been run.

## Figures

`lab/measure/backups follow`, with `trial` builds. Six nodes have 30 ms each way between regions, and the backup is 30 ms each way from every node, through `lab/measure/distance.py`. The cluster has 96,000 tokens. All data is in memory.

| One run each, on 12 cores of a busy machine: one controller at first, and 16,000 trades a second for 20 s | The cut's median age, s | Its greatest, s | The backup's cores |
|---|--:|--:|--:|
| Before | 3.58 | 13.64 | 0.17 |
| After | 0.96 | 1.86 | 0.12 |

The next runs are of `ecd05e02` and `7667ffe9` in turn, on 32 cores with nothing else. Three controllers at first were offered 60,000 trades a second for 20 s, which overloaded them in every run. The backup went to a folder. No answer was wrong.

| Run | Settled a second | The cut's median age, s | Its greatest, s | Core-seconds that the host withheld |
|---|--:|--:|--:|--:|
| Before, 1 | 47,000 | 9.77 | 22.05 | 1 |
| After, 1 | 45,000 | 2.15 | 3.99 | 5 |
| Before, 2 | 44,000 | 13.08 | 20.26 | 4 |
| After, 2 | 29,000 | 2.14 | **7.48** | 397 |
| Before, 3 | 31,000 | 15.04 | 16.15 | 174 |
| After, 3 | 38,000 | 2.98 | **6.05** | 209 |

The backup took 0.21 to 0.26 cores in each. The last column of a run after the change also covers the run to S3 that followed it.

These are all after the change, and each began behind, beside the load. S3 is `s3s-fs` on the same cores.

| To | Cores | Offered, and settled, a second | Caught up after, s | It then had, MB | The cut's greatest age afterwards, s |
|---|--:|---|--:|--:|--:|
| S3 | 12 | 16,000, all | 4.7 | 130 | 1.45 |
| S3 | 12 | 30,000, all | 5.5 | 508 | 1.83 |
| A folder, with 12 controllers and no tokens added | 12 | 20,000, all | 9.4 | 1,043 | 1.90 |
| S3, in three runs | 32 | 60,000, and 41,000 to 49,000 | 24.5, 25.5, 35.9 | 2,488 to 2,778 | 3.20, 1.62, 0.99 |

In the last row it caught up only about when the load ended, or later. So that row shows 80 to 100 MB a second beside an overload, and says nothing of the age under that load. We did not trace whether the nodes or `s3s-fs` set that rate.

With every sync of a folder taking 3 s, the cut became 3.4 s old, and with 4 s it became 4.4 s old, at a light load.

## What is left

**Beside an overloaded cluster that also lacked its cores, the cut became 6 and 7.5 s old,** in two runs of three. The median trade took 1 and 6 s there, and 41% and 61% of them were late.
We did not trace it. No cut can pass a vote that is still pending, and a range asks for its next cut only when it has the last, so by reckoning the age reaches twice the longest hold. Asking at every beat would halve that. The case has no test.

## Wrong guesses

- After a burst, every span that was already on its way missed the last transaction, and was asked for again in turn. A test of 40 pages took 15 round trips where 8 were expected. A page with no new transaction now ends the spans.
- The first try at that compared the page's length in time with the spans' width, which had by then doubled, and so never applied.

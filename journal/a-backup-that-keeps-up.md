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

## Wrong guesses

- After a burst, every span that was already on its way missed the last transaction, and was asked for again in turn. A test of 40 pages took 15 round trips where 8 were expected. A page with no new transaction now ends the spans.
- The first try at that compared the page's length in time with the spans' width, which had by then doubled, and so never applied.

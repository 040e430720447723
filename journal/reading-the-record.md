# Reading the record as fast as it is written

**Decision.** A reader asks for several spans of time side by side, and each request takes one date. For the feed, the node suggests where the spans should end. Nothing that nodes send each other has changed.

| How one reader gets past a round trip for each page | Verdict |
|---|---|
| A stream from one node | That node would decode and write the whole feed, which at 150,000 a second is several cores of one machine. It also needs its own rules for tokens that end, for memory and for proxies |
| The client cuts time into spans, written as times | A time is never `abandoned_history`, so a reader would go on through a restore without learning that it must undo anything. Each client would also need to guess the traffic's density |
| **The node suggests cuts, as identifiers** | Pages stay as they were, and spread over the nodes. A wrong suggestion costs only time. The clients compare strings, and work with older nodes, which suggest nothing |

The options were weighed by argument. Only the last was built.

## The problem

Every page needed the last one's cursor, and a round trip between regions for its date. A page of the present took two dates, one for its cut and one for its reads, and held its permit to scan during the second.
So the feed gave 7,000 to 19,000 transactions a second, and an audit left most of its cores idle.

## What was built

- **Suggested cuts.** A page knows how full it was, and suggests 32 cuts that should fill later pages to between 40 and 80%. The cuts are multiples of a power of two. Otherwise each page's suggestions would have another phase,
  and a client that takes the first cut beyond its last span would get spans of half the length.
  At first every page suggested cuts up to the present. The archive's tests then failed, since a page at a fixed cut was no longer the same on a later day. Now only a page that ends at a suggested cut looks beyond its end.
- **One date for a scan,** before it waits for its permit. Its reads need none of their own, so a permit is held only for work.
- **Waiting.** With `wait=true` the node looks again by itself, after 10 ms and then at up to 80 ms. That is still polling, inside the node. A node hears of commits only on its own replicas, so true notice would need a new message.
- **Slices for audits.** The bench's check already cut time into slices. That code moved to the audit's crate, and both use it. These clients understand identifiers and eras, so they need no suggestions.
- **Work beside the windows.** The audit's stores were merged and indexed between windows, and an export's part was encoded by two threads while the rest waited. Both now have threads of their own.
- **Histories** are numbered without gaps, so the Rust client guesses where the next eight pages begin. **A list by id** cannot be guessed. The node fills a page of up to 10,000 in several rounds, under one date.

## Figures

`lab/measure/readers` ran on eight cores, which six nodes and the reader shared, of a machine whose load average was 50 to 140 on 32 cores. Each cell is one run of a trial build, on copies of one record of 944,000 transactions.
The middle column has the new paging and [the cheaper scan](bugs/splits-multiply-the-cost-of-old-history.md), which were not measured apart. The last adds the threads beside the windows, and quicker hexadecimal.

| A second | Before | Spans side by side | Work beside the windows |
|---|--:|--:|--:|
| `hopwire feed` | No such command | 69,000 | 74,000 |
| Digest | 28,000 | 148,000 | 151,000 |
| Audit | 26,000, on 2.2 cores | 46,000, on 3.6 | 55,000, on 4.0 |
| Export | 25,000, on 1.8 cores | 31,000, on 2.1 | 44,000, on 2.7 |
| Entries of one history | 8,100 | 23,000 | 26,000 |
| Orders listed by id | 900 | About 7,000 | 8,400 |
| The feed in Python; in TypeScript | 2,200; 2,300 | | 7,700; 7,300 |

Leaving out the first 113,000 transactions, among which are the large ones that create the objects, `hopwire feed` read 115,000 a second. The nodes spent about 48 µs on each transaction of the whole feed, their idle work included.
The clients' figures include a quicker JSON parser in TypeScript, and in Python one step between threads for a page instead of one for each transaction.

The bench's check of 4.1 million entries took 6.4 s before and 4.3 s after. With the largest firm's controller split into 32, it took 44.9 s before and 5.9 s after. So it was bound by the cost of splits, and not by paging.

## What was missed

- **The audit is far from 300,000 a second on 16 cores.** It takes about 72 µs of CPU for a transaction here, so 16 cores could give 220,000 at best, and it kept only half of eight busy. Its profile is flat, with nothing above 8%.
  Five to eight threads ran in most spans of 4 ms, but each for only part of the time. The lock of a busy object's shard is the first suspect, and the machine's other work the second. It was not run on 16 cores.
- **An export** is bound by its rows, which pass through `serde_json::Value` and a `Bytes` for each cell.
- **Python and TypeScript** cannot decode the whole feed of a busy cluster. They keep up only with a filter.
- **A list** still looks up every destroyed id. At the earlier cut, where most orders are read from history, it took 20 s for 52,000, against 90 s before.
- With 43 controllers an audit has three slices for each, and a digest took 16 s instead of 6, on six cores instead of eight. Slices should go to the controllers that have the most to read.
- Indexes are still kept in memory and built again at each start, and `backup --follow` [fell behind at a high rate](readers-tried-from-outside.md#how-far-a-backup-is-behind) when that was first measured.

## A read at an old cut still takes a round trip

The data at an old cut cannot change, and the replica is in the region. The round trip is for the reader's token. A machine that was [paused together with its clock](paused-clocks.md) cannot tell that any time has passed,
so only a majority of the witnesses can tell it that its catalog lacks a revocation or a halt. [The threat model](../docs/threat-model.md) promises that nothing is answered before that.

| Option | Verdict |
|---|---|
| Trust the catalog for a second by the node's own clock | A paused machine would answer a token that was revoked an hour ago |
| Answer only for cuts at which the token was still valid | A stolen token would go on reading all of its firm's past, which is most of what there is to steal |
| **Keep the date, and share it** | Requests that wait together share one question already, and a page of any length now takes only one |

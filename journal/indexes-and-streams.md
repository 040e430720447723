# Indexes and streams

**Decision.** Each node follows its own controllers' committed entries, as a reader, and keeps index rows and recent changes in memory. The node that a client asks merges one part
for each controller, and checks again who may see each state. A stream that is older than memory is replayed from history. Nothing is written to disk, and commits do no work for any of it.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where an index lives | Memory, built again at each start | `fjall`, on disk. In a trial before this work an entry cost 62 to 64 µs against 10 to 16, and a page behind 199,800 ended rows took 125 ms against 0.1 |
| What a node indexes | Its own controllers | Everything: no questions between nodes, but each would read the whole cluster's entries |
| One map for a node, or for each controller | For each controller. It has its own cut, and is dropped or divided whole | One for the node: one seek for a page, but a move or a slow replica would concern all rows |
| When a page is read | The shard reads up to the page's cut at once, and is told to while the date is asked for | Waiting for the next 100 ms tick, which alone would miss the aim |
| Building an index | Pages of the kind, each at the shard's cut of the moment, skipping objects that changed meanwhile | One cut for all, which holds up the stream or makes cold reads of the past |
| Resuming a stream | Memory, and then history | A file every 20 s, grouped by member: 22 GB an hour for a node by the trial. History is needed anyway after a move or a restart |
| A slow watcher | Is cut loose from the hub, and [catches up with others that are behind](bugs/resuming-streams-starve-each-other.md) | Disconnecting it |
| A row that fails the second check | The page fails | Leaving it out, which is a wrong answer, and whose cursor could show another's id |

Only the first row was measured. **The problem** was that a member could not list its own orders, that keeping such a list by hand added 123 MB of history for 3,000, and that nothing was pushed.

## What it costs

By `lab/measure/indexes '--controllers 12 --link-delay 30ms' ...`, with six nodes, 4,000 members and the generator all on four cores of a very busy machine. One run each, so these are
indications. The round trip is 60 ms. Every event, and every page of the first row, was checked.

| Run | | p50, ms | p99 | Worst | Aim |
|---|---|---|---|---|---|
| `pages`: a million trades, no writes | A page of 100 | 111 | 134 | 175 | 140 |
| | A plain GET | 100 | 122 | 132 | |
| `streams --rate 2000`: 4,000 watching | From a send's answer to its watchers | 197 | 467 | 733 | 500 at p99 |
| | A page meanwhile | 262 | 375 | 447 | 140 |
| `streams --rate 6000` | From a send's answer to its watchers | 211 | 318 | 388 | 500 at p99 |
| | A page meanwhile | 282 | 343 | 355 | 140 |

The indexers took 19.9 s of processor time for a million trades on three replicas each: at most 6.6 µs for an entry with two rows and two watchers. A node counted 138 MB for its million rows.

**Under writes a page misses its aim.** A cut is final only when every vote below it is decided, and a commit takes about three round trips.

## What went wrong

- A fresh page that waited for a new index was told `cut_expired`, since the finished index began after the page's cut. It now takes a new cut.
- `index_too_large` is a 503, so the client asked again for all of its patience. It now gives up at once.

## When one member overfills an index

At first a node dropped its largest index, so one member's 600 long rows, under a budget of 200 KiB, failed the pages of another that had two. It now drops the largest shares. The options were reasoned, and not measured.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What goes | The largest shares, by the name that rows are listed under | A fixed part for each member, which fails a large firm while memory is free. Refusing the commit, which would make commits depend on the indexer |
| Who is charged | The name | The caller that made the row. That would also stop a member that names others, but an entry does not say who sent it, and its record may be on another controller |
| How sizes are known | By reading every row, only once the budget is passed. So an eighth is freed at a time | A count for each name, which every row would pay for, and which made-up names could swell |
| Trying again | The kind is listed into the same table, which serves the other shares meanwhile | A new table. All three replicas drop a share together, so every member would get `index_building` every ten minutes |

A member that names another can still overfill that one's share: `nor_does_one_that_makes_its_objects_under_anothers_name` is expected to fail. No fix has been built.
Those objects really are the other's, since the program let them be made, so a right page must list them whoever is charged. It would take rows on disk, or a scan of the whole kind for each page.

The model test covers trying again. On real processes it was watched once: a member destroyed 997 of its 1,000 objects, and ten minutes after the drop it listed the other three. Another's 76 pages around that moment all had its two objects.

## What is left

- 40,000 transactions a second has not been tried, nor has the headline been timed with and without this. With nothing declared, a node only compares one version number each second.
- A shard waits for pending votes on every kind, as the feed does. `scan::obstacle` could pass over those that change no indexed or watched kind, which would spare a quiet kind's pages that wait.
- The simulator does not run the indexer. Its logic has a model test, and faults are tested on real processes: splits, a move, and killed nodes, but no pauses, cut links or lost archive.
- Questions between nodes take no detours. They turn to another replica instead.
- A member that may name other owners or readers can still fill their shares. Building a large index has not been timed, nor has choosing what to drop, or a long replay.
- AssemblyScript and Rust programs cannot declare either, and `hopwire test` cannot watch.

# Long lines, short leases and crowded lanes, tried from outside

**Nothing was lost, repeated, reordered or answered wrongly. A line of heavy letters nearly stood still, and `hopwire letters` cut a script's list short. Both are mended.**
The tester wrote none of [the batches of letters](letters-in-batches.md), the shorter leases, the read-ahead or the side lanes.

## What is promised

| Promise | Judged by |
|---|---|
| A letter that is not cancelled arrives once, and immediate ones between two objects in order | A replay of the feed, with each line as a queue |
| A cancellation's answer is true, a refused letter changes nothing else, and a handler is told its poster | The same replay |
| All or nothing, and no tally passes its bound, in whichever lane | Each transaction's entries against a model, and `audit --sum` |
| An answer is saved, an abort changed nothing, and what begins after an answer comes after it | The clients' record against the feed |
| A leased read is of the latest version | Each read against the amendments before its identifier |
| Letters keep to their poster's quota, and delay no rival. A wrong guess of the read-ahead changes no verdict | Trials by hand, below |

How long a leased write or a backlog takes was not judged, since the machine's load was between 80 and 190.

## The runs

Each is `lab/outside/check --workload lines`, and all but the last are on a trial build from before the mends. Versions are deployed and controllers split all the while. Every row held.

| Seed | Links | Besides | Faults | Transactions | Letters |
|---|--:|---|--:|--:|--:|
| 634143 | 30 ms | Every node is killed under load, and the cluster restored | 8 | 45,103 | 14,590 |
| 699208 | 0 | Upgraded from `c4310433`, taken back, and upgraded again | 5 | 438,755 | 67,152 |
| 163148 | 10 ms | Homed placement, and faults aimed at the lane | 5 | 43,315 | 20,243 |
| 826520 | 60 ms | Whole regions are killed | 4 | 20,448 | 6,999 |
| 246370 | 20 ms | One request empties a pot that is too full to be reserved, and trades race to create objects | 4 | 42,404 | 12,961 |
| 883625 | 20 ms | The same after the mends, with a restore | 5 | 19,115 | 7,591 |

Two or three nodes committed batches at once in only 2% to 17% of the samples, and some of those were changes of leader. So side lanes were tried less than the rest.
The judge caught each of five changes to a true record: two letters swapped, one repeated, one dropped, a stale read, and half a trade.

## A line of heavy letters

One firm posted 400 letters of about 20 million fuel each on one line, with the default quota, 10 ms links and two cores. Two things went wrong.

- A lane pauses after each long run, so it returned most of the 32 that had come together. Now a long run narrows its line to as many letters as burn 64 million together.
- A returned letter's next try is dated later than all the letters behind it. Those went on following each other, used up the quota, and kept the first from its place. Now none follows while the first has failed.

| Delivered in about 14 s | Before batches | With them | Mended |
|---|--:|--:|--:|
| Handlers of 20 million fuel | 104 | 8, and 517 runs in vain | 102, and 30 in vain |
| Handlers that read 600 objects | 50 | 288 | 281 |

Each figure is one run, and the last column is of a test build. The first mend sent such letters one at a time. It was dropped before it was measured, since the second row showed that some long runs gain from company.

## The rest

- `hopwire letters | grep` saw only 1,000 letters, with exit code 0 and a remark on standard error. The list is now cut short only at a terminal.
- [Light letters can earn places for a burst of heavy ones](bugs/light-letters-earn-a-heavy-burst.md). That is open.
- A member counted through 270 small objects, with 830 of a rival's, of 30 KB each, at the ids after them. Its answer, hops and time were much the same as with nothing there. What the guesses cost its quota was not measured.

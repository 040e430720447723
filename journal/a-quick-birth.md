# A quick birth

**Decision.** Before it sets the bar, a parent's leader has its store sealed and indexed, so that the child has little to read at its start. That leader then claims the child's first term at once, with no trial,
and opens it in full. Programs that wait for the child are not tried again until the map has it. Nothing that is sent or stored changes.

| Option | Saves | Why not, or why |
|---|---|---|
| Hand the child the parent's heads in memory | 270 ms, and a cold cache | Copying them is a long turn of the parent, whose own half must not wait |
| Elect the child's leader during the bar, before it has a store | About 350 ms | A committed entry would no longer show that two disks have the child's state, on which confirming a split rests |
| Let the child inherit its parent's incarnations and fences | About 100 ms, with a claim made during the bar | A split that is replayed from an old disk would bring an incarnation back |
| **Index before the bar, and claim with no trial** | About 400 ms | Safety rests on the directory's judgement of the claim, as before |

## Where the time went

Six nodes with two cores for each region and 30 ms links, at 6,000 to 7,000 a second on a busy machine. One split each, timed by temporary prints.

| Step, in ms | Before | After |
|---|--:|--:|
| The bar, until the half has drained | 244 | 222 |
| The split commits | 69 | 78 |
| The child's folder is linked | 18 | 12 |
| The child's store opens | 268 | 28 |
| The replicas meet, and hold a trial | 247 | 24 |
| The directory grants the term | 96 | 103 |
| The term's first entry commits | 223 | 294 |
| **In all** | **1,165** | **761** |

The guess had been that the election was the slow part. The store's start was as slow: it read again up to 16 MB of rows that were in no run.

In the second run the last step included two turns of 47 ms, in which the child read its heads into memory. Those steps are now a quarter as long.
And the parent's nodes used a third more processor time in that second, since every waiting program was resumed at each tick: 14,557 times in all. Neither of these two changes was timed by itself.

## What trades see

`lab/measure/bad-days split --nodes 6 --controllers 6 --region-cores 2`, with the balancer off, and otherwise [as for the balancer](a-balancer-that-rests.md#measured). Each figure is the highest p99 of any one second's arrivals, in ms.

| A second | Before | After |
|---|---|---|
| 7,000 | Over 4,000; 1,556; 1,516 | 1,065; 1,040; 1,278 |
| 9,000, near the limit | Over 4,000, three times, with 85 to 91% of cold in time over 4 s | 1,303; 1,245; 1,147, with all in time |

**The aim of under a second is missed.** In the simulator, where work takes no time, the slowest trade takes 810 ms: the drain, the split's commit, the grant, the first entry and its landmark, and then the trade itself.
Real nodes add the store's start, a cold cache and the burst of all that waited. The rest would take one of the first three options above.

Since these runs a segment may hold 64 MiB, and much is added while one is indexed. So the leader now repeats that until under 2 MiB are left, for two seconds at most. This has not been timed.

## Why no model changed

The model of granted terms in `lab/spec` has no trials: any replica may claim at any time. So a claim with no trial is one of its behaviours already. The replica assumes the founding record, which was true when the split was ordered.
If the child has had a leader since, the directory refuses the claim. Which members entry opens a term does not bear on safety either.

# A balancer that rests

**Decision.** The balancer moves work only off a node that is near its limit, or onto one that is new. It pauses one controller at a time, unless the cluster is overloaded already.
It splits only where that brings more cores to the work. Lag no longer makes a machine count as slow, and fatigue is gone. This replaces the parts of [the first design](the-balancer.md) that say otherwise.

| When to move for load | Why not, or why |
|---|---|
| Whenever the shares are uneven, with fatigue to end it | The first design. It changed the map 14 times a minute on 36 machines, and each change costs a pause or a copy |
| A fixed rest of six rounds after each change | Tried. It spaced the pauses, but put a new cluster's first split off to 38 s, and the moves still never ended |
| Predict each node's busy time, and even that | Not built. A lightly loaded node's fixed costs hide its speed, and a simulated turn takes no time, so the simulator could not test it |
| **Only when a node is measured to be near its limit, the target is measured to have room, and the reckoned shares agree** | Nothing moves while all have room, or while all are equally full |

## The problem

Several workloads did better with the balancer off. Under a steady load with no lag it moved every lead twice in 45 s, and each round of moves raised the p99 from 236 ms to between 600 and 1,030.
In a new cluster it split three controllers in three seconds, and the worst second had 36% in time. After an overload on 36 machines it called 33 of them slow, because each had lagged in its turn.

## The rules

- **Near its limit** is a `busy` of 0.6, or 0.3 in an overload. Relief goes on to a tenth below that. The target must be at most 0.8 times as busy.
- **A node is filled** if it has under half of the usual number of replicas for its cores. Replicas are counted, so no shift of load sets this off.
- **A pause** is a split, or a change of a busy controller's preferred leader. Pauses are read from the map, so an operator's count too. The next needs two rounds of rest and of open admission.
  Nobody counts which controllers share transactions, so all that are not idle are taken to.
- **An overload** is three rounds of closed admission with no pause to blame. Waiting for admission to open would then wait for ever, so all that is due is done together.
  A part is split again after two rounds and not six. That splits a controller several ways with no change of protocol.
- **A busy leader's replica does not move for load,** since its pause would come whenever the copy ended. The lead moves first. A drain hands the lead to another member in the order that begins the copy.
- **Slowness** is what a byte of log has lately cost the node, over the median. It counts from 1.25, and in full from 1.5. It has no memory, and at most half of the nodes can be over the median.

## Measured

`lab/measure/bad-days` with `--nodes 9 --controllers 12 --region-cores 3 --threads 2 --scale 0.05`, data in memory, 30 ms links and `trial` builds. Before is `389b7aa9`, and the two ran in turn, three times each.
Three clusters shared a machine of 32 hardware threads, each on its own. Every run was checked, and nothing was wrong. The sustained rate was not searched for: at 11,000 a second the nodes used all their cores, and some runs were late
with no fault, so 7,500 is taken as 70%. After is `33f4b6fe`, which also has that day's savings of processor time, and does not yet have the nodes' states.

| At 7,500 a second | Before | After |
|---|---|---|
| `steady`, 48 s: changes of the map | 10, 7, 8 | 0, 0, 0 |
| Its highest p99 of any second, in ms | 827, 688, 643 | 297, 297, 299 |
| `join`, while three join: cold within 2 s | 99.01%, 99.71%, 99.94% | All, three times |
| Splits that the join set off | 1, 1, 1 | None |
| While three drain | All in time | All in time |
| Seconds to drain | 26, 29, 26 | 25, 31, 23 |
| `machine`, from its death to 6 s after its replacement | Late for 8 s in one run | All in time, three times |
| Seconds to replace it, of which 60 are the wait | 62, 64, 64 | 63, 64, 64 |

**A drain is no quicker,** although more may move at once. The three that leave are one copyset, so each of their groups makes three moves in a row, and the leads go one at a time.

At 11,000, with no room at all, the first version of this change (`502408d4`) was compared in the same way:

| At 11,000 a second | Before | After |
|---|---|---|
| `steady`, 55 s: changes, and the second of the last | 22 (54), 15 (41), 14 (46) | 7 (18), 7 (19), 10 (42) |
| Its cold within 2 s | 99.4%, all, all | All, three times |
| `join`: cold within 2 s while three join | 78%, 83%, 98% | 98%, 93%, 95% |
| And while three drain | 89%, 89%, 99.8% | 90%, 87%, 95% |
| Seconds to drain | 34, 27, 29 | 37, 42, 41 |
| `machine`: cold within 2 s until it is replaced | 97%, 98%, all | 93%, 96%, 99.96% |

So without room it was no better on those two days, and perhaps worse. Here a node that joins brings no cores, and a dead one's cores stay with its region. That version also [lifted its pace in an overload](one-pace-for-copies.md#what-was-wrong-with-the-old-pace).
It split once in every steady run, though no core was free. The likely cause is that a replica's busy time includes its wait for a core. That time is now scaled by the share of the processor that the node gets. Neither mend has been run at that rate.

Two more single runs used `3dfd073c`, on a machine that other work kept very busy. Both were checked.

- **Three controllers on six nodes and five shared cores, at 4,000 a second.** The old balancer changed the map 8 times in 22 s, with a cold p99 of 537 ms. The new one changed nothing, and the p99 was 234 ms.
- **A new cluster missed its aim.** It had one controller, nine nodes on twelve shared cores, and 14,000 a second. It was late from 7 s to the end at 30 s, and 68% of cold were in time. The generator was late too, by 358 ms at p99.
  The controller was split at 11, 18 and 26 s, but **no part ever left its three nodes.** Moves were ordered, and at least one was taken back because its controller was due to split again. So the splits brought no other node's cores.
  The next thing to try is to take no move back when the reason for the split is only that the controller is hard to pack.

**Not measured:** eighteen or more nodes, slow nodes, and whether any workload still does better with the balancer off. The twenty seconds of a new cluster are shown only in the model, whose moves take three rounds.

## What failed

These are from the model in `crates/balancer/tests/plans.rs`.

- **With leaders kept in place, growing from 12 nodes to 24 left 182 links in use,** where the test allows 168. Doubling and quadrupling the bonus for affinity changed nothing: the best target was busy with another copy, so a worse one was taken.
  Filling now waits for the best, which leaves 150. That made it slower, so three times as many moves may be under way while admission is open.
- **A node came to rest at 0.61,** and noise set off one more move 300 rounds later. A margin alone did not mend that. The spell had ended before the smoothed measurements showed its last move, and it now stays open for ten rounds.
- **Forgiving the first 1.25 of every machine's cost** left one of half speed at 0.75, where the others were at 0.58.
- **A controller of 12 times the usual work,** on 36 nodes at 70%, was in eight parts after 9 rounds, but its nodes were still overloaded after 20. Each sheds two replicas at a time. With 7 times it is over within 20.

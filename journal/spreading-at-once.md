# Spreading at once

**Decision.** The balancer relieves a node only if the bytes of log give it clearly more than its share. Being busy or lagging only confirms that, and a machine counts as slow only after a minute.
An overloaded controller is halved, and its halves again as soon as they have been measured. Each part has its own leader from its birth. The parts' followers are then copied off, before any other move and at five times the usual pace.
Nothing that nodes send or store changes. This replaces the parts of [the last design](a-balancer-that-rests.md) that say otherwise.

| Option | Why not, or why |
|---|---|
| Split into several parts in one entry of the log | Not built. It changes the map, the log and both models of splits. It would save one level of about 4 s, where the copies take 16 s |
| Let the directory choose the child's leader as it applies the order | Its replicas must agree during an upgrade, so that needs a gate, and the directory knows no loads |
| **Name the child's leader in a second command** | `Prefer` exists already. If that command is lost, the child is led where its parent is |
| Share the leads out after the splits | That was `leads.rs`, which is gone. Each change of leader costs a backlog |
| Move all three replicas of a part in one order | Not built. It keeps the copysets whole, but brings no relief until three copies have ended, and then changes the leader |
| **Copy followers only, one from each sender at a time** | No leader changes, and the first relief comes after one copy |
| Raise the least pace of all copies with the cores | Not built. Fast copies [made a region's return late](thirty-six-machines.md) |
| **Five times the pace, for a move off nodes that lag** | That lag lasts until the copy ends, so giving way to it gains nothing |
| Copy only the part's own rows | Not built, and [it is what now stands in the way](#what-is-left) |
| Smooth the machines' costs over a longer time | Tried, with a count of slow rounds. Moves still followed short spells, probably since a machine that was always a little slow had passed the count |
| **Take a machine's cost from its better rounds** | The lower quartile of the last 80. A spell of under a minute does not change it |

## The problem

[At full size](where-the-time-goes-at-full-size.md) a new cluster was late for 150 s. The entries for [the parts that stayed](bugs/parts-stay-on-three-machines.md), [the moves that followed noise](bugs/balancer-follows-noise.md) and
[the split during an outage](bugs/split-while-a-region-is-away.md) have the causes. One more is that the average node's `busy` there was about 0.4, which is just the figure for being near the limit. So half of the nodes were always due for relief.

## The least possible time

The largest firm's controller has about seven times an ordinary one's work, and needs about 1.3 threads of its leader. With two ordinary controllers beside it, its three nodes have 2.1 times their share.
Four parts are enough for the threads. We reckon that the three machines then need 6.2 of their 8 cores, and hosts withhold one. So at least one part has to leave each of them.

| Step | Seconds | How it was counted |
|---|--:|---|
| Seeing the overload | 3 | Three rounds of closed admission |
| Two levels of splits | 7 | Each takes up to 2 s of indexing and 1 s for the bar and the birth, and the halves are measured in between |
| Sending a part | 6 | 0.75 GB, which is a third of a node's disk after the loading. Eight pieces of 1 MiB for each round trip of 60 ms make 133 MB a second |
| Warming the copy's store | 8 to 10 | Five million rows. The newcomer serves only afterwards |
| **In all** | **24 to 26** | At the old least pace of 24 MB a second, sending alone took 31 s |

So 30 s is possible only if the first copies are enough. A second round of them ends at about 42 s. On 12 machines with controllers of this size, three copies took 16, 18 and 26 s from the order to its confirmation.

A part that lies within the largest firm has about 12,000 objects of its own, among the five million rows of its files. Such a store now samples 32 pages, and does not warm if under one row in 32 is its own.
That saves a core for several seconds on each of its nodes, and the warming after its copy. **This gain is not measured,** beyond 2 steps in place of 61 in the store's test. The 32 is a guess at what one read costs beside passing over a row.

## In a model of the full size

`crates/balancer/tests/full_size.rs` has 36 nodes of 8 cores and the costs above. Two or three machines at a time lack about half of their cores, mostly for under 30 s and at times for minutes. It loads the objects for 370 s, and then trades for twelve minutes.
It has no backlogs, so a pause costs nothing there, and "late" means only that a thread or a machine with its usual cores is full.

The model was written before the change, and was not tuned to the old balancer's result. That came out much like the real run: 40 moves during the loading for 46, and late for 101 s for 150.
The new rules were chosen on this model, so their figures flatter them. Each is the median of 20 seeds, with the worst in brackets. Every row below the fourth has all the changes but one.

| | Late until, s | Copies while loading | Copies in the first two minutes | Copies and changes of lead in ten more | Most replicas on a node |
|---|--:|--:|--:|--:|--:|
| Before | 101 (312) | 40 (49) | 20 (27) | 80 and 33 | 8 (9) |
| Before, with copies at 120 MB a second | 67 (714) | 49 (66) | 32 (43) | 115 and 51 | 8 (11) |
| Now, with copies at 24 MB a second | 53 (137) | 0 | 12 (15) | 4 and 1 | 5 (6) |
| **Now** | **26 (37)** | **0** | **12 (16)** | **3 and 1** | **5 (5)** |
| Only a node that keeps lagging is relieved in an overload | 55 (720) | 0 | 10 (14) | 4 and 1 | 5 (6) |
| A machine is slow after 8 rounds | 39 (180) | 30 (36) | 25 (34) | 69 and 14 | 5 (6) |
| Rounds in which it has stepped aside count in full | 30 (256) | 4 (8) | 15 (19) | 19 and 3 | 5 (6) |
| A warming child does not take its whole's time for a byte | 31 (41) | 0 | 13 (16) | 3 and 0 | 5 (6) |
| A sender makes two copies at once | 28 (41) | 0 | 12 (14) | 3 and 0 | 5 (5) |
| A child is led where its parent is | 27 (68) | 0 | 13 (18) | 4 and 1 | 5 (5) |
| A node's time counts though its share does not explain it | 27 (145) | 2 (6) | 13 (18) | 4 and 1 | 5 (6) |
| Any share over the mean is too much | 26 (37) | 0 | 14 (17) | 12 and 2 | 5 (5) |
| There is no limit on a node's replicas | 26 (37) | 0 | 12 (16) | 3 and 1 | 5 (6) |

The pace and the new rules each halve the time, and neither is enough alone. The model does not show the pace being steered only by the nodes that share a group with the sender, and nothing else has measured that.

## On real processes

Every run was checked, and nothing was wrong. All are `lab/measure/bad-days steady` with `--patience 4`, `trial` builds, data in memory and 30 ms links. The controllers are small here, so a copy takes 3 to 5 s.

**On 27 nodes of one core,** with 27 controllers, `--scale 0.1` and 21,000 a second for 50 s, the nodes used about 85% of their cores. The builds ran in turn on a machine of 32 cores that ran nothing else, but whose host withheld 3 to 6 of them.

| | Before, `aa6f4362` | After, `fffcc480` |
|---|---|---|
| Late trades, of 1,050,000 | 53,368; 4,890; 22,429 | 7,563; 2,929; 909 |
| In time in the worst second | 55%, 93%, 67% | 92%, 95%, 98% |
| Changes of the map | 23, 63, 46 | 42, 50, 49 |

**It did not come to rest in those 50 s,** and some seconds after the thirtieth were up to 5% late. With every node so full, a node that is given a fourth replica is itself over its share, and passes one on.

**On nine nodes of one core with one controller,** at `--scale 0.02`, other work shared the processor, and a trade's cost says how much. Before is `e62025fe`.

| A second | Before: cold in time, and µs a trade | After |
|---|---|---|
| 7,500 | 76.5% at 813, ending with 13 controllers | 80.3% at 840 with 10, in the first version. 99.99% at 875 with 5, once halves were moved apart first |
| 8,500 | 99.9% at 480; 98.1% at 574; 51.7% at 1,058 | 100% at 617; 89.1% at 723; 49.3% at 1,290 |

The second row shows no gain. The machine's speed varied more than the builds did, and the new build's trades were dearer in each pair, perhaps because it had spread the parts over more nodes.

**On 12 machines of 8 cores,** at 55,000 a second on 40 million objects, `fffcc480` moved nothing during the loading. It made one split at 12 s, three copies and one change of lead, and then rested. The split made 1,223 trades late, and the first 79 s had 1,300 in all.

**No run here had a controller whose own thread was the limit in an overload.** So the second level of splits in haste is shown only in the model. The simulator passed 220 fresh seeds on the first commit, and 400 on the last.

## What failed, and wrong guesses

- **That more parts are always better in an overload.** Where the three machines have no core to spare, each split only adds work, and calls off the copy that would have helped. The first version made ten controllers of one.
  Now a part is not split for packing while a strained node has both it and its sibling. At first that looked only at the node that was to be relieved, and a run then split both halves while a third node still had the two.
- **That the ordinary controllers beside a large one should wait for its parts.** They are as long to copy, and bring less. But their copies can begin 9 s earlier, and in the model waiting made it late until 38 s for 28, or 29 for 28 with one copy from each sender.
- **Parts were copied before they were measured,** and then called back to be split. A part now stays where it is for its first two rounds.
- **A new part looked twice as large as it was.** Its first rounds show at once that admission has opened, while the mean is smoothed. It is now compared with the same rounds' mean.
- **The last controller of a loading was split.** It had most of the cluster's work, which was very little. The fair share now counts as at least half of what a node can bear.
- **Nobody claimed a child's first term.** The parent's leader had heard whom the map named, and that node had not. The birth then waited 700 ms for an election. The named node now claims as soon as it hears.
- **A lead went to a node that was over its share already,** in the run on 12 machines, and that node was the weak point of every later fault. Outside an overload, a lead now goes only to a node that has room for it.

## What is left

- **A part's copy is of all its whole's files.** A slice of one firm has about a four-hundredth of those rows. A part that wrote its own rows into new files first could be sent in well under a second, but its past would have to be read from the whole's.
- **The first 25 s are late at full size,** since no cluster can know beforehand where its load will fall.
- **A weak node's work still falls on the two that share its groups.** The moves break up only the copysets that they touch.
- **A starved machine can still set off a split.** A tester once saw one at 700 trades a second, on five nodes at a load average of 100, about a second after a node was killed. That half was barred for 13 s. It was not repeated or traced.
- **A region's return is not timed at full size with these rules.** On the 12 machines its nodes were ready after 17 to 24 s, following an outage of 24 s.

# The simulator's judge looked between two moves of the directory

**Decision.** The product is unchanged, because it was not at fault. Before the judge gives a cluster its 10 s to drain, it now demands that the directory
has stopped moving and is spread over the regions as well as it can be.

| Option | Against | |
|---|---|---|
| Move the seats of time sooner | Three seats need two leases, or 12 s, in any order. Only two of the five may be silent at once | Impossible within 10 s |
| Confirm a move before its last seat speaks | A finished move would no longer mean that the directory can spare a replica, which a drain relies on | Not built |
| Let a seat that is given up willingly skip its silence | Nodes still hold the old keeper's readings, and order rests on those. It needs a new protocol and a new model | Not built |
| Let the balancer overtake an order that crowds the directory | A new leader plans nothing for four rounds, so the gap would only be rarer | Not built |
| Give draining more than 10 s | Every seed would be judged less strictly | Not built |
| **Demand a spread directory at rest, and then draining** | In such a seed the 10 s begin later | Built |

**Found by** seed 3850079598073 at `c4310433`, one of 1,600 fresh seeds. A move of the directory had not ended 21 s after the last fault, though every replica had caught up.

**What the trace shows.**

| At | What happened |
|---|---|
| 23.6 s | The storm orders the directory's three replicas into one region |
| 31.9 s | Every node starts again, which is the last fault |
| 38.3 s | The seats speak after their lease of silence, and that move is confirmed. Nothing is moving, so the judge finds the cluster healed |
| 39.9 s | The balancer orders two replicas out to the other regions. They leave with three seats |
| 41.1 s and 41.4 s | Two seats move. The third must wait, since the remaining three are a bare majority |
| 43.0 s | The audit has ended, and the judge's 10 s for draining begin |
| 48.3 s | The two seats speak, and the third moves |
| 53.0 s | The judge fails the seed |
| 54.4 s | Run on, the third seat speaks and the move is confirmed |

So the move was never stuck. It took 14.5 s. The directory's own scenarios allow a move 20 s, and the judge allows 25 s if it sees the order while it waits for the cluster to heal.
It missed this order by looking in the 1.6 s between two moves. [An earlier seed](../join-seeds.md#two-errors-of-the-storm) failed in a similar gap.

**The change to the test.** `await_directory_spread` runs only if the directory is moving, or if exchanging one of its nodes would spread it better. It then allows the 25 s that healing allows.
No limit, workload or seed has changed, and in any other seed it takes no step. With it, the seed's trace at `c4310433` is the same byte for byte up to the old failure, and the seed passes.
It also demands something new: before, a balancer that left the directory in one region failed no seed.

**Tests.** `balancing::a_directory_that_was_crowded_into_one_region_is_spread_again_in_two_leases` plays the scene, and holds the move to under three leases. With the old judge that scene failed with the seed's message.
`the_judge_notices_a_balancer_that_leaves_the_directory_crowded` stops the balancer, and expects the judge to fail.

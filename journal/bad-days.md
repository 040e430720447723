# Bad days on one machine

**Decision.** Only the absence of one of its own nodes, or a region's loss and return, puts off a full controller's split. The balancer tires sooner, and a stall does not refresh it. A repair has twice a move's pace.
The rule that shares a disk stays as it was released. [The results](history/results-of-the-join.md#bad-days-on-one-machine) have the runs.

## The changes

[Thirty-six machines](thirty-six-machines.md#what-is-left) showed the need for each. The causes were found by reading the code, and shown in the balancer's model, `crates/balancer/tests/plans.rs`.
That they were the causes on those machines is not proven.

| Change | Before | After | Where |
|---|---|---|---|
| The check reads today's ranges | 37 s | 10 s | 5.4 million requests after one split, on 32 cores, one run each |
| | 6.9, 7.1 and 7.1 s | 2.7, 2.7 and 3.0 s | A run of 1 s and its check, of 1.4 million entries after seven splits. In turn, on four cores of a busy machine |
| A group with a dead replica sends its checkpoint at twice the pace | Replaced after 72 s | 69 s | The same two runs. 60 s of each is the wait |
| A move for load is taken back if its controller is due to split | No split in 20 rounds | Split | The model, with copies that never end |
| A full controller splits while another's node is away or unready | No split in 20 rounds | Split | The model |
| A split clears its nodes of slowness | They stay rated at 51% | 100% | The model |
| Fatigue outlasts an unready node, and a shift of load of under 20 rounds | 64 moves in ten minutes, and 27 in the next ten | 35 and 13 | The model: 36 nodes of changing speeds, and a stall each minute |
| It also grows with each 0.3 moves for a node, and not 0.5 | 35 and 13 | 25 and 6 | The same |

The two real runs are `lab/measure/bad-days machine` of `179bcf9f` and `95c0722e`. Time ran out before a second pair, so **the replacement's gain is not established.**
Both made one split by themselves, and changed the map about as often: 33 and 36 times. One machine's rate does not reach the faults that the split's changes mend.

## The largest firm's disk

On 36 machines 7% of trades were refused in the last minute, and a third of the hot ones. The largest firm's busiest account is in a third of the hot ones, and the disks had 24 GB.
With large disks, joining and draining left the settled rate equal to the offered. That fits the guess that the disks were the cause and the drain a coincidence, but does not prove it.

| Option | Why not, or why |
|---|---|
| Stop no member while a tenth of the disk is free | Built, in `6b0f908d`. A lone firm could use 90% of a disk where it now has 50%. But so could a flood, for good, and the released version promises that it cannot |
| Count a member's bytes after compression | Segments mix the members, so it needs a count that nobody keeps. Not built |
| **Keep the rule, and size the disks by it** | [Sizing](../docs/sizing.md#room-for-the-largest-firm) now says how. The refusal already names its cause |

## Wrong guesses

- **That two thirds of six nodes' rate is two thirds of nine's.** A trade took 410 to 450 µs on nine nodes, and 326 on six at their limit. Twelve did not keep up with 56,700, so after the join the load was over four fifths of their limit.
- **That fatigue failed only because it was reset.** Mending that halved the moves. The rest came while it was still growing: after twenty minutes it had reached 2.7 of 5.
- **That a split is harmless once the controller's own nodes are heard.** In the model, one that had filled up during a region's loss was then split at the return. Splits again wait up to 30 s for that.
  The measured commit, `95c0722e`, lacks this wait.

## What is left

- **A region's return nearly stops the cluster for some seconds,** and the cause is not known. On 36 machines its worst second had 87% in time, and here 4%. There the region was cut off, and here paused, so it wakes
  with old requests in its sockets. Here it also catches up on the others' cores and disk. Pinning each region to cores of its own would tell those apart.
  A split ordered at the return is a third possible cause. The run has not been repeated since that was mended.
- **The stampede's receipts crowd out trades.** 230,000 a second were asked for, each in a request of its own, by a generator on the same cores. Trades ran at about half their rate until 3 s after the last.
- **The giant settles about 6,000 a second.** It is one object, so more lanes would not help it.
- **A split makes one second settle a third less,** with a p99 of 1.2 to 1.5 s. That dip came about 10 s into all but one of the runs at 46,000, each of which split once. The split's own time was not recorded.
- **Three machines did not drain in 55 s.** Two moves are under way at a time in so small a cluster.
- **A trade costs more on more nodes:** 332 µs on six with 16 cores, and 483 on twelve with 32. How much of that is thinner batches, and how much shared cores, is not known.

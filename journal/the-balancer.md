# The balancer

**Decision.** Work is measured in bytes of log, and a node's capacity in cores. Time is used only to find machines that are slower than
their cores suggest. One greedy rule moves leaders and replicas, and a controller splits only when it is too large to pack.

When it moves, and how it finds slow machines, [has changed since](a-balancer-that-rests.md).

| What to even out | Why not, or why |
|---|---|
| Replicas, by number | The largest firm's controller has several times the work of the others |
| CPU used | A machine whose host withholds half its time shows *less* CPU, and would be given more |
| How long work waits | Zero until a node saturates, and then so steep that it cannot say which move would help. Nothing would be ready for the peak |
| Time spent in each replica's turns | Batching makes a light replica look costly, and it is as noisy as the host |
| **Bytes of log, over cores, corrected by time** | The same on every machine, and steady under a steady load. So the moves come to an end |

## The problem

Every transaction passes through several nodes, so the busiest sets the rate for all. With a fixed layout, `skewed` sustained 80,000 a second on
24 machines where `even` sustained about twice that. And in one run of `even` a single machine, whose host was taking much of its time, held
the other 23 to 88% in time.

## How it works

Each second every node reports to the directory's nodes. The one that leads plans, and gives ordinary commands. All that is under way is in the
placement map, so the next leader carries on, and `hopwire status` can show it. No plan can be unsafe: a replica is deleted only once its group has
[committed its removal](../docs/architecture.md).

1. **Repairs first:** the dead, the draining, and groups that could lie in more regions. These go on while it is paused.
2. **A move must leave both nodes clearly below where the busier was.** So the largest shares only fall. It takes 1.4 times as much to begin as to go on,
   and an imbalance must last five seconds. A leader's move counts double, since nothing is copied.
3. **A move that needs no new link, or frees one, is preferred,** which keeps most copysets whole. Only one is under way for each six nodes.
4. **Below 64 KB of log a second, a replica is only counted.** So a light load moves nothing, and a new machine is filled all the same.

**A slow machine** is one whose threads spend longer on each byte than most, *including time waiting for a core*, while it is also busier than most. Its
capacity is divided by that ratio. Once relieved it looks well, so it is forgiven only by degrees: half in twelve minutes.

**A lost region is not replaced.** The two that are left already carry half as much again. Silence in a region most of whose nodes are silent
is not counted at all, so when it returns node by node, the stragglers have their full minute.

## On real machines

[The results](history/results-twenty-four-machines.md) have the runs. `skewed` at 100,000 a second on 24 machines, from the first layout:

| | In time | Replicas moved in the first minute | The first split |
|---|---|---|---|
| Nothing adapts | 69% | | |
| Leases alone | 73% | | |
| Leases, and as many moves as the nodes will take | All, after 50 s | About 80 | At 39 s, and the next ones at 49 and 115 |
| **Leases, few moves, and splitting first** | All, after 30 s | About 35 | At 13 s, and then at 22 and 31 |

Moves alone and splits alone were not run.

**A controller cannot split while it moves,** and the largest is often the best thing to move. We think that is why the first split came so late in the
third row, though no move helps a controller whose own thread is the limit. Now one that is due to split stays where it is.

**With few moves at a time, more links were in use** after growing from 12 nodes to 24: 178 in a model of that, where the test allows 168. Counting the
links that a move frees, and not only those that it reuses, mended it. Raising the bonus for reuse sixfold did not.

**It does not come to rest on busy hosts.** Up to eight of 24 machines were rated slow at once, and the ratings change from minute to minute. Whether the
moves that follow gain more than they cost is not known. At 120,000 a second they made nothing late.

## What failed

- **A replica that came back to a node was reported as damaged.** A job of its deleted store had made the folder again. The simulator runs a job whole, so
  it cannot put a deletion in the middle of one. The test that pins it uses a thread.
- **Twelve new machines made the twelve old ones look slow.** The usual cost of a byte was the median over all nodes, and an empty node has none. The old
  nodes were rated at 6% and emptied onto the new ones. Nodes with under half the mean work no longer have a say.
- **With one threshold, noise of 5% made a move every ten minutes** under a steady load.
- **Weighing every load, however light,** would have rearranged a fresh development cluster at its first requests.

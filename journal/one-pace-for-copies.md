# One pace for copies

**Decision.** All the checkpoints that a node sends share one pace. It rises by a quarter in each 100 ms in which it was the limit and nothing lagged, and halves when a lag of 20 ms is heard. Admission closes at 80 ms, so copies give way first.
It never falls below 24 MB a second, or 48 for a group with a dead replica, so a repair ends. While requests are held back, the balancer begins a third as many moves. A follower applies about 10 ms of log in a turn, and reads an imported checkpoint in by steps.

| Option | Why not, or why |
|---|---|
| A fixed 48 MB a second, or 96 in a repair | The first design. It is too slow for a large machine with room, and too fast for a small one without |
| Stop copying while admission is closed | A lasting overload would leave a group short of a replica for good |
| Send one replica's files from both survivors | Not built. Their manifests differ, and a store imports one at a time. A dead machine's groups are led by both survivors, and several are copied at once, so both send already |
| **Rise while nothing lags, and halve when something does** | It needs no setting, and uses the signal that admission does |

## What was wrong with the old pace

- **It held only for a busy group.** An idle group's leader had no timer to wake it, so it sent as fast as the link allowed, however busy its node was.
- **It was lifted when the other follower fell behind,** on the reasoning that the group then needs the newcomer. In an overload every follower falls behind. The first version of this change kept that test, and its
  survivors sent 80 to 107 MB a second while trades were late. Now the pace is lifted only if no other follower is being sent the log at all.

## Measured

In [the balancer's runs](a-balancer-that-rests.md#measured) at 7,500 a second, a dead machine's replicas were copied in about three seconds, by both survivors, at up to 111 MB a second from one. That is what the old pace gave too.
The replicas were too small for the pace to rise for long, so **its gain is not shown.** A turn's bound is in bytes, reckoned from 17 ms for each MB of rows on a busy machine, and the turns were not timed afterwards.

## What is not under the budget

A follower that the log still reaches is sent that log with a fixed window, of 4 MB for each round trip. That is at most 64 MB for a group. Adopting an imported checkpoint still waits for the disk within a turn.

# Progress during a fault

The simulator demanded progress only once every fault had healed, so it saw almost no stall. Now five seeds in 13 end with a fault that is
not mended for ten seconds, and work that does not need what failed must go on (`crates/sim/src/simulation/progress.rs`). That adds about
7% to the time for seeds. It runs alone, at a fifth of a seed's cost, with:

```
cargo run --profile sim -p hopwire-sim -- --no-storm --fresh 5000
```

## The faults
One or two strike at once, just after some node has taken a step of a commit. They favour that node, leaders, and the lane's host.

| Sort | Drawn from |
|---|---|
| Lost nodes | One, a majority, a group or a region. Killed, without power, or cut off |
| Broken links | Between nodes, groups, regions or any two sets. One way or both |
| A wrong clock | A monotonic one that is up to 30% fast or slow, or a wall clock that is 9 hours off |

## The demand
Plain and contended transactions, reads and letters go to every gateway and every controller. A request is **owed** if its gateway, a
majority of the directory and a majority of each controller that it needs all reach each other, directly or through one other node.
That is worked out from the fault alone (`reach.rs`). A directory replica with a wrong clock is not counted.

An owed request must settle within 5 s, and its letter must arrive within 5 more. That time starts 2 s after the fault at the earliest.
One that is made over 4 s after the fault must settle on its first send.

Seeds that draw tiny limits may be told `overloaded`, or by a tiny lane `contended`. The request is then sent again, and has 15 s. A courier
with one or two places gets a delivery's timeout more, each time that the letters which cannot go are enough to take them all. Where
timeouts were drawn, links are halved while some are broken, since those timeouts leave no room for a detour. Where they leave a
gateway no second try after one has met a silent node, a request may be sent again within its 5 s. So may one that a leap of time overtakes.

Links that flap or are throttled are not drawn, and neither are generated programs.

## What it found
On `9ad5f53`, 130 of 300 seeds fail it. On the code that had the detours, it found
[programs lost on idle links](bugs/programs-lost-on-idle-links.md), [a ring of one-way links](bugs/ring-of-one-way-links.md),
[a search for a lane that never ended](bugs/search-for-a-lane.md) and [the half-connected leader](bugs/half-connected-leader.md).

## Allowances that were taken back
| Commit | It excused | Now |
|---|---|---|
| `8f51214` | A lane's objects, for each batch that fell | No allowance. That took [a fix](bugs/lane-waits-for-a-deaf-leader.md) |
| `555720e`, `2c9537b` | Remembered hand-overs, for each that was returned | No allowance |
| `d6ad716` | Any number of letters being tried | No more than there are letters |
| `e6a7db9` | Any answer to a send that meets a leap | Only `too_old` or `unknown`, as promised |
| `da40470` | Holds, for 300 s, while letters arrive | No one hold may last 25 s |

Two stay, since the test's own limits cause them. A key that is about to lapse leaves a send too short a timeout to settle in
(`4e7e457`). And with room for two reads on a node, six auditors were seen to need 39 s for 1,400 reads (`2234d72`).

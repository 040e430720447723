# Two deciders that wait for each other

> Deciders were deleted in favour of [one lane for each program](../one-lane.md), in which no such cycle can form.

**Decision.** A decider gives up early if it waits for the hold of an older attempt that has a decider of
its own, and that hold is 300 ms old.

| Option | |
|---|---|
| Equal patience, 600 ms (before) | Both give up together, start again together, and are told `contended` |
| Plain wait-die: the younger never waits | Not built. A decider is meant to wait out older holds, which mostly end within two round trips |
| Less patience for the younger, from when it began to wait | Not built. If it arrives late enough, the two still give up together |
| **Less patience, from when the older took its hold** | The older commits at its first attempt, and the younger after it |

## The problem

Simulator seed 7005139 failed with "a healed cluster turned work away": every fault had ended, one client
made one call, and after 1.8 s it was told `contended`.

Its trace shows a letter's delivery beside that call. Each [finished at the owner](finishing-at-the-owner.md)
of a warm cell, and each held, by an ordinary vote, the cell that the other's decider needed. A decider waits
whatever its age, so each waited for the other. Both gave up after 600 ms, 22 ms apart. Both ran
again, and did the same. By then the call's time was up. No fault was needed.

Deciders have waited like this since `1ffd26b`.

## How it got past the checks

A cycle of a decider and a voter was known, and was broken by making the voter the less patient. The
comment said that every cycle has a voter in it, and nobody asked whether that was so. The models leave out waiting.
Storms must have met this cycle, but `contended` is a legal answer in a storm. Only the twelve calls after healing
have no excuse, and they go one at a time, so it took a letter that was still on its way.

## The test

`two_deciders_that_wait_for_each_other_both_commit` plays it with two requests, and without the rule one
is told `contended`. We expected the younger to commit at its second attempt. In one case it takes three.
The seed is kept too, though a seed's meaning changes with the code.

## Another way to the same complaint

Once the simulator could [pause a machine together with its clock](../paused-clocks.md), a fresh seed ended with a node
that turned away a lone request, 7 s after such a pause. A node takes its lag to be a probe's round trip less the shortest
ever seen. A probe that is out during the pause seems to take almost no time, and every later one then looks a
whole round trip late. Now a far shorter round trip counts only once a later probe has borne it out. A unit test pins that. We
found this by reading the trace, and could not run that seed again, since the code had moved on.

# A send that met a conflict, and then a leap of time, was told `contended`

**Status.** Fixed.

**In the joined node.** Fixed again: see [its dates](../dating-requests.md).

**Found by.** The simulator, and then a tester of recent fixes.

**How it showed.** Seed 2009630, one of 10,000. A send had lost once, and would have settled within a fifth of a second. Time leapt by
23 s, and it was told `contended`, where the promise is `too_old`. Nothing was applied.
After a first fix, three sends on real processes with 100 ms links were still told so. After a second, 8 sends in 48 leaps were,
all sent less than a second before `/v1/now` showed the leap.

**Cause.** A send that grows too old by losing to others is told of the contention. The gateway took any earlier conflict for that.
A leap also ends every hand-over, and a send that its lane returned with no time left for another try never got to be called too old.
And a gateway that had lost the directory before the leap was decided judged the send's age by the last time that it had heard.
Lastly, a send saw no jump if the first time that it was given already had the leap in it, though lanes and clocks were still getting over that.

**Fix.** It says `contended` only if the send's age by cluster time is what its own monotonic clock has seen pass.
Wherever a send would end `contended`, it ends `too_old` if time has jumped by more than half of the grace since a second before it came.
The gateway remembers that time for all its sends (`gateway/lately.rs`), so it does not matter what ended the try. A gateway without the time never says `contended`, [unless it has been told of the leap](unreachable-during-a-leap.md).

**Test.** `retention::nor_are_those_that_had_met_a_conflict_before_the_leap`, `nor_are_those_that_a_lane_returns_after_the_leap`,
`nor_are_those_that_come_within_a_second_after_the_leap` and `nor_at_a_gateway_that_has_not_heard_of_the_leap`, in the simulator.

**Cost.** A send that really lost to others, just as its node lost the time, is told that the directory is `unreachable`.
One that came within a second after a jump, and really lost to others, is told `too_old` if it has [no time for a later try](unreachable-during-a-leap.md).

# One witness whose clock jumped took the cluster's time with it

**Status.** Fixed.

**In the joined node.** Fixed again: see [its dates](../dating-requests.md).

**Found by.** Not recorded.

**How it showed.** In the simulator, one directory replica's monotonic clock gained a day in the six seconds between the decision of a
leap of 10 s and that leap. Cluster time gained the day, for good, which fires timers and ends tokens. The same happened without any leap
if that replica was cut off for a moment while a second was dead.

**Cause.** A witness that has reached its ceiling as a rule follows the others. In two cases it *leads*, and they must come up to it: when
a leap is due, and when it hears nobody and nobody else has been granted a ceiling. In both it started from its own dial, whatever that showed.

**Fix.** A witness makes a leap only within 3 s of its ceiling, and otherwise follows. One that resumes alone believes its dial only as
far as another witness's wall clock has seen time pass, or else up to the highest ceiling (`clock/src/walls.rs`). What counts is how far that wall
clock has moved, so it may be wrong. Order never rested on either rule.

**Test.** In the simulator's `wrong_clocks`: `nor_does_it_when_a_leap_is_due` and `nor_when_it_is_cut_off_for_a_moment_beside_a_dead_one`.
`witnesses_that_were_cut_apart_lose_no_time_even_if_the_wall_clocks_are_behind` keeps what was right before.

**Cost.** A witness resumes alone only once it has had a poll from another. If the other witnesses' wall clocks are set back during an outage,
it waits 2 s more, and time may resume behind by up to that outage. A jump can still gain the cluster some seconds, 9 at most.

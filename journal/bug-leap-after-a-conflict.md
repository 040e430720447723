# A send that met a conflict, and then a leap of time, was told `contended`

**Status.** Fixed.

**How it showed.** Seed 2009630, one of 10,000. A send had lost once, and would have settled within a fifth of a second. Time leapt by
23 s, and it was told `contended`, where the promise is `too_old`. Nothing was applied.

**Cause.** A send that grows too old by losing to others is told of the contention. The gateway took any earlier conflict for that.

**Fix.** It says `contended` only if the send's age by cluster time is what its own monotonic clock has seen pass.

**Test.** `retention::nor_are_those_that_had_met_a_conflict_before_the_leap`, in the simulator.

**Cost.** None.

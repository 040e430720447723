# A handler that reads at a rolling time starves in a lane

**Open.** Found by a tester of the core. No fix has been tried.

**How it shows.** With homed placement, a payment reads its own object as of `now()` less a day, and then changes it. Three clients got 1 commit and 27 to 30 `contended`,
and 1 of 20 timers had arrived after 41 s. With the time rounded to the hour, all settled.

**Cause,** from the code. A lane gives each run a new `now`, and keeps a past version by its object and its exact cut. So each run scouts for a copy that the next cannot use.

**Left to try.** Let a past version answer for every cut at which it holds. Or keep one `now`, far enough ahead, for a transaction that has scouted twice.

**Test.** Expected to fail, in `lab/cases`: `commit/rolling_window_starves_in_a_lane`.

# A handler that reads at a rolling time starves in a lane

**Open.** Found by a tester of the core. One fix was tried, and reverted.

**How it shows.** With homed placement, a payment reads its own object as of `now()` less a day, and then changes it. Three clients got 1 commit and 27 to 30 `contended`,
and 1 of 20 timers had arrived after 41 s. With the time rounded to the hour, all settled.

**Cause,** from the code. A lane gives each run a new `now`, and keeps a past version by its object and its exact cut. So each run scouts for a copy that the next cannot use.

**Tried.** Commit 89fa3a57 dated such a transaction beyond its scout's return, and kept that date for its batch. Each controller then committed 23 to 31 sends, and all timers arrived in 2 s.
But with spread placement its tester counted about 550 commits, where there had been 1,100 to 1,370, probably because batches were put off even for scouts that were local.

**Left to try.** Do that only after a scout has come back too late. Or let a past version answer for every cut at which it holds.

**Test.** Expected to fail, in `lab/cases`: `commit/rolling_window_starves_in_a_lane`.

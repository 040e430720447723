# A handler that reads at a rolling time starves in a lane

**Fixed.** Found by a tester of the core.

**How it shows.** With homed placement, a payment reads its own object as of `now()` less a day, and then changes it. Three clients got 1 commit and 27 to 30 `contended`,
and 1 of 20 timers had arrived after 41 s. With the time rounded to the hour, all settled.

**Cause,** from the code. A lane gives each run a new `now`, and keeps a past version by its object and its exact cut. So each run scouts for a copy that the next cannot use.

| Option | Result |
|---|---|
| Always date such a transaction beyond its scout's return | Commit 89fa3a57, reverted. Each controller committed 23 to 31 sends, and all timers arrived in 2 s. But with spread placement its tester counted about 550 commits, where there had been 1,100 to 1,370, probably because batches were put off even for scouts that were local |
| Let a past version answer for every cut at which it holds | Not built. An object that is busy today was probably busy a day ago, and then each version holds for less than a scout takes |
| **Keep the time that the scout was told, and date ahead only once that was missed** | Chosen |

**Fix.** The time that a scout was told is its transaction's *appointment* (`lane/src/lane/appointments.rs`), and the open batch takes that date if it still can. If not, the next appointment lies half as far
again ahead as that scout was away. Appointments that are close are made the same, so that they share a batch.

A scout that took under a millisecond is simply sent again. At first it too was given an appointment ahead. With spread placement and no link delay, the busiest controller of the case then committed 260 sends where the old build did 659.
It now did 633. The three were debug builds that ran side by side, once.

**A bug that the fix caused.** Its tester's handler read a day back, and then at `now()`. The scout waited for that second cut to close, and so missed every appointment: 5 of 18 letters behind such a one had arrived after 41 s.
A scout now waits for no cut above the one that it was sent for. It guesses those, and the lane drops its guesses. The test is `so_do_timers_that_go_on_to_read_at_their_now`.

**Cost.** A missed appointment costs one more run in the lane. A batch that keeps one is put off by at most the length of a vote, or 20 ms. [The figures](past-time-called-future.md#a-read-at-now-or-just-before) include a window of a day.

**Test.** `timers_that_read_a_day_before_their_now_all_arrive_through_a_distant_lane`, in `crates/cli/tests/processes/past_times.rs`, and the case `commit/rolling_window_starves_in_a_lane`, which was expected to fail.

# A run's steps never became short enough to end

**Status.** Fixed.

**Found by.** A tester, which was a language model, on the release build of `80eaa815`.

**How it showed.** With links of 30 ms and a handler that follows ten objects, a run had visited 0 of 560 accounts after two minutes.

**Cause.** Slowness never took a step below 25 objects. A step that timed out was sent again unchanged, and the next tenure began with 25 again.

**Fix.** A step that is unsettled after over a second is halved, down to one object. The shorter step names the same mark, so only one of the two can commit. The size is kept for the cursors' next start.
A short step grows back to 25 while it takes under 2 s, or one outage would leave a cluster with long links at one object a step for good.

**Test.** `jobs::steps_that_run_out_of_time_are_shortened_until_they_end`, and that of `crates/worker/src/job/sizes.rs`.

**Cost.** An outage now shortens steps, which take about a dozen steps to grow back to 25. One object that alone outlasts the timeout still stops its run, and `hopwire worker status` shows the error.

# Two reads a second fill the log with floors

**Status.** Open.

**How it showed.** Two GETs a second, by a member that owns nothing, make a controller log and sync hundreds of entries a second
on all three disks.

**Cause.** It keeps only the lowest and the highest. Once the lowest has passed, crates/controller/src/owner/desk/floor.rs logs a
floor every 2 ms until the highest has, though nobody waits for those. The fix for `future_cut_delays_others_reads` makes this
easier to cause.

**Fix.** Not tried yet. This is the plan. Keep the wanted times as a bounded set, and log a floor only when one of them has
passed.

**Test.** [`time/two_reads_fill_the_log_with_floors`](../cases/time/two_reads_fill_the_log_with_floors.py), expected to fail.

**Cost.** Not known yet.

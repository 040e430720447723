# Two reads a second fill the log with floors

**Status.** Fixed.

**Found by.** A reader of the code for time, letters and deployments who had written none of it.

**How it showed.** Two GETs a second, by a member that owned nothing, made a controller log and sync hundreds of entries a second
on all three disks.

**Cause.** The leader kept only the lowest and the highest floor that readers wanted. Once the lowest had passed, it logged a
floor every 2 ms until the highest had, though nobody waited for those.

**Fix.** It keeps the latest wanted time in each span of 2 ms, for at most 2,048 spans, and logs a floor only when one of them has
passed. So a read costs one entry at most. Two GETs a second now cost two.

**Test.** `floors::the_leader_logs_only_the_floors_that_readers_wait_for`, in the simulator.
`clock::reads_far_ahead_do_not_flood_a_slow_log` used this bug to fill its log from two reads. It now makes a read for every 2 ms,
and demands the same bounds.

**Cost.** A read may wait up to 2 ms for a later one in its span. Hundreds of reads a second can still cost hundreds of entries.

# A demoted node is ready as it wakes

**Status.** Fixed, [unless its clock stood still](#what-is-left).

**Found by.** A tester of the core.

**How it showed.** One of three nodes was paused for 5.5 s. All three answered `/readyz` within 13 ms of its waking, and another was killed. The directory had no leader 50 s later.
That happened in 2 of 7 runs, with pauses of 5.5 to 15 s.

**Cause, as read and not traced.** A replica knows of its demotion only from its own log. A voter is demoted after 5 s, but its witness's lease lasts 6 s, so in between nothing told it that it had been away.
Readiness was also as of the replica's last turn, which may be from before the pause.

**Fix.** A witness counts as having faltered once it has had no grant for 4 s, if since it asked for the last one it has also gone 2 s without hearing a majority of the seats.
Its next grant follows any demotion in the log. One that lets its lease run out for a leap is spared, or every leap would make all of them unready for 2 s.
And the readiness of the directory's replica lapses 3 s after its last turn.

**What failed.** At first the 4 s were enough by themselves. A tester slowed every sync of three nodes to 700 ms: all payments committed, but some node was unready in 32% and 67% of the samples of two runs,
and all three in 0% and 30%. Before, none was. A slow log delays grants but not polls, which is how it is now told from a pause or a cut. See `a_slow_log_makes_only_a_keeper_that_was_away_not_count`.

**Test.** `a_keeper_that_wakes_after_five_seconds_does_not_count_until_it_has_heard_the_log` was expected to fail, and passes. It shows the lease's part alone.
A test of the pause in the simulator passed without the fix too, and was dropped. The tester's script, with pauses of 5.2 to 5.6 s, stopped the directory in 1 of 3 runs before the fix, and in none of 3 after it.

## What is left
Both guards read the node's own clock. If a hypervisor stops that too, the node is ready from its waking until it hears a peer. A tester showed that in 4 of 4 pauses of 5.3 to 8 s, and killed another node
just then. The directory had no leader until that one was started again. Nothing is lost.

No rule on the node alone can mend it, since its state is the same as with no pause. `/readyz` would have to hear from the directory after each request came. That has not been tried.
`a_keeper_whose_clock_stood_still_in_a_pause_does_not_count_as_it_wakes` is expected to fail.

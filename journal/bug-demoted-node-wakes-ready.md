# A demoted node is ready as it wakes

**Status.** Fixed.

**Found by.** A tester of the core.

**How it showed.** One of three nodes was paused for 5.5 s. All three answered `/readyz` within 13 ms of its waking, and another was killed. The directory had no leader 50 s later.
That happened in 2 of 7 runs, with pauses of 5.5 to 15 s.

**Cause, as read and not traced.** A replica knows of its demotion only from its own log. A voter is demoted after 5 s, but its witness's lease lasts 6 s, so in between nothing told it that it had been away.
Readiness was also as of the replica's last turn, which may be from before the pause.

**Fix.** A witness counts as having faltered once it has had no grant for 4 s, since its next grant follows any demotion in the log. One that lets its lease run out for a leap is spared, or every leap would make all of them unready for 2 s.
And the readiness of the directory's replica lapses 3 s after its last turn.

**Cost.** A node of the directory whose entries take over 2 s to commit can be unready at times, where that took 3 s.

**Test.** `a_keeper_that_wakes_after_five_seconds_does_not_count_until_it_has_heard_the_log` was expected to fail, and passes. It shows the lease's part alone.
A test of the pause in the simulator passed without the fix too, and was dropped. The tester's script, with pauses of 5.2 to 5.6 s, stopped the directory in 1 of 3 runs before the fix, and in none of 3 after it.

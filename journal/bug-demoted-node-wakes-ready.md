# A demoted node is ready as it wakes

**Status.** Open. No fix has been tried.

**Found by.** A tester of the core.

**How it showed.** One of three nodes was paused for 5.5 s. All three answered `/readyz` within 13 ms of its waking, and another was killed. The directory had no leader 50 s later.
That happened in 2 of 7 runs, with pauses of 5.5 to 15 s.

**Cause, as read and not traced.** A replica knows of its demotion only from its own log. A voter is demoted after 5 s, but its witness's lease lasts 6 s, so in between nothing tells it that it has been away.
Readiness is also as of the replica's last turn, which may be from before the pause.

**To try.** Count a witness as having faltered once it has had no grant for 4 s, since its next grant follows any demotion in the log. That must spare a witness that lets its lease run out for a leap.
And let the readiness of the directory's replica lapse when it has had no turn.

**Test.** `a_keeper_that_wakes_after_five_seconds_does_not_count_until_it_has_heard_the_log` is expected to fail. It shows the lease's part alone.

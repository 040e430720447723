# A rolling restart stalled everything

**Status.** Fixed.

**Found by.** Who met it first is not recorded. The check of the promises from outside showed it.

**How it showed.** Restarting one replica of each group at a time, and waiting for `/readyz` as the documents say, stopped the
whole cluster for about a second, and contended work for 2 to 4 s.

**Cause.** A directory replica was ready once it could tell the time, which it learned from the other two. Its own witness stayed
silent for 6 s, so the next restart left one witness of three. A witness whose clock has jumped ahead is in the same state a
little later: it is outvoted, lets its lease run out, and is then silent until the others have caught up with it.

**Fix.** A directory replica is ready only while it shows a time, and is not far ahead of both others. [A node without the time is
not handed the lead](leader-without-the-time.md).

**Test.** In `crates/sim/tests/sim`: `broken_links::the_directory_can_be_restarted_as_fast_as_its_replicas_are_ready` and
`broken_links::a_directory_replica_that_has_run_ahead_is_not_ready_until_it_can_stay_so`.

**Cost.** A restarted directory replica is ready after 6 s, and no longer at once.

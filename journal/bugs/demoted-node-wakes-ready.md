# A demoted node is ready as it wakes

**Status.** Open. A fix was undone.

**Found by.** A tester of the core.

**How it showed.** One of three nodes was paused for 5.5 s. All three answered `/readyz` within 13 ms of its waking, and another was killed. The directory had no leader 50 s later.
That happened in 2 of 7 runs, with pauses of 5.5 to 15 s.

**Cause, as read and not traced.** A replica knows of its demotion only from its own log. A voter is demoted after 5 s, but its witness's lease lasts 6 s, so in between nothing tells it that it has been away.
Readiness is also as of the replica's last turn, which may be from before the pause.

**Tried in `cb918317`.** Count a witness as having faltered once it has had no grant for 4 s, since its next grant follows any demotion in the log. That must spare a witness that lets its lease run out for a leap.
And let the readiness of the directory's replica lapse when it has had no turn.

With it, the finder's script failed in 0 of 3 runs, against 1 of 3. But its tester found two faults, and it was undone, since slow disks alone are commoner than a pause and a death together.

- With syncs of 700 ms, some node was unready in 32 to 67% of samples, and all three in up to 30%, while every payment committed. Before it, none was. The 4 s ran from the asking, so two slow commits reached them.
- A node whose monotonic clock stood still in the pause still woke ready, 4 times of 4. No local clock can tell that.

**Left to try.** Have `/readyz` hear from the directory after the request came. That costs each probe a round trip.

**Test.** `a_keeper_that_wakes_after_five_seconds_does_not_count_until_it_has_heard_the_log` is expected to fail. It shows the lease's part alone.

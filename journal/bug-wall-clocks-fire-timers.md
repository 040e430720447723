# Wrong wall clocks fired timers

**Status.** Fixed while the cluster runs. Bounded at a cold start, where 3 days are still believed.

**How it showed.** Every wall clock was 29 days ahead for 25 s. An escrow that was to expire in a week was refunded, a token
was refused for ever, and cluster time stayed 29 days ahead.

**Cause.** Time leapt by up to 30 days whenever most wall clocks had agreed for 15 s.

**Fix.** No rule can tell that from a pause of every machine, so the cluster now errs by being late, which can be mended.
The directory's log adds up the leaps that nobody allowed. They may come to a minute, and the sum starts again after a day with none.
Beyond that, `hopwire status` and the logs ask for `hopwire leap`. The log checks each leap against the limit then in force.
A cold start cannot tell wrong clocks from an outage, and a cluster should come back from a long weekend by itself. So it believes
the directory's three wall clocks, if all agree, for 3 days and no longer 30.

**Test.** `wall_clocks_alone_move_a_running_cluster_by_a_minute_at_most` and `a_leap_of_over_three_days_waits_for_an_operator`.
The tests that demanded long leaps now give the operator's word first, and so do the simulator's storms, half the time, and `outside/`.

**Cost.** After every machine was paused with its clock for over a minute, or an outage of over 3 days, or a shorter one from
which a witness came back with a wrong date, or only after the other two had resumed, timers are late and tokens last longer until an operator acts. The roster has one more field (format).

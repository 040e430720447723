# Wrong wall clocks fired timers

**Status.** Fixed.

**How it showed.** Every wall clock was 29 days ahead for 25 s. An escrow that was to expire in a week was refunded, a token
was refused for ever, and cluster time stayed 29 days ahead.

**Cause.** Time leapt by up to 30 days whenever most wall clocks had agreed for 15 s.

**Fix.** No rule can tell that from a pause of every machine, so the cluster now errs by being late, which can be mended.
The directory's log adds up the leaps that nobody allowed. They may come to a minute, and the sum starts again after a day with none.
Beyond that, `hopwire status` and the logs ask for `hopwire leap`. The log checks each leap against the limit then in force.
A cold start cannot tell wrong clocks from an outage either. At first it believed the directory's three wall clocks for 3 days, so that a cluster came back from a long weekend on time.
That could still refund an escrow 3 days early. It now believes them for a minute, also [after an accepted loss](bug-time-goes-back-with-an-accepted-loss.md). After a longer outage the cluster serves at once,
from the time at which it had stopped, and asks for `hopwire leap`.

**Test.** `wall_clocks_alone_move_a_running_cluster_by_a_minute_at_most`, `a_cold_start_believes_the_wall_clocks_for_a_minute_at_most`,
`wall_clocks_that_are_ahead_fire_nothing_early_after_an_accepted_loss` and `a_leap_of_over_three_days_waits_for_an_operator`.
The tests that demanded long leaps now give the operator's word first, and so do the simulator's storms, half the time, and `outside/`.

**Cost.** After every machine was paused with its clock for over a minute, or an outage of the whole directory of over a minute, or a shorter one from
which a witness came back with a wrong date, or only after the other two had resumed, timers are late and tokens last longer until an operator acts. The roster has one more field (format).

# Wrong wall clocks fired timers

**Status.** Fixed. A cold start after over a minute now [starts closed](../frozen-rules-and-cold-starts.md#the-closed-cold-start), unless the cluster is set to trust its clocks.
A running one [closes too](open-with-its-time-behind.md), once it is that far behind. The rest of this entry is the first fix, and why that left the cold start open.

**Found by.** The developers had written it into the documents as an exception, and who met it first is not recorded.
A reader of the code for time who had written none of it showed it on real processes.

**How it showed.** Every wall clock was 29 days ahead for 25 s. An escrow that was to expire in a week was refunded, a token
was refused for ever, and cluster time stayed 29 days ahead.

**Cause.** Time leapt by up to 30 days whenever most wall clocks had agreed for 15 s.

**Fix.** No rule can tell that from a pause of every machine, so the cluster now errs by being late, which can be mended.
The directory's log adds up the leaps that nobody allowed. They may come to a minute, and the sum starts again after a day with none.
Beyond that, `hopwire status` and the logs ask for `hopwire leap`. The log checks each leap against the limit then in force.
A cold start believes the directory's three wall clocks, if all agree, for 3 days and no longer 30.

**Why the rest is left.** A cluster that was off for an hour, and one whose clocks are all an hour ahead, read the same disks and the same clocks. So no rule starts both on time.
A limit of a minute was tried, and undone, since it went wrong after *every* longer outage, with every clock right. Time resumed behind, so expired tokens worked. An escrow
that was then opened for an hour was refunded as soon as `hopwire leap` made up for an outage of two. After [an accepted loss](time-goes-back-with-an-accepted-loss.md), time went back.
The old fault needs three wrong clocks that agree to within a second. What remains is to serve nothing until an operator speaks, after any outage of over a minute.

**Test.** `wall_clocks_alone_move_a_running_cluster_by_a_minute_at_most`, `a_leap_of_over_three_days_waits_for_an_operator`,
`wall_clocks_that_are_over_three_days_ahead_fire_nothing_early_after_an_accepted_loss` and `a_cluster_with_right_clocks_comes_back_from_an_outage_on_time`.
`a_cold_start_does_not_follow_wall_clocks_that_are_all_an_hour_ahead` was expected to fail until the closed start.
The tests that demanded long leaps now give the operator's word first, and so do the simulator's storms, half the time, and `outside/`.

**Cost.** After every machine was paused with its clock for over a minute, or an outage of over 3 days, or a shorter one from
which a witness came back with a wrong date, or only after the other two had resumed, timers are late and tokens last longer until an operator acts. The leap then cuts short those that were set meanwhile. The roster has one more field (format).

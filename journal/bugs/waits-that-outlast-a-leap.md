# A gateway waited by its own clock for a deadline that a leap had passed

**Decision.** A gateway stops waiting for a lane soon after cluster time has passed the hand-over's deadline. A writer that waits for a lease also looks again after at most a second.

| Option for the hand-over | Against | |
|---|---|---|
| The lane answers a hand-over that is overdue | It may have run that hand-over and forgotten it, so it must stay silent | Not built |
| Stop waiting as soon as the deadline has passed | A lane that took the hand-over before the leap is about to answer. Without that answer the send can only end as `unknown` | Tried: the seed's send settled in 0.3 s |
| **Then wait for as long as one vote takes** | A hand-over that was ignored costs 0.6 s more | Built |

**Found by** seed 3968101081005 at `c4310433`. Nothing was lost. Cluster time leapt by 21 s, and a gateway that had not yet heard of it dated a hand-over by the old time.
The lane found the deadline passed, and rightly ignored it. The gateway waited by its own clock, for a timeout that a detour and its vague time had stretched to several seconds. So the send ended as `unknown` after 5 s.

## Other waits of the kind

These are the places where a gateway, a lane or a controller turns a cluster time into a wait by its own clock, or the other way round. They were found by reading.

| Wait | What a leap does to it | |
|---|---|---|
| A writer waits for a lease to end | If the lease's owner has leapt and the gateway has not, the lease seems to last as long as the leap. The send waited until its timeout | Fixed: it looks again after a second |
| A gateway waits for a run or a query | Its host drops it, since its deadline has passed. The gateway launches another after 0.5 s, as for any lost message | Left |
| A gateway waits for a run at a cut | The same, and the gateway tries again after 0.6 s and twice the first run's time, or up to 1 s more on long links | Left |
| An answer or a lane's decision waits for its commit's time | The wait is worked out again at each turn | Not affected |
| A lane keeps reservations for a batch that is being voted on | They may be kept until the vote ends, and not only until the clients have given up | Left |
| A controller leaves a recalled object without a lease | A new leader that has not leapt may do so for as long as the leap. Reads of it are then validated as usual | Left |

**Tests.** `leaps::a_gateway_stops_waiting_for_a_hand_over_whose_deadline_a_leap_has_passed` and `a_writer_waits_no_longer_than_a_second_for_a_lease_that_is_dated_after_a_leap`. Both failed before the fix.
The second forges the lane's answer, since no seed has been seen to reach that race.

**What failed.** The first fix for leases took it that none has more than the gateway's own term left, and cut the send's patience to match. But the lease's owner may run with a longer term.
Seed 2001974546003, the first failure in 800 fresh seeds, had a gateway with a term of 20 ms meet a lease of 0.9 s, and tell its client `contended`. Seed 76023444003 failed in the same way. The limit is now a fixed second, and shortens only the rest between two tries.
`a_writer_waits_out_a_lease_that_is_longer_than_its_own_nodes_term` failed with the first fix.

**Cost.** One comparison at each tick of a send that is in a lane.

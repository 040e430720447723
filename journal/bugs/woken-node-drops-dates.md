# A node that woke from a pause dropped the dates of sends, and paid them twice

**Status.** Fixed.

**Found by.** A tester of the transaction core, on real processes.

**How it showed.** Keys were kept for 60 s. A node was paused with its clock standing still, and 4,000 dated payments lay in its sockets. They were resent to another node,
and their receipts expired. The node woke, and paid 3,517 of them again. Lone sends did the same if their bodies came a second after their headers.

**Cause.** The HTTP layer dropped a date that was over 5 s ahead of the last time that the node had heard, taking it for a wrong clock's. After the pause that time was stale.
The send went on as undated, so its age counted from when a gateway took it. By then the node had learnt the time.

**Fix.** The HTTP layer judges no date. The gateway does, by the request's own time, which comes from witnesses that were asked after the request came (`Times::sent`).
No true date is above that. One that is over 5 s above it counts as none, so its key is remembered for good. A send whose date is ahead of the gateway's
guess of that time is not run on the guess.

The gateway also made every send at least as old as the last time that it had heard of. So a node that returned from a cut called new sends `too_old`.
A send's age now counts from its own date.

| Passed over | Why |
|---|---|
| Answer `too_old` to a date that is far ahead | A client that has been told a later time by another cluster would be shut out |
| Keep every date, and let the receipt expire as usual | A false date that is an hour ahead would make a copy that is held for an hour look new |

**Why no check saw it.** The rule lay above the simulator's line, and a test of the server asserted it.

**Test.** `a_date_that_this_node_has_yet_to_hear_of_is_not_dropped` in the server. In the simulator, `late_sends::a_date_that_has_yet_to_come_does_not_hide_a_pause`,
which replaces the server's test of that name, and `a_new_send_is_not_too_old_at_a_node_that_has_just_returned`. All three failed before.
`a_node_that_wakes_with_its_clock_behind_…` plays the scene itself. It passed before too, since the simulator has no HTTP layer.

**Cost.** No message or format changed. A resend that has only `Hopwire-Doubt-After` now counts as undated while it is in time.

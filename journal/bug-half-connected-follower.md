# One half-connected follower blocked its region

**Status.** Partly fixed. If no node can bear the follower's messages to its peers or to the directory, while gateways still reach
it, it still blocks its region. Such a follower should send programs home at once, to be launched in another region. That has not
been tried.

**How it showed.** A follower was cut off from its two peers, or from the directory during a deployment. Sends that came in
through its region waited, and got `unreachable`, naming its healthy controller, for as long as the cut lasted.

**Cause.** Programs go to the replica in their gateway's region, and it answered pings. It could not run them, and it could not
reach a sibling to pass them to, or lacked the new program.

**Fix.** The log and the catalog reach it [by way of another node](bug-broken-link.md).

**Test.** In `crates/sim/tests/sim`: `broken_links::a_follower_that_reaches_all_but_its_peers_stops_no_work` and
`broken_links::a_follower_with_no_link_to_the_directory_hears_of_a_deployment`.
`broken_links::a_follower_with_no_way_to_its_peers_stops_no_work` is expected to fail.

**Cost.** None beyond [that of the detours](bug-broken-link.md).

# One half-connected follower blocked its region

**Status.** Fixed.

**In the joined node.** Fixed again, once for the node: see [its peers and ways](../replacing-nodes-and-choosing-routes.md).

**Found by.** The check of the promises from outside.

**How it showed.** A follower was cut off from its two peers, or from the directory during a deployment. Sends that came in
through its region waited, and got `unreachable`, naming its healthy controller, for as long as the cut lasted.

**Cause.** Programs go to the replica in their gateway's region, and it answered pings. It could not run them, and it could not
reach a sibling to pass them to, or lacked the new program.

**Fix.** The log and the catalog reach it [by way of another node](broken-link.md). If there is no such way, it hands each
program, fetch and read back to the node that wants it done, which sends it to a sibling. It answers an errand by naming a sibling
as the leader. One that lacks a program and has lost the whole directory passes the program on.

**Test.** In `crates/sim/tests/sim/broken_links.rs`: `a_follower_that_reaches_all_but_its_peers_stops_no_work`,
`a_follower_with_no_link_to_the_directory_hears_of_a_deployment`, `a_follower_with_no_way_to_its_peers_stops_no_work`,
`a_replica_with_no_way_to_its_peers_costs_its_region_little` and `a_follower_with_no_way_to_the_directory_passes_on_programs_that_it_lacks`.

**Cost.** A new message, `HandedBack`, which changes the protocol. While the fault lasts, that region's programs go on in another.

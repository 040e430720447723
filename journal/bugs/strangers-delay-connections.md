# Silent strangers delay a node's connections to its peers

**Status.** Fixed.

**In the joined node.** Fixed again, once for the node: see [its peers and ways](../replacing-nodes-and-choosing-routes.md).

**Found by.** [The second hostile review](../a-second-hostile-review.md), by people who had written none of the code.

**How it showed.** Behind 3,500 silent connections to the peer port, a new one waited 8 s, and a node gives up on a handshake after 3.

**Cause.** The peer port has 1,024 places for handshakes, and a silent connection kept its own until it timed out.

**Fix.** When the places are all taken, the oldest handshake of the address that has most makes way, once it has had 0.2 s
(`crates/node/src/peer/unproven.rs`). The same wait is now 2 s on a busy machine. A flood of new connections that overflows the kernel's
backlog is still [outside the model](../../docs/threat-model.md#outside-the-model).

On the clients' port, strangers' first kilobytes are still under no ration. One of their own was tried and taken out: a firm's new connection
then waited in line with them, and `many_connections_get_a_member_or_strangers_no_more_turns_than_one` failed.

**Test.** `the_oldest_of_the_address_with_most_makes_way_but_not_at_once`.

**Cost.** None.

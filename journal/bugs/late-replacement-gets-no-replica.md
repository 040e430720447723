# A replacement that starts late gets no replica

**Found by** a tester of the replicas, on real processes.

**How it showed.** One of three nodes died, and its replacement started 15 s after `hopwire replace --no-run`. It said that it was ready, but never became a member. The next loss stopped payments.

**Cause.** After 10 s of the newcomer's silence the balancer ordered the group back onto the revoked machine. That order could never end, and a node that it left hosting a replica could be no heir.

**Fix.** No order is given onto a silent node. With no better heir, the first order stands until the newcomer starts. [Orders that end](../orders-that-end.md) has the rule, the other options and the costs.

**Test.** `orders::the_only_heir_of_a_dead_node_becomes_a_member_though_it_comes_late` in the simulator fails without the fix. The tester's case showed the bug before the fix, and not after it, in one run each.

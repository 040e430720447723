# The directory never moves again after a newcomer pauses

**Found by** a tester of the replicas, on real processes.

**How it showed.** A dead replica's heir was paused for 15 s, just after it got its vote. The dead node could then not be drained, and the next to die was not replaced.

**Cause.** The balancer took the move back onto the dead node, which the directory's log had already let go and would not promote. A moving directory got no other order.

**Fix.** No order is given onto a silent node, and the directory's orders are overtaken like a controller's. [Orders that end](../orders-that-end.md) has the rule, the other options and the costs.

**Test.** `orders::the_directory_moves_again_after_a_newcomer_has_paused_with_its_vote` in the simulator fails without the fix. The tester's case showed the bug before the fix, and not after it, in one run each.

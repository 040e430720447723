# Two losses during a move stop a controller

**Found by** a tester of the replicas, on real processes.

**How it showed.** One replica was being drained when the other two machines died. Nothing committed until an operator replaced both, though nodes were free.

**Cause.** The order wanted the newcomer and the two dead, so it could never be taken up. A moving group got another order only once it had taken up the last.

**Fix.** A wanted node that is given up gives way, whatever order stands. [Orders that end](../orders-that-end.md) has the rule, the other options and the costs.

**Test.** `orders::a_followers_move_ends_whichever_two_nodes_die_at_whichever_step` in the simulator fails without the fix. The tester's case showed the bug before the fix, and not after it, in one run each.

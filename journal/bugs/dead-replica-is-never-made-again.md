# A dead replica is never made again on four nodes

**Found by** a tester of the clients' record, on real processes.

**How it showed.** One replica was moving when another's node died. The controller stayed on two members for good.

**Cause.** The only free node was the one that the move had left. It kept its copy until the move was confirmed, which needed the dead member, and a node with a copy could be no heir.

**Fix.** Any node that is not wanted may be the heir, and one that has a copy is preferred. [Orders that end](../orders-that-end.md) has the rule, the other options and the costs.

**Test.** `orders::on_four_nodes_a_move_ends_whichever_node_dies_at_whichever_step` in the simulator fails without the fix. The tester's case showed the bug before the fix, and not after it, in one run each.

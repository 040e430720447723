# Two losses during a split stop a controller

**Found by** a tester of the replicas, on real processes.

**How it showed.** Two of a controller's machines died as a split was ordered. It stayed stopped even once both were replaced, though the third had every commit.

**Cause.** Only the parent's log can end a split, and it could not commit without new members. The map refused every move while the split stood.

**Fix.** A repair moves the parent and the child together. The parent forgoes a split that it has not logged, and otherwise its newcomers make the child from the log. Refusing to split a group with no leader would have left the race. [Orders that end](../orders-that-end.md) has the rule, the other options and the costs.

**Test.** `orders::a_split_ends_whichever_two_nodes_die_at_whichever_step` in the simulator fails without the fix. The tester's case showed the bug before the fix, and not after it, in one run each.

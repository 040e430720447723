# A drain beside a nearly full disk never ends

**Found by** a tester of the replicas, on real processes.

**How it showed.** One member's disk was nearly full. Neither another member nor that one could then be drained.

**Cause.** A move is confirmed only once all three members have the log, which the full one never would. A moving group was not drained.

**Fix.** A drain overtakes an order that has been taken up. A member whose full disk holds up a move is moved too, even if nobody drains it. [Orders that end](../orders-that-end.md) has the rule, the other options and the costs.

**Test.** `orders::a_member_with_a_full_disk_holds_up_neither_its_own_drain_nor_anothers` in the simulator fails without the fix. The tester's case showed the bug before the fix, and not after it, in one run each.

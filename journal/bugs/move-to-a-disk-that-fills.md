# A move to a disk that fills never ends

**Found by** a tester of the replicas, on real processes.

**How it showed.** A dead node's replica was being made on a disk that then passed its reserve. The group stayed on two disks, though another node had room.

**Cause.** A leader sends nothing to a nearly full disk, and the balancer took only silence for a stall. A disk that hangs did the same.

**Fix.** Nodes report that they cannot store, and after 10 s the replica goes elsewhere. The abandoned copy is dropped, and deleted without waiting for a third replica, or one large replica could fill every free disk in turn. [Orders that end](../orders-that-end.md) has the rule, the other options and the costs.

**Test.** `orders::a_move_to_a_disk_that_fills_goes_elsewhere`, with its twin for a disk that hangs, in the simulator fails without the fix. The tester's case showed the bug before the fix, and not after it, in one run each.

# A replica whose disk has hung is called ready

**Status.** Fixed.

**In the joined node.** Fixed again, once for the node: see [its peers and ways](../replacing-nodes-and-choosing-routes.md).

**Found by.** The developers, who admitted it in [Checked from outside](../checked-from-outside.md).

**How it showed.** A replica whose disk has hung takes no part in its group, for as long as that lasts. Yet it is `ready`, and its
group `ok`.

**Cause.** Readiness was `Group::is_ready`, which stays true once the replica has caught up after its start.

**Fix.** A replica is ready only if, within the last 3 s, it had a leader and was keeping up with it (`Group::is_taking_part`). One whose
disk has stalled drops heartbeats, so this covers it, and also one that is cut off or has fallen behind. `hopwire status` names a
stalled disk. `Group::is_ready`, on which reads, reports and the witness depend, is as it was.

**Test.** `broken_links::a_replica_that_takes_no_part_in_its_group_is_not_ready`, in the simulator.

**Cost.** The last replica of a group with no majority is not ready either, though it still serves as a gateway.

# The status gives up a group that can heal

**Found by** a tester of the replicas, beside the [orders that never ended](../orders-that-end.md).

**How it showed.** With two of a controller's nodes down, `hopwire status` said that it could not mend itself, and advised a halt and a restore. It also called a
group `DISK FULL`, and said that it took no new work, while it committed.

**Cause.** Any group that had lost a majority counted as lost, though one replica of a controller is enough. And any full disk marked all its groups, though a group goes on without one.

**Fix.** An outage now says whether a replica with every commit is up, and whether the balancer has a node for it to fill. A restore is advised only without the first, and an operator is
called only if either is lacking. A group is `DISK FULL` only if it needs the full disk, and is otherwise `degraded`. It costs two more fields in `/v1/cluster`.

**Tests.** `membership::status_advises_no_restore_while_a_controller_can_mend_itself_from_one_replica` and the last step of
`full_disk::two_nearly_full_disks_refuse_new_work_until_there_is_room` fail without the fix, on real processes.
The server's `a_controller_mends_itself_only_with_a_replica_that_has_all_and_a_node_that_has_room` has the other cases.

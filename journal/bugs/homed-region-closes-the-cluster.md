# With homed placement, the reboot of one region closes the whole cluster

**Status.** Open. Nothing is lost, but no controller serves until an operator confirms the history.

**Found by.** [A tester of the closure after reboots](../trying-to-break-the-closure.md), who had written none of it.

**How it showed.** In a cluster of nine nodes, one region of three rebooted and returned. The controllers of the other two regions were then closed too.

**Cause.** Homed placement keeps a controller's three replicas in one region. If all three reboot, their disks may have gone back in time, and [the closure](../reboots.md) is one state of the whole cluster.

**What could mend it.** The closure could hold only that controller. It has not been tried. A transaction that the controller has lost may have left its other half elsewhere,
so the other controllers would serve while the cluster might have to be restored.

**Test.** The case `replicas/reboot_of_a_homed_region_closes_the_cluster` is expected to fail.

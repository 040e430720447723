# With homed placement, the reboot of one region closes the whole cluster

**Status.** Open. Nothing is lost, but no controller serves until an operator confirms the history. That the rebooted region needs an operator is a limit. That the other regions stop too could be mended.

**Found by.** [A tester of the closure after reboots](../trying-to-break-the-closure.md), who had written none of it.

**How it showed.** In a cluster of nine nodes, one region of three rebooted and returned. The controllers of the other two regions were then closed too.

**Cause.** Homed placement keeps a controller's three replicas in one region. If all three reboot, their disks may have gone back in time, and [the closure](../reboots.md) is one state of the whole cluster.

**Why an operator is needed.** A controller with three live replicas commits on their disks alone. In one run the region loses power. In the other its machines take one more payment, between two of their own objects, and go back to snapshots from just before it.
No machine outside the region has heard of that payment, so every node reads the same in both runs. A rule that serves in the first loses a payment in the second.
Only a disk outside the region could tell them apart, if every answer waited for it. That is the round trip between regions which homed placement exists to avoid, and spread placement already offers it.
Nor does homed placement bear the loss of a region in any other way: that region's controllers are down for as long as it is.

**What could narrow it.** The closure could hold only the rebooted controllers. That would be as safe as the outage itself, during which the other controllers served. It was not built, since it is not small:

| It would need | Why |
|---|---|
| A closure for each controller, with its own name and end | Several regions can reboot in turn, and the catalog has one closure |
| A controller that leads and answers the operator's lookups, but takes no vote, member's read or letter | A confirmation looks up the named transactions on it. Today one flag at the gateways shuts out all the rest |
| Other evidence than the time of the last service | The other regions go on serving, so the operator would have to know when those controllers last did |
| Splits, moves, backups and cuts that wait for such a controller | A cut must not pass over history that may yet be refused |

It would also spare no operator the confirmation.

**Test.** The case `replicas/reboot_of_a_homed_region_closes_the_cluster` is expected to fail.

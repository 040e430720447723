# A cluster that is started again from the folders of its first start opens without a confirmation

**Status.** Open.

**Found by.** [A tester of the closure after reboots](../trying-to-break-the-closure.md), who had written none of it.

**How it showed.** A restored cluster served, and its machines were then made again from the folder that `restore` had written, as a provisioning script might do.
`hopwire open --keep-tokens` exited with 0, and 320 acknowledged payments were gone.

**Cause.** [The closure](../reboots.md) exempts a first start, which it knows by fewer than three of the witnesses' seats having ever been taken. A second start from the same folders is the same to every node.
The folders that `init` wrote are exempt for the same reason. So are snapshots from before `hopwire upgrade finish`, since the rule begins with protocol 27. Only the restored folders have been tried.

**What could mend it.** The first start could ask for a confirmation too. But a restore is often known to lack its last seconds, so the true time would refuse it, and a new cluster has never served.
Both would need a flag that says "this is the first start", and a script that copies the folders again would pass that flag again.

**Test.** The case `replicas/restored_folders_open_a_second_time` is expected to fail.

# The override did nothing for replicas that had started before the directory

**Status.** Fixed. The override and provisional reports are gone with [granted terms](../granted-terms.md).

**Found by.** The simulator, in a test for [the limits of landmarks](old-disk-beside-an-empty-one.md).

**How it showed.** After a power cut, one of a controller's replicas stayed dead. The other two were started with the override, together with the directory.
They went on waiting for the dead one. Nothing was lost.

**Cause.** Each had told the other that it still awaited the directory, and no replica rejoins on such a report. It asked for a newer one only once it had heard both peers.

**Fix.** A replica without a leader asks again for as long as it holds such a report (`consensus/src/group/rejoining.rs`).

**Test.** `forgetting::the_override_works_for_two_replicas_that_start_before_the_directory`, in the simulator.

**Cost.** A few more messages at each heartbeat, while it waits.

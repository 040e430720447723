# A replica was sent to disks on which it could not fit

**Fixed, with limits.** Found from the code, by the developer of [orders that end](orders-that-end.md).

**How it showed.** In the balancer's tests. A replica that fits on no free disk was tried on one after another, and filled each. A full heir also stops its other groups that lack a member.

**Cause.** The balancer knew no sizes.

**Fix.** Each node reports its free bytes and the size of each replica's folder. No repair, drain or move for load goes to a disk that cannot take the replica beside those on their way.
The group stays on two disks until one can. A tester of the fix found that a drain to such a disk was accepted, and waited in silence. It is now refused, which no test in the tree covers.

**Cost.** A node looks at each file's size every 3 s, and its report grows by about 8 bytes for each replica. Not measured.
A copy that is under way counts twice, so the next may go to another region and come back later.

**Test.** `no_replica_is_sent_to_a_disk_that_it_would_fill`, in the balancer's `plans`. The simulator reports no sizes.

## What is left
The status does not say that a repair, or a drain that was accepted, waits for a larger disk.
Parts of a split controller are taken to share all their files, so that no repair is refused which would fit. Parts that have long since grown apart can thus still fill a disk.
So can `hopwire replace`, which orders every replica to the new machine unmeasured, and a replica that only just fits and then grows.

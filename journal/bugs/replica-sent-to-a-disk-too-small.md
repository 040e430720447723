# A replica was sent to disks on which it could not fit

**Fixed, with limits.** Found from the code, by the developer of [orders that end](../orders-that-end.md).

**How it showed.** In the balancer's tests. A replica that fits on no free disk was tried on one after another, and filled each. A full heir also stops its other groups that lack a member.

**Cause.** The balancer knew no sizes.

**Fix.** Each node reports its free bytes and the size of each replica's folder. No repair, drain or move for load goes to a disk that cannot take the replica beside those on their way.
The group stays on two disks until one can. A tester of the fix found that a drain to such a disk was accepted, and waited in silence. It is now refused, which no test in the tree covers.

**Cost.** A node looks at each file's size every 3 s, and its report grows by about 8 bytes for each replica. Not measured.
A copy that is under way counts twice, so the next may go to another region and come back later.

**Test.** `no_replica_is_sent_to_a_disk_that_it_would_fill`, in the balancer's `plans`. The simulator reports no sizes.

The status names a node that is being drained while nothing leaves it, and says what may be lacking. It does not know the cause, since only the balancer does.
Only the choice of those nodes has a test.

## What is left
Parts of a split controller are taken to share all their files, so that no repair is refused which would fit. Parts that have long since grown apart can thus still fill a disk.
So can `hopwire replace`, which orders every replica to the new machine unmeasured, and a replica that only just fits and then grows.
`parts_of_a_controller_that_have_grown_apart_are_not_sent_to_a_disk_that_holds_one` is expected to fail. Reports would have to say which files two parts share.

# A node exited if it had no room to make its data directory

**Status.** Fixed.

**In the joined node.** Fixed again, once for the node: see [its log and data directory](../the-data-directory.md).

**Found by.** A tester of the operator's tools.

**How it showed.** A node was started on a full disk, without a data directory. It exited, though [a full disk ends no node](full-disk.md).

**Cause.** The directory is made before the loop that waits for room.

**Fix.** It tries again every second, says so, and still obeys a signal to stop.

**Test.** `a_node_that_cannot_make_its_data_directory_waits_for_room`, with real processes.

**Cost.** It does not listen meanwhile, so only its log says why.

# Deleted stamps and folders were not written again

**Status.** Fixed.

**In the joined node.** Fixed again, once for the node: see [its log and data directory](../the-data-directory.md).

**Found by.** The developers had written it into the documents as an exception, and who met it first is not recorded.
A reader of the storage code who had written none of it showed it on real processes.

**How it showed.** Both stamps were deleted under running nodes, which went on acknowledging commits, and set all their
data aside at the next start. With `replica/data` deleted, they started again empty at once.

**Cause.** A node wrote a stamp only if the other vouched for it. The store could make a folder again, but not
its parents.

**Fix.** Once a process has opened its replica, it writes any missing stamp within a second, and makes and
locks the data directory again if that is gone. The store makes every missing parent. And lost stamps now cost nothing
at a start, because [the files name their owner](another-nodes-files.md).

**Test.** `all_stamps_and_the_lock_come_back_if_the_whole_directory_goes_under_a_running_node` and
`files_that_are_deleted_or_replaced_under_a_running_replica_are_there_at_its_next_start`.

**Cost.** Deleting a running node's directory no longer empties it: stop the node first.

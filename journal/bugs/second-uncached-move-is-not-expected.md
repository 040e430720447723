# After a power cut, the second of a node's two moves was not expected

**Status.** Fixed while both moves are in the log. The cause is from one failure's log and from reading, and was not reproduced on real processes.

**Found by.** `admission::an_old_catalog_does_not_turn_away_a_node_that_has_moved_again`, in one run of CI. The code that failed had not changed since `e62025fe`.

**How it showed.** A node was moved to one address and then to another, and every node restarted with a cached catalog from before both. The directory never became ready, since its other nodes refused the one that had moved.

**Cause.** A node [expects the moves in its log](power-cut-after-a-put-stops-the-cluster.md) only while its catalog has the address that it had at the start.
In that run the directory's checkpoint was four entries from its log's end, and the refusing node listed the first new address. So its catalog had taken the first move, and the second was then no longer expected.

**Fix.** The moves that come after the one that the catalog has reached stay expected.

**Test.** `the_second_of_two_uncached_moves_is_expected_once_the_catalog_has_the_first`, which tests the new rule alone.

**What is left.** If the log has dropped the first move, and only the checkpoint has it, the second is still not expected. The failed run does not show which of the two it was.

# A test of full disks failed by chance, at its end

**Status.** Fixed, in the test.

**Found by.** CI, in one run of four.

**How it showed.** `disks_that_something_else_has_filled_end_no_node_and_lose_nothing` passed all its steps. The harness then found that a node had stopped.

**Cause.** The test's disks were dropped, and so unmounted, before its cluster. A node [exits when its folder is taken away](renamed-folder-loses-commits.md), as it should.
If it noticed before the harness's last look, the test failed. The three other tests with small disks had the same order.

**Fix.** The harness owns the disks. It kills a node before it mounts one, and unmounts after its last look, when the nodes have ended. No assertion has changed.

**Test.** With a sleep of 3 s before that last look, the old tests failed and the new ones passed.

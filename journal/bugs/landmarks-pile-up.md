# Landmarks piled up in the directory's log, and every commit waited for them

**Status.** Fixed.

**In the joined node.** Fixed again: see [the directory](../the-directory.md).

**Found by.** The simulator, in seed 2623 of `--no-storm`.

**How it showed.** A region was lost, where each append could hold one entry. Votes took a second, and then longer, and requests timed out for as long as the load lasted.
No real node has appends so small.

**Cause.** Every controller then waits for the directory to log its landmarks. The directory's leader proposed an entry whenever it was asked, however many had
yet to be sent to its follower. They came faster than they left, and each commit waited behind the whole queue.

**Fix.** The leader proposes no landmark while neither follower can be sent more (`Group::is_congested`). The next entry has all that was asked for meanwhile.
Nothing is called saved before it is logged, as before.

**Test.** `arrears::landmarks_do_not_pile_up_in_a_narrow_log_while_a_region_is_lost`, in `crates/sim/tests/sim`. Without the fix, 88 of its 3,000 requests commit.

**Cost.** None. What is held back would have waited in the queue.

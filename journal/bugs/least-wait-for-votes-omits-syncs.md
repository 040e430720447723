# The least wait for votes left no time for syncs

**Status.** Fixed. It needed a `withdraw_after` far below the default, which only the simulator sets.

**Found by.** The simulator, in seed 45000159.

**How it showed.** Links took 30 ms, syncs about 20 ms, and votes were waited for 270 ms. Eight seconds after one follower had died, a send for a hot object
was told `unreachable`. An earlier build failed the same seed with a letter that did not arrive in time.

**Cause.** [Beside a dead follower a vote takes three round trips](dead-follower-on-long-links.md), so the wait was made four at least. But such a vote also takes
four syncs in a row: the leader's, the follower's, and two in the directory. Under load each may first wait for one that is under way. The spare round trip of 60 ms did not cover
them. The Yes came after 280 ms, just after the lane had withdrawn its batch.

**Fix.** The least wait is now four round trips and eight syncs (`Context::vote_patience`). A node goes by the running average of its own syncs, and allows 200 ms for them at most,
so that a stuck transaction still lets go of its objects within a second. A node whose disk is much quicker than the others' allows too little, and waits about as long as before.

**Test.** `nor_does_it_if_the_syncs_take_up_the_rest_of_that_wait`, in `crates/sim/tests/sim/long_links.rs`. The seed passes, but any change alters what a seed does. So its plan was also run without
the storm under 400 other seeds. Four failed before, two in each of the two ways, and none does now.

**Cost.** With the default timeouts the wait was already this long, but for up to 4 ms of rounding at round trips of about 100 ms. Shorter ones grow by up to 200 ms.

# Reads were stale when several clocks were wrong

**Status.** Fixed.

**In the joined node.** Fixed again: see [its dates](../dating-requests.md).

**Found by.** The developers had written it into the documents as an exception, and who met it first is not recorded.
A reader of the code for time who had written none of it showed it on real processes.

**How it showed.** A region was paused together with its clocks. On waking it answered 404 for an account whose opening had been
acknowledged. Two paused witnesses, or one clock that jumped ahead, did the same, or put a later transaction before an earlier.

**Cause.** A node worked out the witnesses' time on its own clock, dated requests by that, and released answers by it. Its second
opinion came from a neighbour, which may have stood still too.

**Fix.** A majority of the witnesses dates each request, and has shown the time of its identifier before the answer leaves.
[Paused clocks](../paused-clocks.md) has the argument.

**Test.** `wrong_clocks.rs` in the simulator, such as `a_region_that_stood_still_does_not_vouch_for_itself`, and the ordinary seeds.
With dates and waits taken from each node's own bounds again, 38 of the first 100 seeds with `--wild-clocks` fail: 21 by a stale read, 11 by identifiers
out of order, and 6 by an answer that the interface does not allow. `no_directory.rs` tests the second cost.

**Cost.** A round trip for every transaction and read. Without the directory's majority, service stops at once, and not after 5 s.
The protocol changed.

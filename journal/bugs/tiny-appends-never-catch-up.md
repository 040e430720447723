# With tiny appends, a follower hardly caught up

**Status.** Fixed.

**Found by.** The simulator.

**How it showed.** A region was down for 166 s, in a storm that allowed one entry in each append. Its directory replica was not ready 25 s after it came back.
No real node has appends so small.

**Cause.** While a controller lacks a replica, the directory logs its landmarks, here 8,000 of them. A follower that is far behind was sent 16 appends in a round
trip, however little they held.

**Fix.** That window bounds bytes, so where appends are tiny it has more places for a follower that lacks what is committed (`fit_window`, in `consensus/src/group/leading.rs`).

**Test.** `wrong_clocks::storms_of_wild_clocks_keep_every_promise`, in `crates/sim/tests/sim`, failed at seed 85 without it.

**Cost.** None.

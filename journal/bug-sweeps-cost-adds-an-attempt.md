# Frequent sweeps of a busy object cost its adds a second attempt

**Status.** Open. It costs time, and no answer is wrong.

**Found by.** A reader who checked [the tests that had been changed](tests-changed-with-the-fixes.md).

**How it showed.** Before the lanes, a test demanded that adds commit at their first attempt while twenty sweeps a second read and change
the same tally. The commit that brought the lanes, 2234d72, allowed them two. Put back as it was, the test fails.

**Cause.** An add meets the reservation that the lane holds for the sweeps. It loses that attempt, and goes through the lane too.

**Fix.** None has been tried. An add would have to learn of the reservation before its vote, or be let in between two batches.

**Test.** `starvation::frequent_sweeps_of_a_busy_cell_cost_no_add_a_vote`, in `crates/sim/tests/sim`, is expected to fail. The test
before it demands that all settle within two attempts and two seconds.

**Cost.** None.

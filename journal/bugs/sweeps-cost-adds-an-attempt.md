# Frequent sweeps of a busy object cost its adds a second attempt

**Status.** Open. It costs time, and no answer is wrong.

**Found by.** A reader who checked [the tests that had been changed](../tests-changed-with-the-fixes.md).

**How it showed.** Before the lanes, a test demanded that adds commit at their first attempt while twenty sweeps a second read and change
the same tally. The commit that brought the lanes, 2234d72, allowed them two. Put back as it was, the test fails.

**Cause.** An add meets the reservation that the lane holds for the sweeps. It loses that attempt, and goes through the lane too.

**Fix.** Sending every add that has read a hot object straight to the lane was tried. The same add, the 24th send, still took two attempts, presumably since it had read before any mark existed.
Its vote would have to wait at the leader for the reservation to end, which has not been tried.

**Test.** `starvation::frequent_sweeps_of_a_busy_cell_cost_no_add_a_vote`, in `lab/sim/tests/sim`, is expected to fail. The test
before it demands that all settle within two attempts and two seconds.

**Cost.** None.

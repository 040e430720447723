# With a retention of seconds, a new send was called too old

**Status.** Fixed. It needed a grace shorter than a witness's lease of 6 s. Only the simulator had one: a real cluster's is at least 15 s.

**In the joined node.** Fixed again: see [its dates](../dating-requests.md).

**Found by.** The simulator.

**How it showed.** In one storm of 1,200, a healed cluster answered `too_old` to a send that was 120 ms old. Nothing was applied.

**Cause.** A send's age is judged by its controller's floor, which the leader raises by its own clock. While the witnesses' clocks
stood still, that took the floor up to a lease ahead of the time by which the next sends were dated.

**Fix.** The grace is at least the lease, and receipts are kept so much longer. To hold the floor back instead would let a send that
really was held seem young, and pay twice.

The short grace had hidden a second fault. A send that kept losing, with a timeout shorter than `give_up_after`, was tried until its
deadline. That often fell in a vote, so it ended `unknown`, though every try had been refused. Now a send that loses in the last
quarter of its timeout is told `contended`.

**Test.** `a_new_send_is_not_too_old_after_the_witnesses_have_stood_still` and
`a_send_that_keeps_losing_is_told_of_the_contention_and_not_left_in_doubt`, in `crates/sim/tests/sim/retention.rs`.

**Cost.** A contended send with a timeout under 2 s gives up as much as a quarter of it sooner. The simulator's shortest-lived keys last 9 s, and not 4.5 s.

# With a retention of seconds, a new send is called too old

**Status.** Open. It needs a grace shorter than a witness's lease of 6 s. Only the simulator has one: a real cluster's is at least 15 s.

**How it showed.** In one storm of 1,200, a healed cluster answered `too_old` to a send that was 120 ms old. Nothing was applied.

**Cause.** A send's age is judged by its controller's floor, which the leader raises by its own clock. While the witnesses' clocks
stood still, that took the floor seconds ahead of the time by which the next sends were dated.

**Fix.** None is in. A grace of at least the lease cured that storm, and 500 passed. But then
`seeds::a_send_that_grew_old_for_want_of_room_is_told_of_the_contention` failed: its send was tried until its deadline, and ended
`unknown`. To hold the floor back instead would let a send that really was held seem young, and pay twice.

**Test.** `retention::a_new_send_is_not_too_old_after_the_witnesses_have_stood_still`, in `crates/sim/tests/sim`, is expected to fail.

**Cost.** None.

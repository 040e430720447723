# Behind one doubt, memory and disks filled and accounts stopped

**Status.** Fixed.

**Found by.** Not recorded.

**How it showed.** One payroll in doubt made all three replicas of a healthy controller grow by 2 GB. With a large object, all
three ran out of disk when the doubt ended, and exited. A busy account took 100,000 more payments and then none.

**Cause.** An add gets its place in the history only when no pending one could come before it. Until then it waits in memory. The
only limit was a count for each object, whatever its size and however many objects there were. And a doubt lasted for as long as a
controller was away.

**Fix.** [A doubt no longer outlasts a lost controller](lost-controller-locks-objects.md). If the directory cannot be asked
either, the adds that wait share 64 MiB for each controller, each counted with its whole object, and no object takes more than is
left free (`owner/appends.rs`). A first version counted only adds that had committed, so 2,000 that came together entered where
under 100 fitted. They now count from their Yes (`owner/table.rs`).

**Test.** In `crates/sim/tests/sim`: `doubt::an_account_goes_on_taking_adds_after_one_was_left_in_doubt`,
`doubt::adds_behind_a_doubt_share_one_limit_and_leave_room_for_other_objects` and
`seals::adds_that_come_together_keep_to_the_limit_behind_a_doubt`.

**Cost.** The payroll's replica takes 122 MB against 2,083, and 135 MB if its leader is also cut off from the directory. A small
account then stops after about 64,000 adds. With no fault, at most 32 MiB of adds to one object are in votes at once, which is
about 500 if it has 64 KB. Any more go to the lane.

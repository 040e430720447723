# A lane blamed a healthy controller for a No

**Status.** Fixed.

**Found by.** The simulator.

**How it showed.** In one storm (seed 1013072625095), a contended send was told that a controller was `unreachable`, though that had
lost only one replica, six seconds before.

**Cause.** A lane asks the voter's nearest replica to report. The leader reported a batch's Yes as well, but not its No. If that
replica was lost, the lane had to ask again, and was then told No without the reasons. It takes such a voter for silent.

**Fix.** A leader reports every No itself (`controller/src/owner/applying.rs`). Both reports could still be lost, so each replica keeps
the first reason of a No in memory, for as long as it keeps the outcome, and gives that when it is asked again. One that has since
loaded a checkpoint lacks it, and can still be taken for silent until its next grant.

**Test.** `lane_neighbours::a_lane_hears_why_a_batch_fell_though_the_voters_nearest_replica_is_cut_off` and
`and_though_every_first_report_of_the_no_is_lost`, in `crates/sim/tests/sim`.

**Cost.** One more message for each No that a follower reports, and about 100 bytes for each No that is remembered. Checkpoints are as they were.

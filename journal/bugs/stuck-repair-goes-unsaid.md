# A repair that was stuck did not say so

**Status.** Fixed.

**In the joined node.** The mechanism is gone: history is in [sealed segments](../sealed-segments.md), with a hash for each block.

**Found by.** A test of the repairs, which failed once.

**How it showed.** `whatever_else_is_lost_each_frame_that_one_replica_has_comes_back_to_all` failed once, after 90 s. Two lost
frames were still being asked for, and had not been called stuck.

**Cause.** There were two. A repair reported its state only in the middle of a turn. If the peers' answers came faster than the saver
stepped, each turn was over whenever it looked.

And one finding of a block asks the peers for all. If the saver reported it repaired while the job for it was still on its way, that
job brought it back for the saver, but not to the list from which the peers are asked. The block then waited for ever.

**Fix.** A repair reports at the end of a turn too. A finding that waits is listed again if need be, and belongs to one repair only.

**Test.** `every_lost_block_is_said_to_be_stuck_at_any_pace_of_answers` and
`a_job_that_outlives_its_finding_does_not_ask_the_peers_unheard`, in `crates/store`. Neither depends on timing.

**Cost.** None.

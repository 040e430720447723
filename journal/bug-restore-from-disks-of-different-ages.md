# A restore from disks of different ages lacks transactions below its cut

**Status.** Partly fixed.

**Found by.** [An independent test of the restore](trying-to-break-the-restore.md), on real processes.

**How it showed.** Payments stayed within one home. Controller 0's disks were 3 s older than controller 1's, and the directory's were gone.
The restore said "not proven whole", and took its cut at controller 1's end. Below that cut, 823 acknowledged payments were missing, and 57 reads
got status 200 and another past. Members were told to send again what was above the cut, so nobody would have made those payments.

A copy of all folders of a running cluster did the same, and was sometimes called *proven whole*.

**Cause.** Old disks that lack only transactions of their own controller look like those of a controller that was idle, or that died first.
Only the directory's landmarks tell them apart, and a copy that is made within a quarter of a second of the directory's has them all.

**What was mended.** Without the directory's latest disks, the restore warns and gives `sure_through`, the lowest end of any controller. Members send again
from there, and `--at` makes it the cut. The cut is no longer lifted to the directory's ceiling of time, and the verdict names its proviso.

**What is left.**

- By default the cut stays above `sure_through`, and reads between the two can show another past. Lowering it would drop the others' work
  whenever the directory is lost and one controller was idle.
- Copies of a running cluster can pass for whole, and then there is no warning. Of 32 copies, 5 did, all under homed traffic and all made
  with pauses of 20 ms or less between folders. They lacked 5 to 50 acknowledged transactions below the cut, and none from before the copy began.
  In other runs, four did under mixed traffic.

In each such cluster that was started, nothing was half done or made twice, and a resend of every key put every balance right.

**What could close it.** The first needs an era that begins at `sure_through`, and so gives the kept transactions above it new identifiers.
The second cannot be told from nodes that were killed one after another. A backup that reaches further gives the copies away, so give the restore that too.

**Test.** `what_old_disks_lack_is_above_the_cut`, which is expected to fail, and `old_disks_that_nothing_betrays_are_not_vouched_for_beyond_their_end`.

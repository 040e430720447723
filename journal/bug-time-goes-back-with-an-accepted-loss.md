# After a loss was accepted in the directory, cluster time could go back

**Status.** Partly fixed. Time no longer goes back below any commit, vote or read. If every node has restarted too, a time that was only told can come again, on wall clocks that are behind or after 3 days in which nothing was logged.

**How it showed.** The directory was restored from disks a minute old and started with `--accept-loss-of-commits`, with one wall clock wrong.
A fresh read then missed a commit that had been acknowledged before. Disks older than three days did the same with every clock right.

**Cause.** At a cold start, a witness that doubts the wall clocks goes on from the highest ceiling in the directory's log. That is safe only
if the log is whole.

**Fix.** Each poll carries the latest time that its node may have built on: the highest ceiling that it has heard, or the latest in its controller's log,
which outlasts a restart. From an accepted loss until the next grant, the roster is marked as having lost its ceilings. A witness then waits until two replicas of
every controller have said that, each caught up and in touch with its leader. It starts no lower, and follows the middle wall clock [for 3 days beyond](bug-wall-clocks-fire-timers.md) (`Witness::cold_starting_time`).
`hopwire status` names the controllers that it awaits. For one that is gone for good, the override has it start from the wall clocks.

**Why the rest is left.** Take two clusters with the same disks and wall clocks, on which every node has restarted. One ran idle for an hour after its last entry,
and told a client the time, and its clocks have been set back since. The other did not. Nothing that they can read differs, so no rule starts the first an hour on,
unless every time that is told is also logged outside the directory. A controller that has receipts logs the time every 10 s, so only its last seconds are at risk.

**Test.** The four `time_does_not_go_back_` tests in the simulator, and `after_an_accepted_loss_the_directory_waits_for_a_lost_controller_until_it_is_told_not_to`. With right clocks,
`a_time_that_was_only_told_outlasts_an_accepted_loss_and_a_restart_of_everything`. What is left is `a_time_that_was_only_told_outlasts_an_accepted_loss_on_wall_clocks_that_are_behind`, which is expected to fail.

**Cost.** Polls and bulletins grow by up to nine bytes. The directory's checkpoint's format changed. After an accepted loss, two wall clocks
that are ahead are followed, where it used to take three, and one controller without a leader keeps the whole cluster waiting.

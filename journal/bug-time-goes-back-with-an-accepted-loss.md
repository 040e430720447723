# After a loss was accepted in the directory, cluster time could go back

**Status.** Partly fixed. Time no longer goes back below any commit, vote or read. A time that was only told can come again if no controller could log
in the seconds before, every node has restarted since, and the wall clocks are behind or over 3 days ahead of the last entry.

**Found by.** Not recorded.

**How it showed.** The directory was restored from disks a minute old and started with `--accept-loss-of-commits`, with one wall clock wrong.
A fresh read then missed a commit that had been acknowledged before. Disks older than three days did the same with every clock right.

**Cause.** At a cold start, a witness that doubts the wall clocks goes on from the highest ceiling in the directory's log. That is safe only
if the log is whole.

**Fix.** Each poll carries the latest time that its node may have built on: the highest ceiling that it has heard, or the latest in its controller's log,
which outlasts a restart. From an accepted loss until the next grant, the roster is marked as having lost its ceilings. A witness then waits until two replicas of
every controller have said that, each caught up and in touch with its leader. It starts no lower, and follows the middle wall clock [for 3 days beyond](bug-wall-clocks-fire-timers.md) (`Witness::cold_starting_time`).
`hopwire status` names the controllers that it awaits. For one that is gone for good, the override has it start from the wall clocks.

A time that was only told is in no log. So every controller now logs the time every 10 s, even while it is idle, and a node that has heard no ceiling since it
started says 15 s more than its log has. One controller that was working is enough.

**Why the rest is left.** Take two clusters with the same disks and wall clocks, on which every node has restarted. In one the directory ran on for an hour after all controllers
had stopped, and told a client the time, and its clocks have been set back since. In the other it did not. Nothing that they can read differs, so no rule starts the first an hour on.
The directory would have to date nothing while no controller logs. But an operator's request is dated too, so a token could not be revoked, nor a machine replaced, just when
every controller is down. That would be worse.

**Test.** The four `time_does_not_go_back_` tests in the simulator, and `after_an_accepted_loss_the_directory_waits_for_a_lost_controller_until_it_is_told_not_to`. For a time that was only told,
`a_time_that_was_only_told_outlasts_an_accepted_loss_on_wall_clocks_that_are_behind` and `not_even_the_first_time_that_is_told_then_is_earlier`.
What is left is `nor_is_it_if_every_controller_was_down_while_the_time_was_told`, which is expected to fail.

**Cost.** Polls and bulletins grow by up to nine bytes. The directory's checkpoint's format changed. After an accepted loss, two wall clocks
that are ahead are followed, where it used to take three, and one controller without a leader keeps the whole cluster waiting.
An idle controller logs an entry every 10 s. If controllers restart around an accepted loss, time may resume up to 15 s ahead, and timers fire that much early.

# After a loss was accepted in the directory, cluster time could go back

**Status.** Closed: no loss is accepted any more, and [the way back is a restore](../backups.md#what-was-retired).
On real processes, `an_old_directory_and_an_old_controller_stop_beside_intact_ones_and_are_restored` strikes this fault and restores.
The rest of this entry is as it stood before.

**Until then.** Partly fixed. Time does not go back below any commit, vote or read, nor below a time that `/v1/now` or `Hopwire-Time` has told,
unless the override excuses the only controller that had logged it, and the wall clocks are behind.

**Found by.** Not recorded.

**How it showed.** The directory was restored from disks a minute old and started with `--accept-loss-of-commits`, with one wall clock wrong.
A fresh read then missed a commit that had been acknowledged before. Disks older than three days did the same with every clock right.

**Cause.** At a cold start, a witness that doubts the wall clocks goes on from the highest ceiling in the directory's log. That is safe only
if the log is whole.

**Fix.** Each poll carries the latest time that its node may have built on: the highest ceiling that it has heard, or the latest in its controller's log,
which outlasts a restart. From an accepted loss until the next grant, the roster is marked as having lost its ceilings. A witness then waits until two replicas of
every controller have said that, each caught up and in touch with its leader. It starts no lower, and follows the middle wall clock [for 3 days beyond](wall-clocks-fire-timers.md) (`Witness::cold_starting_time`).
`hopwire status` names the controllers that it awaits. For one that is gone for good, the override has it start from the wall clocks.

A time that was only told is in no log. So every controller logs the time every 10 s, even while it is idle, and its nodes say 15 s more than that log has.
Polls and bulletins spread the latest time that any controller has logged, and **no client is told a time more than 15 s beyond it** (`Subscriber::tellable`).
`/v1/now` waits, and `Hopwire-Time` stands still. One controller that works is enough.

Nothing less would do. If the directory told the time for an hour with no controller running, and its disks were then lost, no disk would differ from those of a cluster
in which it had not. At first that was taken to show that no fix is possible, since an operator's request must be dated while every controller is down. But that date is only the node's own business
(`Request::Date`), so commands go on.

**What this does not cover.** The override starts the time without the controllers that it excuses, and one of those may have been the only one to log it.
No disk that is present then has that time, so only the wall clocks can keep it from going back, or a wait for that controller, which is what the override gives up.
Even right wall clocks are behind while an earlier accepted loss has left cluster time ahead, and going back [can then lose data](excused-controller-aborts-what-it-acknowledged.md).
And a token's dates are not a telling of the time: one that was issued or had expired while no controller logged is judged by the time that resumes, as after any outage with [wrong wall clocks](wall-clocks-fire-timers.md).

**Test.** The four `time_does_not_go_back_` tests in the simulator, and `after_an_accepted_loss_the_directory_waits_for_a_lost_controller_until_it_is_told_not_to`. For a time that was only told,
`a_time_that_was_only_told_outlasts_an_accepted_loss_on_wall_clocks_that_are_behind`, `not_even_the_first_time_that_is_told_then_is_earlier`, the two `nor_is_it_if_every_controller_was_` tests,
and `one_controller_is_enough_for_the_time_to_be_told`. In `node`: `no_answer_bears_a_time_that_no_controller_has_nearly_logged`.
`nor_is_it_if_the_override_excuses_the_only_controller_that_logged_it` is expected to fail.

**Cost.** Polls grow by up to 18 bytes, and bulletins by as much (`PROTOCOL` 15). The directory's checkpoint's format changed. After an accepted loss, two wall clocks
that are ahead are followed, where it used to take three, and one controller without a leader keeps the whole cluster waiting.
An idle controller logs an entry every 10 s. After an accepted loss, time may resume up to 15 s ahead, and timers fire that much early.
`/v1/now` is `unreachable` once every controller has been down for 5 to 15 s. It, and the answer `too_old`, wait for up to a second after a leap or a start of the whole cluster.

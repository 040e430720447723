# After a loss was accepted in the directory, cluster time could go back

**Status.** Partly fixed. Time can still go back if the directory starts while no other node that remembers the time can reach it, and two of
its three wall clocks are behind cluster time. By reading, it can with right clocks too, if its disks and all that the nodes which reach it remember are
over three days old, while one that cannot reach it has later commits. So accept a loss in the directory while the controllers are running.

**How it showed.** The directory was restored from disks a minute old and started with `--accept-loss-of-commits`, with one wall clock wrong.
A fresh read then missed a commit that had been acknowledged before. Disks older than three days did the same with every clock right.

**Cause.** At a cold start, a witness that doubts the wall clocks goes on from the highest ceiling in the directory's log. That is safe only
if the log is whole.

**Fix.** Each poll carries the latest time that its node may have built on: the highest ceiling that it has heard, or its controller's floor,
which outlasts a restart. From an accepted loss until the next grant, the roster is marked as having lost its ceilings. A witness then starts from
the middle wall clock, and never below what any node remembers (`Witness::cold_starting_time`). It still goes no more than three days beyond
that, unless no node remembers anything. Other starts are as they were.

**Why the rest is left.** With no node to remember and no right clock, nothing says what the time was. The directory could wait for every
controller, but then one that was lost too would keep all others down.

**Test.** The three `time_does_not_go_back_with_the_directory_` tests in the simulator. What is left is
`time_does_not_go_back_with_a_directory_that_starts_alone_on_wrong_clocks`, which is expected to fail.

**Cost.** Polls and bulletins grow by up to nine bytes. The directory's checkpoint's format changed. After an accepted loss, two wall clocks
that are ahead are followed, where it used to take three.

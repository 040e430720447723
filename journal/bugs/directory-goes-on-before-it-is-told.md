# Two old directory disks went on before the other nodes could tell them better

**Status.** Fixed. What no node remembers, or none that is heard, belongs to [the limits of landmarks](old-disk-beside-an-empty-one.md).

**In the joined node.** Fixed again: see [the directory](../the-directory.md).

**Found by.** The check of the promises from outside.

**How it showed.** In the check from outside, one directory replica lagged, and the other two came back with disks that were 5 s old.
The controllers kept running. Within 100 ms the three had elected a leader and logged an entry. Then the controllers' polls came, and the
group stopped: `the group went on without commits`. Nothing wrong was served. But with both real disks back it stayed stopped, though
they had about 120 acknowledged entries which the promise says must survive.

**Cause.** The other nodes [remember how far the directory had come](old-disk-beside-an-empty-one.md), but it did not wait for them,
as a controller waits for the directory. Once a later term has been opened on the old log, the real disks contradict it.

**Fix.** A directory replica that starts helps to elect nobody until it has caught up with a leader, or two replicas of every controller have polled it
(`crates/directory/src/told.rs`). While no controller's node has, it waits for as long as it takes, and `hopwire status` says so. Once one has, the
rest get 3 s, since a controller that is gone must not stop the others. A founding disk waits too: at first it did not, and two
of them elected a laggard that had never restarted. [If both peers are as new](founding-disks-found-it-again.md), during a `replace` of one of its seats, under the
override, and when a loss is accepted, it waits 3 s at most, since the operator may have no controller running.

**Test.** `forgetting::two_old_directory_disks_wait_to_be_told_by_the_controllers_however_long_those_are_paused` and
`the_directory_restarts_without_a_controller_that_is_gone`, with `so_do_two_directory_disks_that_are_as_they_were_before_the_first_start`, in the simulator.

**Cost.** Availability. A directory that has restarted and has no leader elects none while no controller's node runs, and 3 s later while one
controller lacks a majority.

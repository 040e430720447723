# Two old directory disks go on before the other nodes can tell them better

**Status.** Open.

**How it showed.** In the check from outside, one directory replica lagged, and the other two came back with disks that were 5 s old.
The controllers kept running. Within 100 ms the three had elected a leader and logged an entry. Then the controllers' polls came, and the
group stopped: `the group went on without commits`. Nothing wrong was served. But with both real disks back it stayed stopped, though
they had about 120 acknowledged entries which the promise says must survive.

**Cause.** The other nodes [remember how far the directory had come](bug-old-disk-beside-an-empty-one.md), but it does not wait for them,
as a controller waits for the directory. Once a later term has been opened on the old log, the real disks contradict it.

**Fix.** Not tried yet. This is the plan. A directory replica that restarts calls `await_landmark`, and so helps to elect nobody until a
controller's replica has polled it, or it has caught up with a leader. A first start must not wait, nor `replace` when no controller runs.

Until then: stop all three, put both real disks back, give the third an empty one, and start them with `--accept-loss-of-commits`.
What is then given up is the short false history. That kept the last token, the one time that it was tried.

**Test.**
[`storage/two_old_directory_disks_go_on_before_the_others_can_tell`](../cases/storage/two_old_directory_disks_go_on_before_the_others_can_tell.py),
expected to fail.

**Cost.** Not known yet.

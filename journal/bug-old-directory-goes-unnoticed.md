# Three old directory disks and a restart of everything went unnoticed, and answers were wrong

**Status.** Partly fixed.

**In the joined node.** Nodes save what they were told within 250 ms when busy, and 5 s when idle: see [the directory](join-directory.md).

**Found by.** A tester of the operator's tools.

**How it showed.** Everything was stopped, the directory's three disks were restored from a backup, and everything was started without a flag. Nothing was said.
A revocation and a deployment that were acknowledged *afterwards* were ignored by the controllers' nodes, whose copies of the catalog had a higher version. With one slow wall clock,
time went back, and fresh reads missed a payment that no disk had lost.

**Cause.** A node wrote the directory's landmark to its disk only when asked, which a directory with three sound replicas has no need to do. So a restart of everything forgot it.

**Fix.** Every write to a controller's log carries the highest landmark of the directory that its node has heard (`Group::carry_landmark`). An idle controller logs the time every 10 s.
A directory that comes back older than that stops with `CANNOT REPAIR`. Bring back a real disk, or accept the loss, which takes back the catalog and the time from the other nodes.

**What is left.** Disks that lack only what came after the last landmark that any controller's node wrote still go unnoticed, if every node restarts. That is the last 300 ms or so under load,
and about 10 s if every controller is idle. Both wrong answers can follow. So always give `--accept-loss-of-commits` to a directory that is restored from a backup.

A write of its own for each change of the catalog was tried, at once and after 200 ms. It narrowed those 10 s to under one for commands, and was undone: with either,
`lane::two_that_each_need_what_the_other_changes_settle_at_once` failed, probably since one more sync changes the course of its one seed. That was not looked into.
It would not close the last moment. That needs the landmark in the `catalog` file itself, and a wait for a node's disk before a time is used, which were not tried.

**Test.** `sim/forgetting.rs`: `three_old_directory_disks_are_noticed_after_a_restart_of_everything…`, `so_they_are_if_they_lack_only_the_time_of_a_payment` and `so_they_are_if_the_cluster_was_idle`.
`so_they_are_if_no_controller_has_written_since_the_answer` is expected to fail.

**Cost.** About 20 bytes in each write of a controller's log, and no more syncs. A directory that is restored from a backup, or given the override on an old disk, now stops until the loss is accepted.

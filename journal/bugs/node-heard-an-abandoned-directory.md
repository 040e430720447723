# A node that alone heard an abandoned directory turned the real one away

**Status.** Closed: no loss is accepted any more, and [the way back is a restore](../backups.md#what-was-retired).
On real processes, `neither_hung_directory_machines_nor_an_abandoned_restore_disturb_a_later_one` strikes this fault and restores.
The rest of this entry is as it stood before.

**Until then.** Partly fixed. A whole controller that heard it, and that the override then excused, still does.

**Found by.** A tester of the fix for [directory machines that came back](old-directory-machines-come-back.md).

**How it showed.** A first attempt to accept a loss on three new machines reached one node, and was abandoned. A second succeeded on three others while that node was down. Started with their addresses, it never became ready.

**Cause.** That fix caused it. The node's catalog kept the seats for the first attempt, at a higher version. The directory heard that version in the node's greeting, but renewed its catalog above a greeting only until it first told the time.

**Fix.** A directory that has accepted a loss also does so once a majority of every controller has gone on polling it, with its own catalog, for three seconds.
One round of polls would not do. Machines that were given up may get a burst of old ones when they come back, and would then outrank their successors.

**What is left.** A tester of this fix let the abandoned attempt reach one whole controller, which the second attempt excused. The renewal then waits for that controller's polls, and they wait for the renewal.
No mend was tried. Start its nodes with the `cluster.toml` that they had.

**Test.** `only_a_directory_that_stays_in_use_after_a_loss_renews_above_a_late_greeting`, in `directory`. The case `storage/excused_controller_heard_an_abandoned_directory` is expected to fail.

**Cost.** Such a node waits three seconds, and for as long as any controller lacks a majority.

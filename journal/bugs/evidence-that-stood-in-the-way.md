# A leftover `--last-backup` kept nodes down, and a drill refused its own cut

**Status.** Both are fixed.

**Found by.** A tester, which was a language model, in the cases `leftover_backup_flag_waits_for_s3` and `drill_refuses_its_own_cut`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The flags of an old confirmation were left in the nodes' options, and the bucket answered 503. No restarted node opened a port for five minutes | The command read the backup before the node started, and before it knew whether that closure was in force | The running node reads it on a thread of its own, and only a confirmation of the closure that is named waits for that | `reboots::a_backup_that_hangs_does_not_keep_a_node_with_leftover_flags_from_starting` |
| A drill was given its cut as `--last-served`, as the manual says, and was refused for lacking that transaction | A cut that lies just before a vote does not end in `ffffffffffffffff`, and so was looked up as a transaction | The cut of any era is not looked up | `the_cut_of_a_restore_is_not_looked_up_as_a_transaction` |

**Cost.** A leftover flag still has the backup read at each start. Reading it only once the closure had been seen was tried first, and put off the warning about a mistyped place.

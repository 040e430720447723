# The operator's two flags could leave transactions half done

**Status.** Closed. `--accept-loss-of-commits` gave way to [a restore](../backups.md#what-was-retired), and the override to `--gone`, which trusts no disk: see [granted terms](../granted-terms.md).

A tester suspected that a controller which had lost a vote through the override would call it `Unopposed`, and so let a seal elsewhere commit a half. Neither the override nor that answer exists now.
`so_are_two_beside_a_third_that_is_declared_gone`, in the simulator, plays the same scene with `--gone`, at ten moments of a commit. Each time the group stops, or both halves agree.

**Until then.** Partly fixed. The override is now safe but for [what the directory forgets while no other node remembers it](old-disk-beside-an-empty-one.md),
and a last moment that both of the disks that are present have lost.
`--accept-loss-of-commits` still leaves the other controllers' halves.

**Found by.** A reader of the storage code who had written none of it.

**How it showed.** With one replica down, a second was restored from a backup and started with `--trust-disk-and-risk-losing-commits`. It
elected a laggard. Payments had left the payer, and never reached the payee.

**Cause.** The override took the operator's word for the disk, and nothing could contradict it.

**Fix.** It now only excuses a peer's silence. A disk that is damaged or half filled [knows it](vouching-for-a-forgotten-log.md), and
the directory tells one that is old. Such a replica goes on waiting for the absent peer. If the group does go on without a commit, and the
disk that has it comes back, [that disk is kept and the group stops](returning-disk-overwritten.md).

**Why the rest cannot be fixed.** A loss is accepted when no copy is left. The other controllers have their own halves, but not what the
lost objects held, nor the transactions that touched only those, so the lost halves cannot be run again. To undo the surviving halves would
undo more acknowledged commits, and all that have read them since. So the group stops, and goes on only at the operator's word.

No cleverer repair exists. Say that a payment of 10 reaches an account whose half is lost. In one past that account held 50, and in another it had just
paid those 50 to a neighbour on the same controller. Every disk that is left is the same in both, so whatever a repair writes is wrong in one. The ways that were weighed:

| Way | Why not |
|---|---|
| Run the lost half again | It would run on a state that the transaction never saw, and might refuse. Where the record is lost, so is the call |
| Keep each half's claims on the other controllers too | The same for all but additions to a tally, and it would be a fourth copy of some commits, not a repair of none |
| Undo the half that is left | Histories are only added to, and later commits have spent it. Undoing those loses more than the loss did |

These are all the ways there are. A transaction is whole only if its lost half is there or its other half is not. The first takes a state that, as shown, no disk determines. The second takes away
what was confirmed and is still saved, even if the whole cluster is put back to a cut before the loss. So one of three promises must break: right answers, confirmed data, or service.
Without the flag it is service, and no half is ever made final. More copies move the point at which that choice comes, and do not remove it.

**What is left untried** is only for the override. A commit that reached all three disks is applied at once, and the directory hears of it up to two seconds later. If two disks forget it within that time, and the third
is excused, nothing shows the loss. If *every* commit also waited for the directory's log, as it does when a replica is missing, the two would be known to be old, and the group would wait for the third. That adds a round trip and a
sync of the directory to each vote and seal, and makes one group's log the limit of the whole cluster's throughput. To remove the override would close it too, and leave [a group with a dead replica](restart-beside-a-dead-replica.md) no way to restart.

What can be done is to hide nothing. [The feed stops at each half, and lists them all on request](feed-ends-at-an-accepted-loss.md), with what is left and what is
missing, so that people can settle them.

**Test.** `the_override_loses_nothing_whatever_the_trusted_disk_has_forgotten`, in the simulator.
`cases/storage/accepted_loss_leaves_payments_half_done.py` shows what is left.

**Cost.** The override no longer starts a group from a disk that is known to be old. Accepting the loss does.

# The operator's two flags could leave transactions half done

**Status.** Partly fixed. The override is now safe but for [what the directory forgets while no other node remembers it](bug-old-disk-beside-an-empty-one.md),
and a last moment that both of the disks that are present have lost.
`--accept-loss-of-commits` still leaves the other controllers' halves.

**Found by.** A reader of the storage code who had written none of it.

**How it showed.** With one replica down, a second was restored from a backup and started with `--trust-disk-and-risk-losing-commits`. It
elected a laggard. Payments had left the payer, and never reached the payee.

**Cause.** The override took the operator's word for the disk, and nothing could contradict it.

**Fix.** It now only excuses a peer's silence. A disk that is damaged or half filled [knows it](bug-vouching-for-a-forgotten-log.md), and
the directory tells one that is old. Such a replica goes on waiting for the absent peer. If the group does go on without a commit, and the
disk that has it comes back, [that disk is kept and the group stops](bug-returning-disk-overwritten.md).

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

What can be done is to hide nothing. [The feed stops at each half, and lists them all on request](bug-feed-ends-at-an-accepted-loss.md), with what is left and what is
missing, so that people can settle them.

**Test.** `the_override_loses_nothing_whatever_the_trusted_disk_has_forgotten`, in the simulator.
`cases/storage/accepted_loss_leaves_payments_half_done.py` shows what is left.

**Cost.** The override no longer starts a group from a disk that is known to be old. Accepting the loss does.

# Restoring a controller's backup delivered its letters a second time

**Status.** Closed: no loss is accepted any more, and [the way back is a restore](../backups.md#what-was-retired).
On real processes, `a_controller_whose_disks_are_all_old_stops_and_is_restored` strikes this fault and restores.
The rest of this entry is as it stood before.

**Until then.** Open. A partial fix was built, and is not merged.

**Found by.** A tester of the operator's tools.

**How it showed.** An escrow held 100, and had a timer to refund an account on another controller. The escrow's controller was backed up, the timer fired, and the backup was restored. Within 2 s the timer fired again, and the account had 200.

**Cause.** A letter lives with its sender, and its only guard against a second delivery was that the first destroys it. The restore undid that.

**Fix.** None yet. This was tried, in `11ab0795`, which the history keeps without its code. Every entry that a delivery appends names the letter as its request, so the courier holds each letter whose turn had come before an accepted loss,
and searches every controller's history. A letter that is found gets the message `dismiss`, which runs no handler and which the audit can replay. That passed in the simulator, but adds a kind of record, and came too late to be checked for this release.
In the report's case it refunds 100. The restored escrow then still shows its 100, as [a half](override-leaves-transactions-half-done.md) to be settled. Seeds and a tester's attack are still owed to it.

**Test.** `letters_after_a_loss::a_timer_that_left_a_trace_on_another_controller_is_not_delivered_again`, in the simulator, is expected to fail.

**Cost.** None.

## What that would leave

- A timer that was cancelled after the backup fires. What the cancelling transaction left elsewhere does not name the timer.
- A letter whose delivery changed nothing on an intact controller runs again. That is right for the objects that were restored with it. But the letters that it sends get new ids, so their targets hear twice.
- A client's transaction that took a waiting letter's id for its key, changed another controller, and lost its record in the loss, passes for that letter's delivery. The letter is then refused, and says so.

No search can mend the first. Take a past in which the timer was cancelled by a transaction that touched only its own controller, and one in which that controller was down from the backup on. The disks that are left are the same, and in the second the timer must fire.
In the second case a trace does survive, but nothing ties it to the first letter: the id of the one that was sent on is a hash over the time of a delivery whose record is lost. To leave the time out of it would change the ids in every
run, and a second run that sent other letters would have them dismissed for the first's.

The last two tests of `letters_after_a_loss.rs` show the first two, and are expected to fail. The guide says what to do.

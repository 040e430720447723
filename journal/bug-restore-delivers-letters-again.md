# Restoring a controller's backup delivered its letters a second time

**Status.** Partly fixed. A letter whose delivery changed an object on another controller is not run again. [One that left no such trace is](#what-is-left).

**Found by.** A tester of the operator's tools.

**How it showed.** An escrow held 100, and had a timer to refund an account on another controller. The escrow's controller was backed up, the timer fired, and the backup was restored. Within 2 s the timer fired again, and the account had 200.

**Cause.** A letter lives with its sender, and its only guard against a second delivery was that the first destroys it. The restore undid that.

**Fix.** Every entry that a delivery appends names the letter as its request, and those on other controllers are still there. So the courier holds each letter whose turn had come before the end of an accepted loss, and reads every
controller's history from the first such turn to that end (`controller/src/owner/inquest.rs`). An entry under the letter's id whose transaction has no record left shows a lost delivery. One that has a record is a client's, which may choose any key.

Such a letter gets the message `dismiss` in place of `deliver`. The VM then runs no handler, and writes the refusal `already_delivered` in the letter. The finding is in the call, so the audit replays it as it does any commit.
The first delivery stays [half done](bug-override-leaves-transactions-half-done.md), and the feed lists it: here the account has its 100, and the restored escrow still shows them. A controller that has accepted no loss does none of this.

| Other ways | Why not |
|---|---|
| Look only at the target's history | A handler need not change its target. In this report the target was the escrow itself |
| Let each participant refuse a delivery whose key it has seen | A second run may touch other objects than the first, and every vote would have to read history |
| Hold all such letters until the operator releases them | It would close what is left too, but takes a new command, and an operator who can tell which to release. It was not built |

**Test.** `sim/tests/sim/letters_after_a_loss.rs`, and `a_dismissal_ends_a_letter_without_running_it_and_only_the_courier_makes_one` in the VM's tests.

**Cost.** After an accepted loss, the letters in question, and those behind them in their lines, wait until every controller has been read: for as long as one is down or has damage there that cannot be repaired, and longer the
older the backup is. A new leader begins the search again. Letters of the first second or so after the loss wait with them. The feed may show the message `dismiss`. No message between nodes and no layout on disk has changed.

## What is left

- A timer that was cancelled after the backup fires. What the cancelling transaction left elsewhere does not name the timer.
- A letter whose delivery changed nothing on an intact controller runs again. That is right for the objects that were restored with it. But the letters that it sends get new ids, so their targets hear twice.
- A client's transaction that took a waiting letter's id for its key, changed another controller, and lost its record in the loss, passes for that letter's delivery. The letter is then refused, and says so.

No search can mend the first. Take a past in which the timer was cancelled by a transaction that touched only its own controller, and one in which that controller was down from the backup on. The disks that are left are the same, and in the second the timer must fire.
In the second case a trace does survive, but nothing ties it to the first letter: the id of the one that was sent on is a hash over the time of a delivery whose record is lost. To leave the time out of it would change the ids in every
run, and a second run that sent other letters would have them dismissed for the first's.

The last two tests of `letters_after_a_loss.rs` show the first two, and are expected to fail. The guide says [what to do](../docs/operating.md#letters-after-a-loss).

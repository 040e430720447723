# After a restore, participants settled a doubt without the directory, which had decided otherwise

**Status.** Fixed.

**Found by.** A tester of the fix for lost votes.

**How it showed.** On real processes, in two ways. The directory had lost nothing in either.

- A controller's disks were copied under load, as the other two went down. It went on, sealed, and acknowledged by the directory's decision. Then it was restored, and the others came back intact.
  It aborted and they committed, so 4 to 9 acknowledged transactions were left half done, in each of three runs.
- Two controllers were stopped under load and copied, one with a seal and one with only its vote. They started, and aborted by the directory's decision. When both were restored, 1 to 7 of those transactions committed, in four runs of five.

**Cause.** Two rules of `owner/recover.rs` did without the directory. If all doubt, it can only decide an abort. And if all have logged that they [heed it no more](doubt-decided-twice.md), none has heeded it, so one seal commits.
Neither holds of a restored participant, which may have sealed, referred or heeded in the history that it has lost.

**Fix.** If there is a doubt, and any participant heeds the directory no more, the attempt is decided [as beside a lost vote](lost-vote-counts-as-no.md). Whoever still heeds the directory goes by that, and the others wait.
If nobody does, the lowest in doubt refers for all, and decides alone only if the directory has lost the attempt too.

Such a participant must then never report a plain doubt. It did in its first answer, and in its answers to a coordinator, whose node may be a participant too. Nothing changes without an accepted loss.

Reading the fix showed a twin, which the simulator confirmed. A restored vote could be sealed, though its lost history had doubted and aborted it. That took a coordinator that stood still from its first seals until the restore.
So a vote from before a controller's own loss takes no seal from a coordinator (`owner/errands.rs`). It doubts, and is decided as above.

The directory can only tell what it still has. If it is lost too, or has settled over 8,192 decisions since, the limits of [that entry](lost-vote-counts-as-no.md) and [this one](restore-aborts-a-sealed-vote.md) apply.

**Test.** In the simulator's `doubt_after_a_loss.rs`: `doubts_are_not_unanimous_if_one_is_restored_from_before_its_seal` and `a_restored_seal_beside_a_restored_doubt_aborts_if_the_directory_still_has_the_abort`.
For the twin, `a_restored_vote_takes_no_seal_since_it_may_have_been_doubted`. All three fail without the fix, with "an attempt has one outcome". `doubts_alone_hold_nothing_for_ever_whichever_groups_accept_a_loss` guards the new waiting, and passed before too.

**Cost.** After a restore, what is doubted stays held until the directory is up too, even if all doubt. Where none heeds the directory, all but the lowest learn the outcome one inquiry later. If the directory has just accepted a loss too, a controller's votes of about the first second after its own are settled as doubts. No message or record has changed.

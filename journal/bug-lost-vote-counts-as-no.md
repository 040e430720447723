# A vote that was lost counted as No, and undid what an intact controller had acknowledged

**Status.** Partly fixed. The two cases that are left need accepted losses in two groups.

**Found by.** A tester of the fix for doubts after a loss.

**How it showed.** Transactions wrote on one controller, and only read on another. All nodes died under load. The directory's disks were lost, and the second
controller was restored from a backup. The first had lost nothing, yet aborted 2 to 12 acknowledged transactions of which it had every byte.

**Cause.** [An earlier fix](bug-doubt-decided-twice.md) made it. The new directory had upheld such seals. Now the first controller asked the second, which had lost its vote and said No.

**Fix.** A controller that may have lost its vote, and knows of no abort after a doubt, says `Unopposed` if the directory has lost the attempt too. It says nothing until it has the time,
and so knows that. The seals then commit, unless another participant still knows of an abort, or doubts (`owner/recover.rs`).

One of two participants that has lost nothing can tell that the vote was lost. It still aborts if each transaction of the attempt also stored on the other, since it would commit only halves.
Where there are more participants, or it was restored itself, the seals commit, and [the feed lists any halves](../docs/audit.md#after-a-loss).

**What is left.**

- An abort can be lost. A controller goes down with a seal, the others doubt and abort, and a client may be told so. If the directory and those others then lose it all, the seal commits, as it did
  before the earlier fix. Every disk that is left is as if the attempt had been acknowledged, so no rule of recovery is right in both pasts. This one needs a controller to be down across both a doubt and
  the losses. The other needs only a power cut under load.
- If the directory has lost nothing, a lost vote is still a No. So a seal that was restored too is aborted, even if the other was only read. It might have been aborted in the history that was lost.
  A seal that was not restored commits only if the directory's answer comes first. Among three or more participants, one that hears `Unopposed` before it hears of the directory's loss aborts it for all.
  An answer of its own for a lost vote would allow better, and is untried.

**Test.** `a_seal_commits_though_the_directory_and_a_participant_that_was_read_have_lost_it` and `a_seal_aborts_if_the_other_participant_has_lost_its_half`, in the simulator.
`an_abort_stands_though_every_disk_that_had_it_is_lost` and `a_restored_seal_commits_though_a_restored_participant_was_only_read` show what is left.

**Cost.** A controller that has accepted a loss answers about the votes that it may have lost one resend later, and not while it lacks the time.

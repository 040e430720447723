# A vote that was lost counted as No, and undid what an intact controller had acknowledged

**Status.** Closed: no loss is accepted any more, and [the way back is a restore](../backups.md#what-was-retired).
On real processes, `a_controller_whose_disks_are_all_old_stops_and_is_restored` strikes this fault and restores.
The rest of this entry is as it stood before.

**Until then.** Partly fixed. What is left is an abort that no disk has any more. It needs accepted losses in two groups.

**Found by.** A tester of the fix for doubts after a loss.

**How it showed.** Transactions wrote on one controller, and only read on another. All nodes died under load. The directory's disks were lost, and the second
controller was restored from a backup. The first had lost nothing, yet aborted 2 to 12 acknowledged transactions of which it had every byte.

**Cause.** [An earlier fix](doubt-decided-twice.md) made it. The new directory had upheld such seals. Now the first controller asked the second, which had lost its vote and said No.

A first fix had the second say `Unopposed`, if the directory had lost the attempt too. That left a No where the directory had lost nothing, so a seal that was restored too was aborted.
And an intact seal was aborted if it heard that answer before it heard from the directory, or of the directory's loss.
A tester of the operator's tools showed that on real processes, where restoring the one controller that had only been read was enough.

**Fix.** A controller that may have lost its vote, and knows of no abort after a doubt, has an answer of its own: `Lost`. It may have sealed or doubted, so that is neither a Yes nor a No (`owner/recover.rs`).

| Who is still in doubt | What decides | Why |
|---|---|---|
| One alone, all the others are lost, and each of its transactions also stored elsewhere | It aborts | It would commit only halves |
| One that still heeds the directory | The directory. The others wait for that participant | The directory has forgotten nothing while an intact participant is in doubt |
| None that does | The lowest of them, and the others wait for it | They hear of the directory's loss at different times, so two might decide differently |

That lowest one commits if any seal is left, unless one doubts and another has said `Unopposed`. It first refers its outcome to the directory, and takes the directory's, which may be from before the losses.
If the directory has lost the attempt, it does not ask. With several in doubt the seals commit even if the lost one had stored, and [the feed lists the halves](../../docs/audit.md#after-a-loss).

Three more faults came to light:

- A coordinator that was still sealing took the lost vote for an abort, and told the other participants so. It is now told `Lost` too, and looks for the receipt.
- A seal that had heard the other participant doubt, before that lost its vote, was held until its leader changed.
- The one that decided could drop its commit at once, since another participant's lost history had settled it. If that one had no seal, it then aborted. So a controller keeps
  the last 8,192 commits of what was in doubt at a loss (`owner/dissent.rs`).

**What is left.** An abort can be lost, and the seal then commits. In both forms every disk that is left is as if the attempt had been acknowledged, so no rule of recovery is right in both pasts.

| One past | The other | The disks that are left |
|---|---|---|
| A controller goes down with a seal. The others doubt and abort, and a client may be told so. Then they and the directory lose it all | It is acknowledged, and all nodes die. The same disks are lost | The seal |
| A controller is backed up with a seal. The others doubt, all abort, and the directory drops its decision. Then it is restored, and the others lose their votes | It is acknowledged, and the same are restored | The seal, and a directory that has no decision |

The second column needs only a power cut or a backup under load. The first needs a doubt at just that time as well. So the seal commits, as it could before the earlier fix.
The first fix aborted in the second row, and so was right in the rare past and wrong in the common one.
The directory now [keeps its last 8,192 settled decisions](restore-aborts-a-sealed-vote.md), which tells that row's two pasts apart. So the second row is left only beyond those, or if the participants aborted without the directory.

**Test.** In the simulator's `doubt_after_a_loss.rs`: `a_seal_commits_though_the_directory_and_a_participant_that_was_read_have_lost_it`, `a_seal_aborts_if_the_other_participant_has_lost_its_half`,
and `a_restored_seal_commits_though_a_restored_participant_was_only_read` with the seven after it. `an_abort_stands_though_every_disk_that_had_it_is_lost` shows what is left.

**Cost.** A controller that has accepted a loss answers about the votes that it may have lost one resend later. What is in doubt beside a lost vote stays held until the directory is up too.
Where two restored controllers are in doubt beside a third that has lost its half, they commit theirs, and used to abort. After a loss a checkpoint grows by up to 8,192 commits, about 300 KB.
`FORMAT` 12 and `PROTOCOL` 15 have changed again before their release.

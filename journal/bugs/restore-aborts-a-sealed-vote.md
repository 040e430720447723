# Restoring a controller's backup aborted payments that were in it

**Status.** Closed: no loss is accepted any more, and [the way back is a restore](../backups.md#what-was-retired).
On real processes, `a_controller_whose_disks_are_all_old_stops_and_is_restored` strikes this fault and restores.
The rest of this entry is as it stood before.

**Until then.** Partly fixed. It can still happen after over 8,192 doubts since the backup, or to a vote that the backup has without its seal if the directory is lost too.

**Found by.** A tester of the operator's tools.

**How it showed.** A controller's three disks were copied under load, and put back 12 s later with `--accept-loss-of-commits`. 1 to 5 of 60 payees
lacked a payment that had been acknowledged before the backup began.

**Cause.** A commit is acknowledged once it is sealed, and its outcome is logged later. The restored controller found the seal, and asked the other participant.
That one had dropped the outcome, since the lost history had settled it, and `Forgotten` counted as No. The directory had forgotten too, so
a referral could also commit what had been aborted.

**Fix.** A controller that accepts a loss [heeds the directory no more](doubt-decided-twice.md) about the votes that it had open. A seal shows that every vote
was Yes, so only a participant that doubted can have caused an abort. Each controller now keeps the last 8,192 attempts that it aborted after a doubt or a seal
(`owner/dissent.rs`), and of any other that it has forgotten it says `Unopposed`. The restored seal commits if all the others say that, or are sealed.
One that may have lost its own vote [says `Lost` instead](lost-vote-counts-as-no.md).

At first a controller kept one span of time for all its losses, and so after a second it disowned every attempt since the first. A tester of the fix for doubts after a loss
found that. It now keeps a span for each, and merges the oldest two beyond 64.

| Other way | Why not |
|---|---|
| Look for the seal's identifier in the other's history | A participant that was only read has nothing there |
| Commit every restored seal | Some had been aborted, and money would be made |
| Keep every doubt for ever | They are in each checkpoint, which must be bounded |

**What is left.** Beyond those 8,192 the other participant cannot say, and the seal is aborted as before. So it is if both are restored, and the other has over 8,192 later
votes from its backup's last seconds. [The feed lists the halves](../../docs/audit.md#after-a-loss).

The same tester showed that a vote can be acknowledged without its seal. The controller is stopped under load, the directory upholds another's seal, and only then are the disks copied.
Once restored, the vote doubts and aborts: 2 to 21 of 60 payees lacked a payment. `Unopposed` cannot commit it, since it is also said of an attempt that was withdrawn, and gives no identifier.
No rule of recovery can mend that from what the disks keep. In one past the directory upheld the other's seal, and in another the coordinator withdrew. Both leave an open vote in the backup,
and nothing at a participant that was only read, or in the directory. So something more must be kept in every run, before any loss is known.

So the directory now keeps its last 8,192 decisions after every participant has settled them, and tells them only to a restored one (`directory/src/arbiter.rs`). A restored vote takes `Unopposed` for no answer, and
[one participant asks the directory for all](lost-vote-counts-as-no.md). That does not help if the directory is lost too, or beyond those 8,192: the two pasts then look alike again.

**Test.** `a_restored_seal_commits_though_the_other_participant_has_forgotten_it` and the three after it, in the simulator.
Also `a_second_loss_disowns_nothing_from_between_the_two` and `a_restored_vote_commits_if_it_was_acknowledged_without_its_seal`.
`a_commit_is_known_to_be_unopposed_however_many_doubts_follow` and `it_does_so_too_if_the_directory_has_lost_that_decision` show what is left.

**Cost.** After a restore, its open votes stay held until the other participants are up. A checkpoint grows by up to 16,384 attempts' identifiers, about 300 KB.
The directory's grows by up to 8,192 decisions, about as much, in any cluster. A referral is one byte longer.

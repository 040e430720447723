# A restore from disks of different ages lacks transactions below its cut

**Status.** Fixed, with [limits](#what-is-left).

**Found by.** [An independent test of the restore](../trying-to-break-the-restore.md), on real processes.

**How it showed.** Payments stayed within one home. Controller 0's disks were 3 s older than controller 1's, and the directory's were gone.
The restore said "not proven whole", and took its cut at controller 1's end. Below that cut, 823 acknowledged payments were missing, and 57 reads
got status 200 and another past. Members were told to send again what was above the cut, so nobody would have made those payments.

A copy of all folders of a running cluster did the same, and was sometimes called *proven whole*.

**Cause.** Old disks that lack only transactions of their own controller look like those of a controller that was idle, or that died first.
Only the directory's landmarks tell them apart, and a copy that is made within a quarter of a second of the directory's has them all.

## A cut that is true

| Option | Verdict |
|---|---|
| Keep the high cut, and warn of the lowest end of any controller | The first mend. Reads between the two still showed another past |
| Cut at that lowest end, and drop the rest | True, but one idle controller costs the others hours of acknowledged work, whenever the directory is lost |
| Keep the old identifiers of what is kept, and refuse only reads at them | No. The feed would hand out cursors that it refuses, and a reader could not tell the two pasts apart |
| **Cut at the lowest end, begin the era there, and keep the rest in that era** | Built. An old identifier above the cut gets `abandoned_history`, and a resend gets its first answer with the tag appended |

Two things followed from keeping.

- **A kept transaction may have read a lost write.** It is whole, its record does not say what it read, and a vote that would betray the old disks is forgotten at a checkpoint. A read under a lease has no vote at all.
  The new cluster's audit would fail for ever. So the restore runs each transaction above the cut again, with the audit's code and against the new stores, and stops keeping at the first that differs.
  That is one thread, with a message to a writer for each read. It was not timed. The span is long only if a controller was idle and no backup followed it.
- **A kept transaction ran before its era.** If it read at an identifier that is now abandoned, a replay would refuse it. So an era has a second mark, `kept_through`, and a replay gets the era only above that.

## What a copy knows

Nothing in a copy can show what its cluster did afterwards. Its bytes are those of nodes that were killed one after another.

| Option | Verdict |
|---|---|
| A mark of a clean stop | No. `kill -9` is the way to stop a node, and nodes that are stopped, copied and started in turn all have the mark |
| The cluster was halted | No. It may have been opened since |
| The copy was made after the directory's last lease of time | No. So is a live copy that is unpacked later |
| **Know the original, and take the operator's word for a copy** | Built, as `--stopped`. Without either, the restore is as if the directory were lost: all is kept, and nothing is claimed |

A starting node notes the device, inode and birth of its log's end, the change time of its stamp, and the system's boot id. A founder does not, since its disks are made to be copied.
`FORMAT` 12 left no note, so its folders always need `--stopped`. At first they did not: that release wrote its log's end in place for as long as it ran, and its stamp once, which the files' times show and `cp -R`, `cp -a` and `tar` do not imitate.
But a file system's snapshot of a running one-machine cluster has the same times, and was called *proven whole*. The test that demanded a proof from such times now demands none, and failed until that guess was removed.

A wrong guess: every folder needs the note. A retired node has set its log aside, and cannot go on anyway.

The proof also needs most of the directory now. With one of its disks, the others might have gone on.

## What is left

`--stopped` was believed, and folders that every node had left for a copy passed for originals. [A later entry](proven-on-a-word.md) has what became of both.

**Tests.** `what_old_disks_lack_is_above_the_cut`, `above_the_cut_transactions_are_kept_until_one_has_read_what_is_lost`,
`copies_are_whole_only_on_the_operators_word_even_where_the_originals_were` and `a_copy_of_the_crashed_folder_is_not_proven_whole_and_yet_all_of_it_is_kept`.
Tests that restore unpacked or copied folders, and demand the proof, now give `--stopped`. The clients' ledger demands every payment up to `kept_through`, under its new identifier.
`disks_of_two_pasts_of_one_cluster_never_give_half_a_payment` demanded a cut above an idle controller's end, beside a directory of another past. That is this bug. It now demands that exactly the shared transactions are kept.

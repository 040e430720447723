# A restore says *proven whole* on the operator's word, or of folders that the nodes have left

**Status.** Fixed as far as it can be. A restore calls nothing whole without `--stopped`. [That word is trusted](#what-is-left), since nothing can check it.

**Found by.** The author of [the restore from disks of different ages](restore-from-disks-of-different-ages.md), who listed both as limits.

**How it showed.** With an untrue `--stopped`, copies of a running cluster were *proven whole*, and the cut was at the latest end of any controller.
What an earlier copy lacked was then missing below the cut, under identifiers that still resolved. Folders were also *proven whole* after every node had gone on in a copy of them.

**Cause.** The restore treated the operator's word as evidence. And nothing told a folder that its node had left.

| Option | Verdict |
|---|---|
| Drop `--stopped` | No. A migration needs it to keep the identifiers above an idle controller's end, and scripts for `89f71486` demand `whole` of copies |
| Change only the wording | No. The cut would still be false |
| **Call nothing whole without `--stopped`** | Built last. The only objection was that old scripts demand `whole` of the nodes' own folders, and the changelog gives them the flag |
| Also lower the cut of the nodes' own folders without `--stopped` | No. Every ordinary restore after a crash would abandon identifiers that members hold, and suspend every token. The restore warns that the cut rests on the same proviso |
| **Call nothing proven, and print what `whole` rests on** | Built after a second reading. `--json` has `proviso` in place of `proven`, which no release had |
| **The word gives `whole`, and does not raise the cut** | Built. What is above the true cut is kept in the new era, so the guard on identifiers holds whether the word is true or not |
| **Any source that is ahead of a group's disks voids the word** | Built. Before, it made only that group short, and the others were still believed |
| **A node that starts in a copy empties the original's `origin`** | Built. It notes its path for that, and touches only a directory whose `origin` is the one that it has a copy of |

**Cost.** After a true `--stopped`, transactions above the earliest end of any controller get the new era's tag. [`hopwire halt` before the stop leaves none there](planned-restore-abandons-identifiers.md).
A stopped cluster whose copy is started on the same machine, as for a test, counts as a copy until it starts again. With `--stopped` the end of history is checked twice.
A script that demands `whole` of the nodes' own folders needs the flag. The former verdict is `seems_whole` in `--json`, and the tests that judged the evidence in the folders now read that field, so that none of them passes merely for lack of the flag.

## What is left

- Folders that were left for copies on other machines, or that were not at their paths when the copies started, still seem whole until their machine restarts, and an untrue `--stopped` has them called so.
  No restore from those folders alone can know better: a run in which the copies were started and a run in which they were not leave the same bytes, times and inodes there. A backup that is ahead of them does show it.
  `nor_are_they_called_whole_if_no_node_could_reach_them` failed until `whole` was withheld without `--stopped`.
- In a migration the word still raises the cut, since the released formats promise that every identifier stays. It is not called proven.
  Take a controller whose last entry is at time 10, beside one that goes on to 20. In one run it was idle, and a member holds a cursor at 15. In another its disks were copied at 10, and it committed at 12.
  The copies can be the same, if the directory's last note of that controller is from before 12. The first run demands that the cursor resolves, and the second that it does not. Only the operator knows which it was, and those formats can gain no new evidence.
  `in_a_migration_the_operators_word_does_not_raise_the_cut` is expected to fail.

**Tests.** `the_operators_word_proves_nothing_and_does_not_raise_the_cut` and `folders_that_every_node_has_left_for_a_copy_are_not_called_whole`.
`damage_to_a_shared_log_or_a_store_is_named_and_a_salvage_does_without_it` harmed copies, and demanded a cut above the last payment on the word alone. It now harms the originals, and demands that cut of those.

**A second reader** agreed that no restore can tell left folders from the last ones, but not that no fix exists. The false claim can be withheld: keep *proven* for evidence that a copy cannot outlive.
Ordinary crashed disks would then lose that word. We looked for such evidence, and there is none while a node may start in a copy, as it must after a disk is replaced: whatever a stopped folder holds, it holds whether or not its copy is started later.
So nothing would ever be proven, or whole without `--stopped`. But `89f71486` promises `whole`, and a cut above all that was acknowledged, for disks as their nodes last left them. Its scripts would fail, so at first we kept the claim.
Another reading showed that the two can be parted: that release has no field `proven`, and states the same proviso in its manual.
In the end we broke those scripts after all, since a printed proviso does not stop a script that reads `whole`.

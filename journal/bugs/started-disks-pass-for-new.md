# A restore trusted old disks once they had been started

**Status.** Fixed.

**Found by.** A tester, which was a language model, using the operator's tools as the manual says.

| Case | How it showed | Cause |
|---|---|---|
| `refused_disks_pass_through_a_restore` | Snapshots that the cluster had refused were restored with a cut 19 s after the last probe. Twenty payments were gone, and a revoked token worked | The start marked the folders as the nodes' own, so the cut was the directory's present time |
| `refused_disks_outrank_the_backup` | A deployment that the backup had was undone, with no warning | The closure and the refusal had raised the snapshots' catalog above the backup's version |
| `started_snapshots_pass_for_originals` | Two snapshots that only waited for a third machine revived a revoked token | A node wrote `origin` at its start, while it was unproven |
| `restore_that_dev_has_run_hides_its_loss` | A restore that lacked 20 payments was confirmed with no `--accept-loss` | A closure ended at the restore's cut only if the cluster had never told the time. The confirmation also dropped an identifier's era |

**Fix.** [One rule](../what-disks-are-evidence-of.md) says what counts as evidence, and that entry has the options and the cost.

**Tests.** `reboots::mixes::no_mix_of_sources_loses_what_was_acknowledged_without_the_operators_word`, `reboots::a_restore_that_dev_has_run_still_asks_for_its_loss_and_no_loss_lets_it_serve_twice`, `catalog::trust::tests`, and `a_start_alone_does_not_make_a_directory_original`.

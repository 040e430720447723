# After a restore with another window of dated ids, an honest record fails its audit

**Status.** Fixed. Where [the record does not show the retention](#a-retention-that-the-release-forgot), the audit gives no verdict.

**Found by.** A reader of the code, and then a tester of the operator's tools on real processes.

**How it showed.** A cluster created an id that was 30 minutes old, and was restored with `--dated-id-window 10m`. Once it had refused another id, no window made its audit pass.
The export of any cluster whose window was not an hour also failed, unless the auditor knew the window and gave it.

**Cause.** The window is an input of every run, and only `cluster.toml` kept it.

| Option | Verdict |
|---|---|
| Keep a window in each era | Not built. The first era has no entry to keep one in, and the promises already say that a cluster's window never changes |
| **One window for the life of a record, kept in every copy of it** | Built |

A restore refuses another window. Each node notes the window in its data directory, so a restore has it without `cluster.toml`. A backup had it already.
An export's manifest names it, and the digest covers it, so `audit --dated-id-window` is gone. No release had that flag.

**Cost.** Only a migration can choose a window. The digest of a cluster whose window is not an hour has changed, which concerns no released cluster.

If every node's note and `cluster.toml` are lost and there is no backup, the restore used to guess an hour. It now demands `--dated-id-window`, and the first test below ends with that.

**Tests.** `a_restore_keeps_the_window_even_without_the_configuration_and_refuses_another` and `an_export_names_its_window_and_its_digest_covers_that`.

## The same with the retention

After the retention was lengthened, by an edit or a restore, a key that had been legally used again under the shorter one was a finding. Only `cluster.toml` kept the retention too.

| Option | Verdict |
|---|---|
| Judge by the shortest that was ever set | No. One rehearsal with a minute would hide every later double payment |
| Keep each node's setting in the catalog, with its end | No. Every start would change the catalog, and a dead node's setting would never end |
| **Each controller keeps every retention under which it has expired receipts, with the time up to which it did** | Built |

Those are in the state machine, and go with every page of a scan, so an audit and a backup get them with the transactions that they excuse. A restore gives all of them to each new controller.
`--retention` still overrides them. An export does not keep them, since no digest would cover them, and its auditor gives the retention as in the releases. The released formats kept only their last.

The cost is a few bytes in each checkpoint and page. The tests are the case `audit/a_fair_reuse_fails_under_a_longer_retention`, which was expected to fail, and `a_keys_fair_reuse_passes_the_audit_after_a_restore_with_a_longer_retention`.

A tester of that fix found that a restore ignored the retentions in a backup of `89f71486`, and that a `--work` folder kept verdicts which a later `--retention` overrides. Both are mended.

## An expiry that only the log held

That tester's restore from the release's disks, killed seconds after the reuse, also failed its audit in one run of two.
The reader of the released formats took the last expiry from the checkpoint alone. So it knew of the shorter retention only if a checkpoint had been written since the receipt expired.

It now follows the log's aging too. It notes a time at every such command, where the controller noted fewer and none later, so it excuses every receipt that did expire, and hardly more.
Which receipts the new cluster keeps is still taken from the checkpoint.

The frozen folder `reused-key` is from a run that was killed at once, and its audit failed before this. `a_keys_fair_reuse_passes_the_audit_after_a_migration_with_a_longer_retention` restores it and its backup, and tries the `--work` folder.

## A retention that the release forgot

A release forgot a retention once a checkpoint held an expiry under the next. Its own audit then needed `--retention`, and that record still does.
Nothing in it tells a fair reuse under the forgotten retention from a payment that was made twice under the last.

An export is in the same position, since it keeps no retention at all. Its audit assumed 24 hours, and so called the fair reuses of a cluster with a shorter retention findings.

| Option | Verdict |
|---|---|
| Call it a finding, as before | No. "Not sound" is a wrong answer about an honest record |
| Pass it | No. It may be a payment that was made twice |
| **List it, give no verdict, and exit with 2** | Built, for two uses that are at least a minute apart, which is the shortest retention of any release. Closer uses are still a finding |

**Cost.** A real double payment in such a record now gives 2 and not 6, until the auditor gives `--retention`. Neither code passes.
These reuses are kept apart from the findings, because an audit stops at 100 findings, and they would hide a later forgery.
A work folder saves them after its other fields, so a folder of `c4310433` still opens. Such a folder is refused only if it holds a finding about a key that was made without `--retention`.

**Tests.** `a_reuse_under_a_retention_that_the_release_had_forgotten_gets_no_verdict` restores a frozen backup of a cluster whose retention was a minute, then two, then an hour. It was an expected failure.
`a_reuse_in_an_export_gets_no_verdict_until_its_retention_is_given` does the same for an export.

# After a restore with another window of dated ids, an honest record fails its audit

**Status.** Fixed.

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

**What is left.** If every node's note and `cluster.toml` are lost and there is no backup, the restore takes `--dated-id-window` or an hour.
The retention is no input of a replay or a digest, and can be edited. After it is lengthened, a key that was legally used again under the shorter one is a finding, unless the audit is given `--retention`. The case `audit/a_fair_reuse_fails_under_a_longer_retention` shows that. Left to try: keep each retention in the catalog, with the time until which a node had it.

**Tests.** `a_restore_keeps_the_window_even_without_the_configuration_and_refuses_another` and `an_export_names_its_window_and_its_digest_covers_that`.

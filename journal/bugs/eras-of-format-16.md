# The backup of a cluster that FORMAT 16 had restored is called damaged, and its digest unsound

**Status.** Fixed.

**Found by.** A tester of the operator's tools, on real processes of both releases.

**How it showed.** `89f71486` restored a cluster, backed it up, and made a digest and an export. This tree refused the backup with
``catalog is damaged: missing field `kept_through` ``. After a migration from the disks, `audit --against` that digest exited with 6, and so did the audit of the untouched export.
Every cluster that had been migrated from `383fbcbf` is such a cluster.

**Cause.** An era gained the field `kept_through`. The backup's catalog demanded it, and the frozen root of a digest hashed today's `Era`, with all its fields.
No fixture had an era, since `FORMAT` 12 had no restores.

| Option | Verdict |
|---|---|
| Read a missing `kept_through` as zero | No. A replay would then give an era to transactions from before it |
| **Read it as the era's cut, and hash each era as its cut and tag alone** | Built. `89f71486` kept nothing above a cut |

**Elsewhere.** The other types of a backup's manifest and catalog, its frames, an export's manifest and rows, and a digest's file were compared with `89f71486`'s source.
Every other new field has a default. `rules12` still hashes today's `Entry`, and only the fixtures notice if that changes.

**Cost.** The fixtures in `fixtures/format16`.

**Tests.** `the_backup_of_a_cluster_that_format_16_restored_opens_whole`, `the_folder_of_a_cluster_that_format_16_restored_opens_whole` and
`each_export_passes_the_audit_against_its_digest` fail without the fix. `the_crashed_folder_of_format_16_opens_whole` is their control.

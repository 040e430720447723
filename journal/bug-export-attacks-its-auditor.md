# An export can attack its auditor

**Status.** Open.

**How it showed.** An export's files are read before it is checked that they are plain files. A tar archive can carry both of
these. A Parquet file of 200 KB in an export makes the audit ask for 20 GB. A Parquet file of under 200 bytes in an export makes
the audit take 2 GB, since its one page claims to unpack to that.

**Cause.** `crates/audit/src/export/read.rs` reads whatever a path names, and the check for links only notes a finding. `table.rs`
adds up a column's bytes after unpacking all of it.

**Fix.** Not tried yet. This is the plan. Refuse whatever the writer could not have made, *before* reading it. Open every file
through one function, with `O_NOFOLLOW | O_NONBLOCK`, and demand a plain file of bounded size, in folders that are no links. In
Parquet go through each page's header first, since the footer can lie: take only the writer's encodings and compression, and bound
the sum of the unpacked sizes. Counting after each batch is not enough, for one batch of 8,192 rows can be gigabytes.

**Test.** [`edges/export_with_a_pipe_or_a_link_hangs_the_audit`](../cases/edges/export_with_a_pipe_or_a_link_hangs_the_audit.py),
[`edges/small_export_exhausts_the_auditors_memory`](../cases/edges/small_export_exhausts_the_auditors_memory.py),
[`edges/page_header_makes_the_audit_take_2_gb`](../cases/edges/page_header_makes_the_audit_take_2_gb.py), expected to fail.

**Cost.** Not known yet.

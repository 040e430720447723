# The audit's memory grows with large objects

**Status.** Open.

**How it showed.** The audit keeps every large object in memory, whatever its --cache. It needs 3 GB of room in TMPDIR.

**Cause.** `crates/audit/src/workspace.rs` take each entry for 256 bytes, and the cache cannot give up what is not saved.

**Fix.** Not tried yet. This is the plan. Have `Past::add` return the bytes that it stored, and let `keep_saving` go by those,
plus 256 for each entry. Keep the count in `Workspace`, and not in `Progress`, so that existing work folders still open.

**Test.** [`edges/audit_memory_grows_with_large_objects`](../cases/edges/audit_memory_grows_with_large_objects.py), expected to
fail.

**Cost.** Not known yet.

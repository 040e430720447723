# The audit's memory grows with large objects

**Status.** Fixed.

**Found by.** A reader of the SDKs, clients, commands and audit, who had written none of them.

**How it showed.** The audit kept every large object in memory, whatever its `--cache`.

**Cause.** `crates/audit/src/workspace.rs` took each entry for 256 bytes, and the cache cannot give up what is not saved.

**Fix.** The past counts the bytes of the states that it is given, and saving goes by those, plus 256 for each entry. The count is not
saved, so existing work folders still open.

**Test.** `large_objects_are_saved_before_they_pass_the_bound`, in that file.

**Cost.** An audit of large objects saves more often.

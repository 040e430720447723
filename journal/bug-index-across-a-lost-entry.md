# An index is not made again across a lost entry

**Status.** Open.

**How it showed.** One old entry that no replica has, and later one flipped bit in an index, stop a replica for good. On two, they
stop the controller once it has logged 64 MB more.

**Cause.** crates/store/src/repair/index.rs needs every block whole. A replica that needs the run applies nothing more
(crates/controller/src/repair.rs), and after 64 MB it takes no more of the log (crates/consensus/src/group.rs).

**Fix.** Not tried yet. This is the plan. Index the block's sound frames, and fetch from a peer's index the keys that point into
the hole, as [an export must](bug-lost-entry-keeps-disks-empty.md). Only skipping the frame is unsafe: a lost head or receipt
would give an old balance or a second payment.

The peer's index is of another checkpoint. If that is later, it may have replaced a key that points into the hole with one that
points beyond this replica's history, so the keys in the hole are not enough.

**Test.**
[`storage/index_is_not_made_again_across_a_lost_entry`](../cases/storage/index_is_not_made_again_across_a_lost_entry.py), expected
to fail.

**Cost.** Not known yet.

# A torn write brought an old batch of the log back

**Status.** Fixed.

**In the joined node.** The shared log and sealed segments had this fix already.

**Found by.** The tests of [the rebuild](../history/the-rebuild.md).

**How it showed.** In the tests of [the rebuild](../history/the-rebuild.md), whose log had the same layout. Here a test wrote batches of one
size, and let only the first eight bytes of the next write reach the disk. After entry 15 the log opened with an entry from its file's
last use at its end, and the true one behind a gap.

**Cause.** Files of the log are used again, and a salt in front of each batch tells this use from the last. The salt was outside the
checksums. A write that was torn just after it put the new salt in front of an old batch, which was whole and in its place.

**Fix.** Both checksums of a batch cover the salt as well as the offset (`store/src/log/segment.rs`).

**Test.** `log::a_write_that_is_torn_just_after_its_salt_brings_no_old_batch_back`, in `crates/store/tests/disk`.

**Cost.** The format of the log changed.

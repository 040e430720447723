# The folders above the log were not synced

**Status.** Fixed.

**In the joined node.** The shared log and sealed segments had this fix already.

**Found by.** The tests of [the rebuild](../history/the-rebuild.md), and then a reading of this code.

**How it showed.** In the tests of [the rebuild](../history/the-rebuild.md), where a power cut took a whole log, with writes that had been
acknowledged. Here it was found by reading. It needs a file system that promises no more than POSIX does, and was not seen on a real one.

**Cause.** A node makes its data directory, and any folders above it, but never synced their names. Nor was the name of a new
configuration, key or founding token synced, though its contents were.

**Fix.** Every start syncs each folder from the log up to the top of its file system, since nothing says which of them a dead
process has made (`sync_path` in `store/src/directory.rs`). Those files are synced in the same way.

**Test.** `directory::tests::every_start_syncs_every_folder_above_the_log`, in `crates/store`. It sees which folders are synced, and
cuts no power. The configuration, keys and token have no test.

**Cost.** A few more syncs at a start.

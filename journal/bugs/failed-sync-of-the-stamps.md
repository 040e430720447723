# A failed sync of the stamps or the data directory was tried again

**Status.** Fixed.

**In the joined node.** Fixed again, once for the node: see [its log and data directory](../the-data-directory.md).

**Found by.** A reader of the fix for [a full disk](full-disk.md) suspected it, and a test then showed it.

**How it showed.** Only in tests. A sync in the node's data directory that failed for lack of room was taken for [a full disk](full-disk.md),
and the replica started again. A stamp whose sync had failed then passed for written. If the directory had been deleted and made again, the node went on
though its name might not be durable, and a power cut could have taken the log with it.

**Cause.** crates/node/src/data_dir.rs did not tell a sync's error from a write's, and its background check only logged either.
The store also synced only the folders that it had itself made again, and so relied on that check for those above.

**Fix.** A stamp whose sync fails is removed, so the next try writes a new one. A folder cannot be written again, so a failed sync of the data
directory ends the node, as one in the store does. When the store makes a folder again, it syncs all those above it.

**Test.** In `node`, `a_stamp_whose_sync_failed_is_not_left_to_pass_for_written` and `a_failed_sync_of_the_directory_is_a_disk_that_fails_and_not_one_that_is_full`.
In `store`, `a_folder_that_is_made_again_relies_on_no_other_thread_to_sync_those_above`. No real sync was made to fail.

**Cost.** A node now ends where it would have gone on.

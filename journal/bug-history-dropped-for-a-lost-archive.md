# History was dropped for an archive that no longer had it

**Each replica [reads a copy back just before it drops its own](checking-before-a-drop.md), and a node that knows of a copy never makes the archive's folder again.**

A tester of the surroundings emptied the archive, and later turned on `drop_local_copies`. On `1bf08f20` the nodes deleted the last copies, on an old mark that they were archived.
The check before a drop had mended that by `4dbcec8f`: 126 of 126 old reads were right, and 130 of 130 with a new, empty `url`.
Its tests are in `storage/tests/store/archive.rs`.

That check can be fooled, as we found by reading the code. If a folder was moved or unmounted, an upload made the path again, and the copy read back from there. The node dropped its own, and the folder's return hid the copy.

Once a node has uploaded to the cluster's folder, or any of its stores has a record of a copy there, an upload now fails if that folder is missing. `hopwire status` shows the reason, and nothing is dropped.
To hold the folder open would tell a move from a deletion, but it would also keep the operator from unmounting the archive.

The cost is that an archive which is truly lost takes no uploads until its folder is made again.
`a_folder_that_is_moved_away_takes_no_upload_until_it_is_back`, in `server/src/archive.rs`, shows it.

## The first fix was not enough

It went by whether this *process* had read from the archive. Its tester showed two faults in that:

- A node that had started since, or been idle since its start, made the folder beneath the mount point. After the remount, 346 of 447 confirmed payments could not be read.
- After a prepared restore, a read of the *old* cluster's folder counted, so the new cluster never made its own, and archived nothing.

A look at the folder when a node starts would have mended only the idle node, and hangs on a dead mount. The stores' own records outlast a restart, and reach an emptied node with its files.
`a_store_that_starts_tells_the_archive_whether_it_has_been_used` and `a_restored_cluster_makes_its_folder_though_it_has_read_the_old_ones` guard these.

## What is left

**Open.** A second tester showed that a node whose own stores have archived nothing still makes the folder. Other nodes on that machine then upload there, and drop: 11 of 55 sampled payments could not be read after the remount.
Left to try is to keep the fact in the catalog, with a random mark in the folder that every node demands. `replicas/unused_controller_makes_the_archive_again`, in `lab/cases`, is expected to fail.

An archive that is not mounted at the cluster's very first upload cannot be told from a plain folder.

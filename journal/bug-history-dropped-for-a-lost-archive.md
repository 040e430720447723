# History was dropped for an archive that no longer had it

**Each replica [reads a copy back just before it drops its own](checking-before-a-drop.md), and a running node never makes the archive's folder again.**

A tester of the surroundings emptied the archive, and later turned on `drop_local_copies`. On `1bf08f20` the nodes deleted the last copies, on an old mark that they were archived.
The check before a drop had mended that by `4dbcec8f`: 126 of 126 old reads were right, and 130 of 130 with a new, empty `url`.
Its tests are in `storage/tests/store/archive.rs`.

That check can be fooled, as we found by reading the code. If a folder was moved or unmounted, an upload made the path again, and the copy read back from there. The node dropped its own, and the folder's return hid the copy.

Once a node has read from the cluster's folder or uploaded to it, an upload now fails if that folder is missing. `hopwire status` shows the reason, and nothing is dropped.
To hold the folder open would tell a move from a deletion, but it would also keep the operator from unmounting the archive.

The cost is that an archive which is truly lost takes no uploads until its folder is made again, or a node restarts.
`a_folder_that_is_moved_away_takes_no_upload_until_it_is_back`, in `server/src/archive.rs`, shows it.

## What is left

A node that starts while the archive is unmounted still makes the folder, since it cannot tell that from a new archive. New files are safe if the nodes are on separate machines, where no second replica can read them back.
Nodes on one machine can drop history for copies beneath the mount point. Those must then be copied into the archive.

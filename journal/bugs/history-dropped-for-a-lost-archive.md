# History was dropped for an archive that no longer had it

**Each replica [reads a copy back just before it drops its own](../checking-before-a-drop.md), and no node ever makes the archive's folder.**

A tester of the surroundings emptied the archive, and later turned on `drop_local_copies`. On `1bf08f20` the nodes deleted the last copies, on an old mark that they were archived.
The check before a drop had mended that by `4dbcec8f`: 126 of 126 old reads were right, and 130 of 130 with a new, empty `url`.
Its tests are in `storage/tests/store/archive.rs`.

That check can be fooled, as we found by reading the code. If a folder was moved or unmounted, an upload made the path again, and the copy read back from there. The node dropped its own, and the folder's return hid the copy.

Now only the operator makes the cluster's folder, by hand or through `init`, `dev` or `restore`. An upload fails while it is missing. `hopwire status` shows the reason, and nothing is dropped.
Uploads to a folder no longer go through `object_store`, which made the whole path if the folder went between the check and the write.

| Who may make the folder | Verdict |
|---|---|
| A process that has not read from it | The first fix. A node that was idle or had restarted made it beneath the mount point: a tester could not read 346 of 447 payments. And a prepared restore's cluster never made its own |
| A node whose stores have no record of a copy | The second fix. A node with only unused controllers made it, and the others on its machine then dropped history: another tester could not read 11 of 55 payments |
| Any node, until the catalog says that it exists, with a random mark in it | Not built. An unmount before the first upload would still fool it, and it needs a command to replace a lost archive |
| No node, but a `prepare` that finds no base | A third tester ran the hourly one during an unmount, and could not read 28 of 53 payments. Its bases now have a folder of their own, beside the cluster's |
| **No node** | Built. It removes what the first two had added |

To hold the folder open would tell a move from a deletion, but it would also keep the operator from unmounting the archive.

## What it costs

One `mkdir` for a cluster on other machines, for an archive that is added by hand, and for one that is truly lost. `init` and `restore` ask for it.
If the operator makes the folder while the volume is not mounted, it is a plain folder to the nodes, and they use it whenever the mount is away.

## Tests

`a_folder_that_is_moved_away_takes_no_upload_until_it_is_back` and `a_folder_that_goes_during_an_upload_is_not_made_again`, in `server/src/archive.rs`, and `a_run_does_not_make_the_nodes_folder_of_the_archive`.

# A renamed data directory lacked later commits

**A node stops when its data directory, `data` or `data/log` is moved, unmounted or mounted over. One that is deleted is still made again.**

## How it showed

A tester of the surroundings renamed the folder of a running `hopwire dev`, and went on paying. Started in the renamed folder, the cluster had 33 of 253 confirmed payments in our rerun, and a restore called it *proven whole*.

## The cause

The stamps, the log and the stores each took a path that led nowhere for a deletion. They made it again and went on there, and the moved folder stayed a sound disk with a valid `origin`.

## The fix

`server/src/data_dir/anchor.rs` holds the three folders open. One that still has links, and is not at its path, has moved. The log and the stores reach the disk through it, and each call that takes a path then fails.
Writes to files that are open still land in the moved folder. So that folder has all that the node acknowledged.

| Option | Verdict |
|---|---|
| Look once a second, with the stamps | No. The log can make its folder again, and acknowledge commits there, before that |
| Guard only the calls that create | No. A read that finds no file counts as damage, and the log would save that a record was lost |
| Follow the folder, by `openat` | No. After an unmount the node would write where nobody can look |
| Mark the moved folder as left, and go on at the path | No. The operator believes the old path gone, and it lacks all closed files |

## What it costs

Twelve `stat` calls for each call that takes a path, and none for a write or a sync. We did not measure it. A volume that is mounted late over a running node's folder now stops the node, which used to refill it.

## Tests

`a_folder_that_is_moved_under_a_running_node_gets_every_write_that_succeeds`, in `server/src/data_dir/tests.rs`.
The test of a directory that goes under a running node made it go by a rename, and so demanded this bug. It now deletes the directory.

## A move to another file system

**Open.** The fix's tester moved all three running nodes' folders to another disk. That is a copy and a deletion, so each node made its old path again. Started in the new place, the cluster had 20 of 160 confirmed payments.
The rest were at the old paths. A node could stop when its whole folder is deleted, but it would then no longer put that back, and commits between the copy and the deletion would still be missing.
That has not been tried. `replicas/folders_moved_to_another_disk_lose_commits`, in `lab/cases`, is expected to fail.

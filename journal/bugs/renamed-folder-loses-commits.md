# A renamed data directory lacked later commits

**A node stops when its data directory, `data` or `data/log` is moved, unmounted or mounted over. One that is deleted is still made again, and no node starts in a copy from before that.**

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

The fix's tester moved all three running nodes' folders to another disk. That is a copy and a deletion, so each node made its old path again. Started in the new place, the cluster had 20 of 160 confirmed payments.
The rest were at the old paths.

Each run now has a random name, in `data/run`. A node whose log's folder is deleted notes that name as outlived, in its directory and in [its notes](machines-are-forgotten-with-the-disk.md), and takes another.
A start in a copy with an outlived name is refused, and says where the later commits are.

| Option | Verdict |
|---|---|
| Stop at the deletion | No. What was committed between the copy and the deletion would be on no disk, and `rm -r` under three running nodes would lose everything |
| Finish the move at the next start, from the old path | No. If the node was killed before it had written all again, that would put a short log over a longer one |
| **Go on, and refuse the copy** | Built |

After `mv` and an immediate `ln -s`, the log's files seemed to be there, so the node went on writing to the deleted ones. We guessed that this lost all later commits, but a run of 15 s lost none, presumably since the scrub notices.
The log no longer waits for that: it asks whether its open files still have names.

A tester of that fix found three faults:

| It showed | Now |
|---|---|
| `rsync --remove-source-files` leaves the folders, so nothing was noted | The deletion of both `run` and `log.end` counts too |
| With `cluster.toml` in a read-only folder, a mount at the old path hid the only note | The note then goes beside the data directory |
| After a stop right after the move, the copy was refused, and the old path was still empty | A node that is told to stop runs on until 8 s after a deletion, to write its files again |

It costs one small file at each start, and a few reads a second. A lone node that was moved so is refused too, though its peers have everything, as is an idle cluster's copy, and a snapshot from the run in which a log was deleted. Deleting `data/run` overrides that.
The tests are `no_node_starts_in_a_directory_that_was_moved_to_another_disk_while_it_ran` and `a_moved_directory_that_is_linked_back_at_once_gets_every_write`, with `a_move_is_noted_though_it_leaves_the_folders_and_the_configuration_is_read_only` and, on real processes, `a_node_does_not_start_in_a_copy_whose_original_it_had_to_write_again`.

## What is left
Since [reboots close the cluster](../reboots.md), the run that loses data waits for an operator, and so does its twin. The rest of this section is from before that rule.

A copy that starts where it can see no note, as on another machine, is an old disk. So is that of a node that was killed before it noticed the deletion.
No start can know better. Compare a node that is killed and then copied, with one that is copied at the same instant and runs on: the copies have the same bytes.
Stopping at the deletion would not help: `mv` copies first, and only reads meanwhile, as a backup does, so the node has acknowledged more by then.
If every disk of a cluster is such a copy, nothing in it has seen the later commits. To refuse both would refuse every move after a crash.
`a_copy_that_was_outlived_is_refused_on_another_machine_too` is expected to fail.

# A node forgot the cluster's machines with its disk

**Fixed: every node notes each change of machines in a folder off its disk.** Found in three forms, by a tester of the operator's tools, the reviewer who listed the promises, and the model of a growing directory.

**How it showed.** With an empty or old disk, a node heard [snapshots at former addresses](emptied-node-refuses-all-after-a-move.md) and [a revoked machine](revoked-machine-is-heard-again.md).
Two such nodes [served with a machine that had been dead since](../whom-a-node-hears.md).

**Cause.** All that outlived the disk was the `catalog` beside `cluster.toml`. Founders had none, only moves rewrote it, and under the Debian package nothing could.

**Fix.** `server/src/notes.rs` saves the catalog whenever a machine joins, moves or is barred, and a start takes the latest that it finds. The package gives it `/var/lib/hopwire-notes`.
A node that joined does not start where it may not write. Each node has files of its own, so the lock on the shared one is gone.

| Passed over | Because |
|---|---|
| The package's `/var/cache/hopwire` | Anybody may empty a cache |
| The catalog alone | If every disk went back, the directory would use its versions again, and nodes would ignore them. Landmarks are noted too, so such a directory stops |
| Only the two landmarks after a change | Built first, to spare the system's disk four saves a second. [Now every one is noted](old-directory-goes-unnoticed.md#the-notes) |
| Refusing a founder's start too | Its file has the founders' present addresses, and the releases ran from read-only folders |
| Stopping when a note cannot be written | The node would then have missed the change all the same. It warns, and tries again |

**Cost.** A catalog, with its modules, and two small files for each change of machines. A cluster whose disks are all put back to before such a change no longer runs. No speed was measured.

**Tests.** In `admission`: `a_node_that_joined_does_not_run_where_it_could_note_no_move`, `an_emptied_node_turns_a_revoked_machine_away_though_no_other_is_up` and
`two_old_disks_open_no_term_beside_the_machine_that_has_been_dead_since`. `a_directory_does_not_go_on_from_before_a_noted_change_of_machines` is for the landmark.
The first fails on the build before, and the others if a start ignores its notes. The older tests there now delete the notes with the disk, or they would need no loan.

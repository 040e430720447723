# A split could hold on to a checkpoint that could not be sent

**Status.** Fixed.

**Found by.** A tester of the core, by reading.

**How it showed.** Only in a test of consensus: a newcomer was never filled, and so a split that needed it would never have ended.

**Cause.** Only a store's live files are mended. If a run of its last checkpoint is damaged after it has been merged away, the leader takes a later checkpoint and sends that.
But a split holds checkpoints until its child is confirmed.

**Fix.** Such a leader stops with that damage, and its node starts it again, as for any damage that a replica cannot do without (`consensus/src/group/catching_up.rs`). The checkpoint's files are then the live ones, and are mended.
Taking a checkpoint in spite of the hold was passed over, since a newcomer that is brought past the split makes no child.

**Test.** `while_checkpoints_are_held_its_replica_stops_to_repair_it`, which failed without the fix. It shows the stop. The whole scene has not been run on real files.

**Cost.** An election. A lone survivor that restarts so may need `--gone` for its dead peers.

## Children that were forgone
The same reader saw that `Lag::scope` counted the child of a split that was forgone as a controller on its parent's nodes. In a small cluster, one lagging node then had all work held back, and not just its controller's.
It now counts only those that have keys. `the_child_of_a_split_that_was_forgone_does_not_widen_a_threshold` failed before that.

# An order that cannot be carried out shuts out all later ones

**Open.** Found by testers of the replicas and of the record.

**How it shows.** In seven ways. A replacement that starts 15 s late says that it is ready, and is never a member. Two deaths during a split, or a move, stop a controller though its third replica has everything.
One death during a move, a newcomer that pauses, and a disk that fills during a move or before a drain, each leave a group short for good.

**Cause,** from the code. Only its own success ends a move or a split, and the balancer gives a group no other order meanwhile (`takes_orders`, in `crates/balancer/src/repair.rs`). An order that stalls is taken back onto the old members, dead ones included.

**Left to try.** Let any order be overtaken or given up at every step, and derive repair from which nodes are alive and have room.

**Test.** Expected to fail, in `lab/cases`: `replicas/replacement_that_starts_late_gets_no_replica`, `replicas/two_losses_during_a_split_stop_a_controller`, `replicas/dead_replica_is_never_made_again`, `replicas/directory_never_moves_again_after_a_newcomer_pauses`, `replicas/two_losses_during_a_move_stop_a_controller`, `replicas/move_to_a_disk_that_fills_never_ends`, `replicas/drain_of_a_nearly_full_node_never_ends`.

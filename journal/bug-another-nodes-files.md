# A node took another node's files for its own

**Status.** Partly fixed: for the log, its note, the manifests and the archive's folder. A single file within the archive names
no owner, and is taken for damage. With another's `history` alone the answers stayed right, but the replica said
`CANNOT REPAIR`, although its peers were sound.

**How it showed.** A node was given another controller's `replica` folder, or just its `log`. It gave wrong answers, or
ruined its two sound peers.

**Cause.** Only the stamps said whose the data was, and they lay beside it. All groups begin with the same
entry, so consensus took the two logs for one.

**Fix.** Each segment's name, the note and each manifest carry a hash of the cluster, its shape and the seat.
`data` and `archive` hold a stamp. A start checks all of them before it writes anything, and refuses another's. So
data with no stamp at all is no longer set aside in `damaged-N`: the node keeps its own, and refuses the rest.

**Test.** `any_part_of_another_seats_data_is_refused_and_nothing_is_changed` and
`lost_stamps_cost_nothing_and_let_no_other_seat_take_the_data`.
`repair::the_history_of_another_seat_is_replaced_from_sound_peers`, in `crates/store/tests/disk`, is expected to fail. The other's
frames are sound, so only the summary objects, and the repair then asks no peer (`store/src/repair/history.rs`).

**Cost.** Format: segments are named `N-SALT-OWNER`, and the note and the manifest have one more field.

# A node took another node's files for its own

**Status.** Fixed.

**In the joined node.** Fixed again, once for the node: see [its log and data directory](../the-data-directory.md).

**Found by.** A reader of the storage code who had written none of it.

**How it showed.** A node was given another controller's `replica` folder, or just its `log`. It gave wrong answers, or
ruined its two sound peers. With another's `history` alone it said `CANNOT REPAIR`, although its peers were sound.

**Cause.** Only the stamps said whose the data was, and they lay beside it. All groups begin with the same
entry, so consensus took the two logs for one.

**Fix.** Each segment's name, the note and each manifest carry a hash of the cluster, its shape and the seat.
`data` and `archive` hold a stamp. A start checks all of them before it writes anything, and refuses another's. So
data with no stamp at all is no longer set aside in `damaged-N`: the node keeps its own, and refuses the rest.

`history` names no owner, since it is the same on three seats. A start takes it for another's if it begins with sound frames that
the first summary contradicts, and fails the last summary too. It goes by the checksum of the frames that it has just read: at first, a refusal that
passed between two reads made it set its own history aside. The other's is kept as `history.found-N`, and fetched like a deleted one.
One that is copied over a running node's is damage: a repair asks for the whole block, and writes the peers' over any frames if the
summary confirms theirs. Until then a read could meet a foreign entry of the same object at the same offset, or any foreign record, and served it.
So each frame's seal now covers its cluster and controller, and every read checks it. A receipt must also have the key that was asked for.

**Test.** `any_part_of_another_seats_data_is_refused_and_nothing_is_changed` and
`lost_stamps_cost_nothing_and_let_no_other_seat_take_the_data`.
In `crates/store/tests/disk/repair.rs`, those whose names begin with `the_history_of_another_seat`, and
`a_record_of_another_call_does_not_pass_for_a_receipt`. `a_refusal_that_passes_during_a_start_does_not_make_the_history_anothers`.

**Cost.** Format: segments are named `N-SALT-OWNER`, and the note and the manifest have one more field. A start reads one block
of history, and a repair fetches its whole block, where it fetched half on average. The seals differ between groups. Each read of a frame
hashes it once more, and each receipt that is found has its key computed again.

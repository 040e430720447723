# An idle lane refused a post from memory

**Status.** Fixed.

**Found by.** The simulator, at seed 1893903254000 of `storms_that_fill_the_room_for_letters_keep_every_promise`.

**How it showed.** In a healed and idle cluster, a transaction that sent a letter was told `contended` after eleven tries, none of which
was voted on. In that seed its firm's room was indeed full. But in a scripted scene the same befell one whose letter had room.

**Cause.** A lane [remembers a firm that had no room](firm-without-room-fells-batches.md), and returns its next letters unasked, so
that they do not fell others' batches. It did so even when it had nobody else to protect. It remembers for twice `lane.patience`. That is
less than a gateway usually goes on trying, but a short timeout, or other timing such as the seed drew, can end first.

**Fix.** A transaction that is alone in its lane always goes to the vote (`join_batch`, in `lane/src/lane/voting.rs`).
Beside others the lane still goes by its memory, at the cost that the other entry names.

**Test.** `a_post_that_is_alone_in_its_lane_is_refused_only_by_a_vote` and `and_so_it_commits_where_its_firm_has_room`, in
`crates/sim/tests/sim/lane_neighbours.rs`.

**Cost.** A firm without room gets a vote for each try while the lane is otherwise empty, as it does outside a lane. Whoever
comes just then waits for that one vote, and is run again.

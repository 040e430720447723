# A `replace` that was held up undoes a later one

**Status.** Fixed.

**In the joined node.** No machine takes over a node any more: see [its peers and ways](../replacing-nodes-and-choosing-routes.md).

**Found by.** A reader of the fix for [`replace` and the directory](replace-needs-the-directory.md) suspected it, and a test then showed it.

**How it showed.** By reading, and then in the tests below. A `replace` stood still, and the operator filled the seat with another machine.
When the first woke, it took the seat from that one, or shut it out until `replace` was run a third time. And of two that shared a configuration,
one could write an old address over the other's. No commit was lost, but a group was left with no replica to spare.

**Cause.** Each time, the command acted on a survey of the seats that had grown old.
- It read the catalog's version after the survey, so that version could cover the later move.
- A [stand-in](replace-needs-the-directory.md) claimed the seat after whichever move its peers named, even one made since the survey.
- It took a seat's address in the file as untouched if it was the same as before, though the seat had moved away and back.

**Fix.** The version is read before the survey. A stand-in first hears of the latest move, then the command surveys again, and only if the seat is still
where it was does the node claim it, after just that move (`node/src/stand_in.rs`). If another command has saved the file since it was loaded, only the command's own seat is written.

That survey is of one node's copy of the catalog, which may have missed the later move. So the command also stops if its peers name a move that is later than the catalog in which it found the seat empty.
That may be an old move, which the node cannot fetch while the directory is down. So it is noted in the data directory, and the next run, which the operator begins after it, may follow it.

**Test.** `a_move_that_the_surveyed_node_has_missed_is_claimed_from_only_by_a_later_run`,
`a_move_that_is_made_after_the_seat_was_found_empty_overtakes_this_one` and `a_seat_that_has_just_moved_back_to_the_address_in_the_file_keeps_it` in `hopwire/src/replace.rs`,
and `nor_does_it_claim_the_seat_if_the_directory_is_down_again`, on processes.

**Cost.** A stand-in claims its seat one survey later. If the node that it asks has missed the seat's last move, `replace` must be run twice.
Of two commands whose moves are both still unlogged, the later to claim wins, whichever was given first.

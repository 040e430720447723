# `replace` needs the directory that it is to mend

**Status.** Fixed.

**In the joined node.** It needs the directory again, which `node --gone` gets going: see [its peers and ways](../replacing-nodes-and-choosing-routes.md).

**Found by.** A reader of the storage code who had written none of it.

**How it showed.** One directory replica is dead, and a second restarts with its disk intact. The whole cluster stops, and
`replace` cannot help. The same happened if the second restarted in the middle of a `replace`.

**Cause.** `replace` had the directory log the new address before it started the node, and the directory could log nothing until that node answered.

**Fix.** If the directory has not answered within 5 s, `replace` starts the node first, and it *stands in*. It hears from both peers which move of its seat is the latest,
and *claims* the seat as the next one (`consensus/src/seating.rs`). The peers save a claim and pass it on like any move, so [the old machine is shut out](two-machines-in-one-seat.md)
before they listen to the new one. It reports as the empty disk that it is, and the restarted peer rejoins by the usual rules. No timeout lets a disk vote.

It neither votes nor witnesses until the move has been logged and confirmed, since other nodes must first stop dating requests by the old machine.
A machine claims once, so one that has been replaced in its turn stays out. The next logged move comes after every claim.

At first it read the catalog's version only once the directory was back. So a `replace` that had stood still took the seat from a later one when it woke.
When it stands in, it now names the version that a node had when it found the seat empty, which `GET /v1/cluster` gives, and is overtaken.
Two narrower ways were [found later](late-replace-takes-a-filled-seat.md).

**Test.** `a_dead_directory_replica_is_replaced_while_a_restarted_one_waits_for_it`, its twin for a paused one, and `a_replace_that_wakes_late_does_not_take_the_seat_from_a_later_one`, on processes.
`messages_go_to_the_claimant_of_a_seat_though_the_old_machine_is_still_connected` in `node`. In `consensus`,
`a_successor_that_stands_in_lets_a_restarted_peer_rejoin_and_takes_no_part_itself` and `a_machine_whose_seat_was_claimed_vouches_for_nobody_even_if_it_had_claimed_it_too`. The model `seating`.

**Cost.** A `replace` that is stopped after its claim must be run again, even if the old machine has come back. It gives up after two minutes. Once the directory has been down for an hour, it takes the founding token.
If the old machine is only paused, a peer that is still connected to it must first find a way round, which took 10 to 20 s more with 24 controllers. While the directory is down, a seat that has moved
cannot go back to the address in its peers' configuration. Greetings carry the claims (protocol). They are saved after the vote, where older disks have nothing, so those are still read.

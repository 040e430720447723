# A firm learns the room in a rival's escrow

**Status.** Partly fixed. A lost key or an emptied account no longer shows the room, at a vote or in a lane. Nor does a timeout
through a book that is merely hot. **One firm alone can still learn it,** by a timeout while it keeps a book held for reading. So can two
firms together, and so may one that watches the holds on its own objects.

**Found by.** The developers, who admitted it in [Free questions](free-questions.md). A tester of recent fixes found the way by a timeout.

**How it showed.** A member finds the exact room in a rival's escrow, and pays nothing.

**Cause.** Room was held or reserved for a transaction that its sender could still spoil, by using its key or emptying its account.
A second transaction conflicted with that hold only for some amounts. Hiding `attempts` is no cure, since a conflict takes time too.

Also, an offer that fits writes its book, and a refusal only reads it. So for a hot book the first skipped its vote and went to the lane,
while the second got a vote, which goes on without its client. Once [a lane began nothing that had timed out](bug-flood-refuses-light-callers.md),
a short timeout left a receipt for "too much", and nothing at all for "fits". Only the first could be throttled or shed, too.

**Fix.** Room in another's tally is taken last, always and for every member. That covers the cheaper bound that was planned, which
would have begun only after a member's first lost key.

- At a vote, its controller is asked when every other participant has voted Yes (`gateway/commit/plan.rs`, `Coordinator::hold_back`).
- In a lane, the object is first reserved as for a read, whether or not the amount fits. The room is asked for when the
  transaction has its key and its firm's objects, and is first in line on them. It stays first until the room is granted, so the
  firm's next transaction cannot get in between (`lane/src/lane/discretion.rs`).
- A transaction that has asked about another's room never skips its vote because of what it claims, on any object (`owner/hop.rs`).
  It goes to the lane only after a conflict that it has really met.

**What is left.** A firm can arrange a conflict that only a commit meets: its own refused offers hold the book for reading. An offer
that fits then loses its vote, and is not tried again if its client has left, while a refusal settles. That gives the exact room for
nothing. By reading, a lane that throttles or sheds the loser would do as well as the timeout, and an exact read of the firm's own account
as well as the book. To carry every such loser on without its client, and past all shedding, would let any member fill a lane.
The cure is for a refusal to hold all that its commit would have held, and to apply none of it. That changes what a Yes means in
every replica's log, and has not been tried.

Of two such escrows, one may refuse while the other holds. Whichever is asked first is exposed, so no order
closes that, and a firm with an accomplice who fills its own escrow at the right moment still asks for nothing. By reading, there
are three more ways. If one of several such controllers has the receipt, it is asked with the first. An add to the member's own
object, or an unbounded one, is held and reserved only if the run would commit. And a lane gives up a place in line if a grant is
very late, or a batch before it falls. Only holds that are the same whatever the answer would close all of these, which means whole objects.

**What was tried.** The lane reserved the whole escrow, whether or not the amount fitted. The member then saw the same either
way. But every other deposit lost its vote to that reservation, and renewed it in the lane. At 200 deposits a second, one lost
race sent all of them through the lane for as long as they kept coming. That breaks the promise that adds with room meet
nobody, for the busiest objects. So it was undone. Doing that only for an hour after a member's transaction was spoiled was
weighed and not built: honest firms lose such races too, and since "too much" is told for nothing, one "fits" is enough to find the room.

**Test.** In `crates/sim/tests/sim/escrow_room.rs`: `a_deposit_that_is_sure_to_lose_its_key_holds_none_of_the_room`,
`a_lane_reserves_room_only_for_a_deposit_that_its_firm_can_no_longer_spoil`,
`how_well_a_deposit_fits_a_hot_escrow_does_not_decide_whether_it_gets_a_vote` and
`whether_an_offer_fits_does_not_decide_whether_it_skips_its_vote_for_a_hot_book`. For what is left,
`nor_is_room_held_for_an_offer_that_another_guarantor_is_about_to_refuse` and
`nor_does_a_timeout_tell_whether_an_offer_fits_while_its_book_is_held_for_reading` are expected to fail.

**Cost.** One more round trip for such a transaction, unless it is on one controller, or its lane has the room already. Its other
holds last as much longer, and in a lane its firm's later transactions on the same objects wait behind it. For a hot escrow that is
nearly full, or a hot book, such a transaction may lose a vote that it used to skip. In Tallyhall this is a member's deposit in, or trade
guaranteed by, an escrow of another's. `PROTOCOL` 14: a journey names those objects.

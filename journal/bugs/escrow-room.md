# A firm learns the room in a rival's escrow

**Status.** Partly fixed. [Tallies are now private](../fair-shares.md#private-tallies), so only a firm that the owner lets add to one can learn its room.
Asking last and a refusal's holds, which are described below, are gone. A module that was built before is as open as it was.

No rule of the host closes that and keeps such a module working: its members' bounded adds must get true answers, and those tell the room. So it is the operator's choice.
Making its tallies private in silence would have waiting letters refused for good. So [the first opening after a restore](restore-misses-a-late-revocation.md) is refused until it is built again, or is given `--share-tallies`.
That adds a step to the migration of every cluster that runs Tallyhall. `41ed481e` had the command ask instead, at every opening, which plain HTTP passed by. The tests of `frozen.rs` that open a release's folder show it.

**Found by.** The developers, who admitted it in [Free questions](../free-questions.md). A tester of recent fixes found the way by a timeout.
The developer who closed that found the two by way of a second guarantor. A tester of the fix for the escrow's room found the ways by a broker
and by a bystander's escrow, which need no accomplice. Both were there before that fix.

**How it showed.** A member finds the exact room in a rival's escrow, and pays nothing.

**Cause.** Room was held or reserved for a transaction that its sender could still spoil, by using its key or emptying its account.
A second transaction conflicted with that hold only for some amounts. Hiding `attempts` is no cure, since a conflict takes time too.

Also, an offer that fits writes its book, and a refusal only reads it. So for a hot book the first skipped its vote and went to the lane,
while the second got a vote, which goes on without its client. Once [a lane began nothing that had timed out](flood-refuses-light-callers.md),
a short timeout left a receipt for "too much", and nothing at all for "fits". Only the first could be throttled or shed, too.

In general, any conflict that only a commit meets is a free answer, since the sender can leave or spoil what has lost its vote. The firm's
own refusals could hold the book for reading. Or an offer that fitted, and that a second guarantor refused, could hold its range of
the room. And a lane answered such refusals a round trip sooner if it had their range already, which depends on the room.

**Fix.** Room in another's tally is taken last, always and for every member. That covers the cheaper bound that was planned, which
would have begun only after a member's first lost key.

- At a vote, its controller is asked when every other participant has voted Yes (`gateway/commit/plan.rs`, `Coordinator::hold_back`).
- In a lane, the object is first reserved as for a read, whether or not the amount fits. The room is asked for when the
  transaction has its key and its firm's objects, and is first in line on them. It stays first until the room is granted, so the
  firm's next transaction cannot get in between (`lane/src/lane/discretion.rs`).
- A transaction that has asked about another's room never skips its vote because of what it claims, on any object (`owner/hop.rs`).
  It goes to the lane only after a conflict that it has really met, or [a time that it has missed by being asked last](dated-add-starves.md).

And a refusal that has asked about another's room goes the way that its commit would have.

- It claims all that it had changed when it refused, but for that room (`owner/hop.rs`). Leaders judge and hold those claims as any others.
  The attempt is marked `Origin::Refusal`, so its commit leaves a receipt, and is as an abort to its objects. In a lane it reserves the same.
- It is asked last too, and loses its vote there to any other hold or reservation (`owner/desk/mod.rs`). Adds that come later share with it.
- What it has asked about is judged by the claims that it has forgone (`asked_of_others`). Its own have lost their deltas, so a plain add
  to a broker passed for a bounded one. The refusal then asked the broker's controller last, and only an offer that fitted held a book there at once.
- In a lane, whatever has asked waits for one new grant of the object, whether or not it needs one.
- An SDK keeps changed fields to itself until the handler returns, so the host could not know of the book. Tallyhall now
  calls `Ref.saveAll()` before it refuses. It must be deployed again.

**What is left.** One firm alone can name any bystander's escrow as a second guarantor, and a book on each of the two controllers. It is a
controller that is asked last, not an escrow, so both are asked together. The firm's free refusals keep the bystander's book and the rival's
escrow held for reading. So the offer always loses at the bystander's controller, and a timeout keeps it out of the lane. At the rival's, a refusal gives way to
the readers and holds nothing, while an offer that fits holds the book there. Another free offer, which reads that book, shows which.
That found the exact room twice of twice. Asking every controller first for all but the room might close it. That is a change of protocol, and has not been tried.

Of two such escrows, one may refuse while the other holds. Whichever is asked first is exposed, so no order
closes that, and a firm with an accomplice who fills its own escrow at the right moment still gets room held for nothing. A refusal
now loses to that hold whatever its amount. But an offer that fits passes where a refusal would not, and the accomplice can spoil that one too.
Only holds that are the same whatever the answer would close this, which means whole objects.

By reading, there are more ways, none of them shown. If one of several such controllers has the receipt, it is asked with the first.
A lane gives up a place in line if a grant is very late, or a batch before it falls. Those behind a transaction in a lane speculate on what it
would leave, which differs with the answer. A delivery that its target refuses holds only what it read. And what a program changes
after it has asked, or has not saved, is held only by its commit. The Rust SDK has no way to save early.

Speculation shows nothing of a private tally. The host refuses before it claims the tally, so a lane is given the same run whatever the room.
`nothing_in_a_lane_depends_on_the_room_in_a_private_escrow` gets the same answers at the same times from two clusters that differ only in a cap, though its offers are batched without speculating.

**What was tried.** The lane reserved the whole escrow, whether or not the amount fitted. The member then saw the same either
way. But every other deposit lost its vote to that reservation, and renewed it in the lane. At 200 deposits a second, one lost
race sent all of them through the lane for as long as they kept coming. That breaks the promise that adds with room meet
nobody, for the busiest objects. So it was undone. Doing that only for an hour after a member's transaction was spoiled was
weighed and not built: honest firms lose such races too, and since "too much" is told for nothing, one "fits" is enough to find the room.
To carry every loser on without its client, and past all shedding, would let any member fill a lane. To have a refusal wait for its new
grant in its turn, as a commit does, would hold up a hot book for a round trip each time.

**Test.** In `crates/sim/tests/sim/escrow_room.rs`: `a_deposit_that_is_sure_to_lose_its_key_holds_none_of_the_room`,
`a_lane_reserves_room_only_for_a_deposit_that_its_firm_can_no_longer_spoil`,
`how_well_a_deposit_fits_a_hot_escrow_does_not_decide_whether_it_gets_a_vote` and
`whether_an_offer_fits_does_not_decide_whether_it_skips_its_vote_for_a_hot_book`. For refusals,
`nor_does_a_timeout_tell_whether_an_offer_fits_while_its_book_is_held_for_reading`,
`the_holds_on_a_firms_own_account_do_not_tell_whether_an_offer_fits`, `an_offer_that_is_too_much_loses_its_vote_wherever_one_that_fits_would`,
`a_broker_beside_the_book_does_not_make_a_refusal_hold_it_later`
and `the_time_that_refusals_take_in_a_lane_does_not_tell_the_room`. Two guard the fix itself:
`a_refusal_applies_none_of_what_it_holds_whenever_a_leader_dies` and `deposits_with_room_meet_nobody_beside_a_stream_of_refusals`.
Of these, the ones for asking last went with it. The tests are now `a_deposit_in_a_private_escrow_is_refused_alike_whatever_its_amount_and_holds_nothing`
and `crates/vm/tests/vm/private_tallies.rs`.

**Cost.** One more round trip for such a transaction, refused or not, unless it is on one controller. In a lane it takes one more, and
a commit two unless the lane has the room already. Its other
holds last as much longer, and in a lane its firm's later transactions on the same objects wait behind it. For a hot escrow that is
nearly full, or a hot book, such a transaction may lose a vote that it used to skip. A refusal is now as much in others' way as its commit,
and at a busy escrow it goes through the lane, which may shed it. In Tallyhall this is a member's deposit in, or trade
guaranteed by, an escrow of another's. `PROTOCOL` 14: a journey names those objects. `PROTOCOL` 15 and `FORMAT` 12: a vote may be a refusal's.

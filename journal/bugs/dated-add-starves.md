# A member's add to another's tally starved if it called `now()`

**Status.** Fixed.

**Found by.** A tester of the core. It came with [the fix for the room in an escrow](escrow-room.md).

**How it showed.** On links of 100 ms, with one follower dead or two regions cut apart, a member sent a message that called `now()` and did
`tryAdd` on another's object. Nobody contended, and others only read on that controller. Nearly every resend ended `undecided`.
The simulator showed the same on links of 1 and 30 ms, mostly as `overloaded`, when the syncs of the member's controller took 150 ms.

**Cause.** The controller with another's room is asked only when the others have voted Yes. The date is fixed before the first vote, whose
prepare may leave at most 250 ms before it. If that vote and the way to the last leader took longer, any read there had raised the floor
past the date. The gateway tried again with a longer lead, which only made it wait longer before the first vote.

**Fix.** If a controller that was asked last says that the time is missed, and the next lead would be over 250 ms, the transaction goes to its lane,
as if it had lost its vote there (`gateway/transaction.rs`). A lane also takes the room last, but dates its batch afterwards, and asks all voters at once.

That tells a member nothing new. A vote that misses its time holds none of the room, a refusal goes the same way as a commit, and a member could
always reach the lane by losing a vote. To hold nothing back after a miss would have given room for nothing to whoever can cause a miss.
To let voters accept later dates would only have moved the limit, and lengthened holds.

**Test.** `crates/sim/tests/sim/dated_adds.rs`: one for each of the three faults, and `no_timeout_tells_whether_one_that_misses_its_time_fits`.
On real processes, 15 of 15 commit with the dead follower, where 1 of 8 did, and 12 of 12 with the cut.

**Cost.** While the fault lasts, each such transaction loses one vote before it goes to the lane. It takes about 2.5 s on links of 100 ms, or 1.5 s with those syncs.
Some go to the lane that a second vote would have settled, and a full lane may answer them `contended`. No change of format or protocol.

With no fault too, on links of 100 ms, heavy programs go there. A tester of this fix had 8 members each loop 1.2 million times before adding to one tally. In two runs 100 and 117 settled, where 150 and 148 had,
and 68 tries got `contended`, where up to 3 had. Light programs, or 3 members, lost nothing. Counting only the vote's own time helped little, and was left out.

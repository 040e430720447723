# A firm learns the room in a rival's escrow

**Status.** Partly fixed. A vote no longer shows the room. A lane's reservation still does, and the case shows that.

**How it showed.** A member finds the exact room in a rival's escrow, and pays nothing.

**Cause.** All participants voted at once. So the rival's leader held room for an attempt that the receipt's owner was sure to
refuse, and a second attempt conflicted with that hold only for some amounts. Hiding `attempts` is no cure, since a conflict
takes time too.

**Fix.** A controller on which a member makes a bounded add to an object that is not its own is asked last, when every other
participant has voted Yes (`owner/hop.rs`, `gateway/commit/plan.rs`, `Coordinator::hold_back`). By then the member's key and its
own objects are held, so it can no longer spoil the attempt by those. This holds always, for every member, and so covers the
cheaper bound that was planned, which would have begun only after a member's first lost key.

**What is left.** A deposit that loses its vote over the member's own account goes to the lane, which reserves all that its
first run touched, the rival's room included. If the member has meanwhile emptied that account, the deposit is refused there,
for nothing. To reserve the room last would cost another round trip in the lane, and would not close this: the member's next
transaction can empty the account while that grant is on its way. The lane would have to keep the member's objects to one
transaction until then, and so serve a busy account once in a round trip. That was not built. By reading, four more ways
remain. If the escrow is marked hot, a doomed deposit skips its vote unless it fits four times over, and `attempts` shows that.
Of several such controllers, one may refuse while another holds, so two firms can work together. If there are several,
and one has the receipt, that one is asked with the first. And an add to the member's own object, or an unbounded one, is held
only if the run would commit.

**What was tried.** The lane reserved the whole escrow, whether or not the amount fitted. The member then saw the same either
way. But every other deposit lost its vote to that reservation, and renewed it in the lane. At 200 deposits a second, one lost
race sent all of them through the lane for as long as they kept coming. That breaks the promise that adds with room meet
nobody, for the busiest objects, and leaves the last three ways open. So it was undone.

**Test.** `a_deposit_that_is_sure_to_lose_its_key_holds_none_of_the_room`, in `crates/sim/tests/sim/escrow_room.rs`. Beside it,
`a_deposit_that_is_asked_about_last_is_whole_whenever_a_fault_strikes` guards the fix, as do the seeds whose clients are a member.
For what is left, [`security/escrow_room_is_read_from_a_reservation`](../cases/security/escrow_room_is_read_from_a_reservation.py), expected
to fail.

**Cost.** One more round trip for such a transaction, unless it is on one controller or in a lane, and its other holds last as
much longer. In Tallyhall that is a member's deposit in, or trade guaranteed by, an escrow of another's. `PROTOCOL` 13: a
journey names those controllers.

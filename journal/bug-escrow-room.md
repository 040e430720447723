# A firm learns the room in a rival's escrow

**Status.** Open.

**How it showed.** A member finds the exact room in a rival's escrow, and pays nothing.

**Cause.** All participants vote at once (`crates/controller/src/coordinator/mod.rs`). So the rival's leader holds room
(`owner/desk/mod.rs`) for an attempt that the receipt's owner is sure to refuse, and a second attempt conflicts with that hold
only for some amounts (`owner/escrow.rs`).

**Fix.** Not tried yet. This is the plan. No free fix exists, since any Yes that its sender can abort holds room, and any conflict
takes time. Hiding `attempts` (`crates/node/src/api/send.rs`) would pass the test, but leaves a round trip to tell the same. What
closes it is to ask about a bounded add on another's object only after the receipt and the caller's own objects have voted Yes,
which costs a round trip. The cheap bound: a gateway does that for a member for an hour after one of its attempts has lost its key
to another, which leaves one question for each gateway and hour. Dooming by a changed object of its own, and two firms together,
remain.

**Test.** [`security/escrow_room_is_read_for_nothing`](../cases/security/escrow_room_is_read_for_nothing.py), expected to fail.

**Cost.** Not known yet.

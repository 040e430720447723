# After a migration, a letter cannot replace itself

**Status.** Fixed.

**Found by.** A tester of the operator's tools.

**How it showed.** On `89f71486` a firm had its full share of letters, among them six whose handler sends the next. After the migration three of those stood still.

**Cause.** A caller may always put one letter in the place of another, which a vote saw by the claim that ends the old one. But an adopted letter waits in its
sender's outbox, while its object may be on another controller. The sender's vote then had no such claim.

**Fix.** Each part of a prepare says whether it is a delivery's. If so its key names the letter, which counts as ended in the outbox where it waits (`controller/src/locks/room.rs`).
The key alone would not do: a member could choose it for its own sends, and pass its share by one letter each time.

**Test.** `a_delivery_replaces_its_letter_once_wherever_that_is_claimed`. In the tester's case all six now go round.

**Cost.** One byte in each part of a prepare. Nothing more is logged.

# One firm's full share of letters blocks another's

**Status.** Open.

**How it showed.** A firm that has its share of waiting letters stops ANOTHER firm's letter for as long as it likes.

**Cause.** crates/controller/src/owner/desk/room.rs votes No when the handler's letters exceed the poster's share. Lines are
shared by all posters (crates/model/src/letter.rs), and only the first letter may go (crates/controller/src/owner/courier.rs).

**Fix.** Not tried yet. This is the plan. The courier marks a delivery behind which another poster waits, and the desk admits that
one up to the whole room. Exempting all deliveries would let letters that breed fill it, and a line for each poster would break
their order. Once the whole room is used, order, delivery and bounded memory cannot all hold; only a mailbag on disk lifts that.

**Test.** [`time/full_share_blocks_a_line`](../cases/time/full_share_blocks_a_line.py), expected to fail.

**Cost.** Not known yet.

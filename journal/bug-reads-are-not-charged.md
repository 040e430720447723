# A read is not charged for what it loads

**Status.** Open.

**How it showed.** A member that stays within its quotas takes a node to several GB by asking for one of its own receipts. A
member that keeps 16 reads of its own history open makes everybody else at that node wait for seconds.

**Cause.** Reads skip the fair queue (`crates/controller/src/owner/hop.rs`, `pin.rs`), and count as 4 KiB until they are rendered.
A receipt brings its whole record (`pin.rs`). A page becomes a tree of JSON values on the clients' thread, up to three times
(`crates/model/src/schema.rs`, from `crates/node/src/api/read.rs` and `privacy.rs`).

**Fix.** Not tried yet. This is the plan. A read takes its caller's turn in the backlog, pays for the bytes loaded, and holds room
for its answer *before* that is sent: above a few KiB the replica gives only the size, and the handler takes the room and asks
again. Receipts travel without their arguments (`Call::abridge`; resends too, `hop.rs`), but are stored whole. Write JSON straight
from the encoded values, skip values in `names_all_of` without building them, and render large answers aside, as the feed does,
one at a time for each caller. Twins: a GET of a 256 KiB object, a large result, and listings.

**Test.** [`security/receipt_reads_exhaust_memory`](../cases/security/receipt_reads_exhaust_memory.py),
[`security/history_pages_freeze_a_node`](../cases/security/history_pages_freeze_a_node.py), expected to fail.

**Cost.** Not known yet.

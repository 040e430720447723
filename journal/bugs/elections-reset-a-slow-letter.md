# Each election resets a slow letter's time

**Status.** Partly fixed.

**Found by.** The developers, who admitted it in [Slow letters](../slow-letters.md).

**How it showed.** A letter whose handler takes 8 s is never delivered while its controller changes leader every 10 s.

**Cause.** The count of timeouts (crates/controller/src/owner/deliveries.rs) is only in the leader's courier
(crates/controller/src/owner/courier.rs), so each leader began at 5 s.

**Fix.** A new leader gives a letter at least as long as it had been due when that leader took over, within the same 320 s. The
ledger has that time, so nothing new is logged. A handler that takes longer than any leader lasts still cannot finish.

**Test.** `a_slow_letter_arrives_although_its_controller_keeps_changing_leader`, in crates/sim/tests/sim/letters.rs.

**Cost.** After an election, an overdue letter whose try hangs keeps its place for longer, [within its firm's
share](slow-letters-stop-others.md).

**What is left.** A delivery runs on the gateway of the leader's own node, and dies with that node. A letter whose handler takes longer than any leader lasts therefore waits until one lasts long enough. It is not lost.
Handing the delivery to another node would only move the limit to that node's life, and a new leader would need to learn of the try in flight. That has not been tried.
`a_letter_arrives_although_no_leader_lasts_as_long_as_its_handler`, in `lab/sim/tests/sim/letters.rs`, is expected to fail.

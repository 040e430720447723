# The documented way to move a founder stops payments

**Fixed.** Found by the tester of [whom a node hears](../whom-a-node-hears.md), on real processes.

**A regression:** 2 of 2. The build before passes 2 of 2, and so does the control.

docs/machines.md: "Edit its addresses in every `cluster.toml`, and restart the nodes one at a time". On three nodes:

| The founder that moves restarts | Then |
|---|---|
| Last | The second node is not ready after 60 s, and **no payment commits**, until the mover is restarted too |
| First | It is not ready until another is restarted. Payments go on. The older build does this too |
| Second | All is well |

faults.md says "Wait for `/readyz` before you restart the next", so an obedient operator waits with the cluster down.

**Cause.** Both restarted nodes refuse the mover at its old address. It is still a voter, so the second cannot rejoin, and the first has no majority to demote it. Before, a node that had just started admitted it.

**The tester suggested.** Document an order, and test it: stop the mover, start it at its new address without waiting, and then restart the others.

**Fix.** A node remembers the address that an edit replaced, across restarts, and *expects* the founder there until it has heard it at the new one (`config/edits.rs`).
It never dials that address unless called from it, so a copy does not reach for the real founders.

**Cost.** Until then, either address may speak for the founder, one process at a time. A mover that restarts first still waits for a second restart, so docs/machines.md puts it last.

**Tests.** `admission::a_founder_is_heard_at_its_former_address_until_it_has_moved`, and `a_former_address_is_expected_across_restarts_but_not_after_the_move`.

# The documented way to move a founder stops payments

**Open.** Found by the tester of [whom a node hears](whom-a-node-hears.md), on real processes.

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

The cause is from reading.

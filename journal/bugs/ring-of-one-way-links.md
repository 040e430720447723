# Two one-way cuts left no bearer

**Status.** Fixed.

**In the joined node.** Fixed again, once for the node: see [its peers and ways](../replacing-nodes-and-choosing-routes.md).

**Found by.** The simulator's [demand for progress during a fault](../progress-during-a-fault.md).

**How it showed.** Region A could not send to C, and B not to A. Every message still had a way through one other node. Yet nodes of A
lost the time, and turned all work away for as long as the cuts lasted.

**Cause.** A knock was answered only by the way that it came, so a way had to work in both directions. Between A and the others none did.

**Fix.** The answer names the way that the knock came, and also goes by the answering node's own way (`controller/src/ways/`). So
each direction finds its own bearer. A node that has found none also answers through somebody in each region, or both ends could wait for each other.

**Test.** `broken_links::two_one_way_cuts_that_leave_a_ring_stop_no_work` and
`broken_links::two_ends_that_need_different_bearers_find_them`, in `crates/sim/tests/sim`.

**Cost.** The protocol changed: `KnockHeard` names a node. A knock is answered twice while the two directions differ.

# An emptied node never found the nodes that had joined

**Found by.** A tester of replicas, on real processes.

**How it showed.** Two of three founders had been drained to machines that joined. The third came back with an empty disk, and was not ready after 70 s.

**Cause.** Its catalog was the founding one. It dialled only machines that were gone, and refused those that dialled it.

**Fix.** Machines that joined [lend it their catalog](../whom-a-node-hears.md). A second copy of the catalog beside `cluster.toml` was passed over, since it goes back with a
snapshot of the machine, and that folder need not be writable. A node that joined does [keep moves there](emptied-node-refuses-all-after-a-move.md), if it can.

**Cost.** A new purpose in the handshake, and a file of signatures on each machine that joins with TLS.

**Test.** `admission::an_emptied_founder_returns_although_every_node_that_it_knew_has_left`.

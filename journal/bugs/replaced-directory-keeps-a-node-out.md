# Three replaced directory machines that still ran kept a returning node out

**Status.** Fixed.

**In the joined node.** No machine takes over a node any more: see [its peers and ways](../replacing-nodes-and-choosing-routes.md).

**Found by.** A tester of the fix for [an old catalog that turned the directory away](old-catalog-turns-the-directory-away.md).

**How it showed.** A node was switched off while all three of the directory's seats were moved, and the old machines were started again. Back on its own
disk, the node followed its leader, but was not ready until the old machines were stopped.

**Cause.** Its catalog named the old machines, and they took its calls. The true ones called it and were let in, but messages go to the address that the catalog
gives, so they were never polled. The old machines are shut out by everybody else, and have no newer catalog to give.

**Fix.** While a controller's node does not know that its catalog is current, its messages for a directory seat go to a caller at another address, if that has
a newer catalog which leaves it the seat (`yields_above` in `crates/node/src/peer.rs`). Once the node has fetched that catalog, its addresses decide again. If the caller
has been replaced too, no harm is done: [only the machine that the catalog seats is a witness](replaced-witness-is-let-back-in.md). Messages within a group go as before.

**Test.** `an_old_catalog_asks_a_directory_machine_that_a_newer_one_seats_though_the_old_one_runs`, in `crates/node`.

**Cost.** None measured. The node still cannot find the true machines by itself, and waits for one of them to call.

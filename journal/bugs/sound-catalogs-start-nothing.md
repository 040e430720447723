# Sound catalogs on nodes that had joined started nothing

**Found by.** A tester of replicas, on real processes.

**How it showed.** Five nodes were killed, and the three founders' cached catalogs were damaged. No payment committed in 70 s, though one sound catalog is promised to be enough.

**Cause.** The founders refused the two nodes that had the catalog, and waited to hear from them as voters.

**Fix.** Those two [lend it](../whom-a-node-hears.md).

**Cost.** As for [an emptied node](emptied-node-finds-nobody.md).

**Test.** `admission::a_cluster_restarts_with_sound_catalogs_only_on_nodes_that_joined`. At first it passed without the fix: the nodes of a local cluster share a folder,
so the founders read the catalog that a newcomer had left there. It now deletes that.

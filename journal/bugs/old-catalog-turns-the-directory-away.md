# A node with an old catalog turned the true directory away for good

**Status.** Fixed.

**In the joined node.** No machine takes over a node any more: see [its peers and ways](../replacing-nodes-and-choosing-routes.md).

**Found by.** A tester of the operator's tools.

**How it showed.** The directory's seats were moved to spare machines, and later back to their own. A node that had been switched off in between, or was
restored from a backup of that time, never became ready. The healthy directory nodes logged "stop this node, and do not start it again". It also came
with no move back: `replace` had written newer addresses into `cluster.toml`, and a kill had torn the cached catalog, so the node fell back on its checkpoint's.

**Cause.** By a catalog that might be old, a node still refused a caller at the configuration's address if the seat had moved. That took the configuration to be
older than every move, which it need not be. So the node refused the only callers that could bring it a newer catalog, and dialled only machines that were gone.

**Fix.** A caller names the last version of its catalog that did not give its seat to another machine. A node whose own catalog is not known to be current lets it in if
that is the newer (`check_seat` in `crates/node/src/peer.rs`). [A replaced machine](two-machines-in-one-seat.md) still stays out: a catalog that is newer than one with its
replacement has that too, unless the seat was given back. One at another address than the configuration's gets in while the catalog is old,
but [is no witness of the time](replaced-witness-is-let-back-in.md). A refusal by a catalog that may be old now says so, and tells nobody to stop.

The cache had two faults that left nodes with old catalogs. It was written in place, so a kill could tear it, and it is now renamed into place.
And it was held to the size of a message, so above 64 MiB it was never written again.

**Test.** In `crates/node`: `an_old_catalog_lets_in_the_configured_machine_only_if_a_newer_one_gives_it_the_seat`, `a_catalog_that_is_larger_than_any_message_is_cached`
and `the_cached_catalog_is_never_written_over_in_place_where_a_kill_would_tear_it`.

**Cost.** One more number in the handshake between nodes. The cache needs room for two copies while it is written, and a large one is now written whole at each change of the catalog, by the thread that writes the log.

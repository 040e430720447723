# Building an index needs the archive

**Fixed.** Found by a tester of the clients.

**How it showed.** With `drop_local_copies`, the archive away, and a controller's three replicas restarted together, pages got `index_building` until the archive returned.

**Cause.** `scan::list`, in `crates/controller`, read the last entry of each destroyed object, only to discard it.

**Fix.** It now asks `living_at`, which passes over an id whose tombstone is older than the cut, with no read. That costs nothing.

**Test.** `no_read_of_the_living_needs_the_archive_at_a_cut_where_the_probe_does_not`, in `storage`.

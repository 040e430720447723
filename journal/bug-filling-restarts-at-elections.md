# An empty replica starts again at every election

**Status.** Open.

**How it showed.** Every election throws away all that an empty replica has been sent. If filling it takes longer than the time
between two elections, it is never filled, and its group stays one fault from a stop.

**Cause.** A new term drops the import (crates/consensus/src/group.rs). The receiver reports only its checkpoint's length
(crates/store/src/file_store.rs), and the next transfer discards what was indexed (crates/store/src/saver.rs).

**Fix.** Not tried yet. This is the plan. Keep the store's import across transfers, and report its checked end as where to resume,
though never as durable. Another leader ends its blocks elsewhere, so join by `prefix_of` and `part_after`. Its checkpoint may be
shorter than what has arrived: wait for its next one, or the indexes would be ahead of the ledger. Downloads for a gap
(crates/consensus/src/group/filling.rs) need the same.

**Test.**
[`scale/an_empty_replica_starts_again_at_every_election`](../cases/scale/an_empty_replica_starts_again_at_every_election.py),
expected to fail.

**Cost.** Not known yet.

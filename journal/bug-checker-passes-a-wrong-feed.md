# `hopwire chaos` passes a wrong feed

**Status.** Open.

**How it showed.** `hopwire chaos` passes a change feed that repeats, is out of order, shows half a transaction, or invents one.

**Cause.** `crates/check/src/checker/audit.rs` puts the pages in a map, which loses order and repeats. `checker/feed.rs` only
looks for what clients were told, and `Settled` (`answer.rs`) does not keep the object, key, caller or arguments.

**Fix.** Not tried yet. This is the plan. Demand that identifiers rise strictly from each page's `after`. Each transaction on this
run's objects must be a send that was made, with its key, caller and arguments, once, or else a delivery. Its entries must be
exactly those that the histories have at that identifier. The cluster may carry other traffic, and a courier's late try is legal.

**Test.** [`edges/checker_passes_a_wrong_feed`](../cases/edges/checker_passes_a_wrong_feed.py), expected to fail.

**Cost.** Not known yet.

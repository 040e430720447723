# A rolling restart took an index away

**Status.** Fixed.

**Found by.** A tester.

**How it showed.** With an index of 500 rows among 800,000 objects, an operator restarted three nodes by the manual. Every page then got 503 `index_building` for 20 s, in two runs of two.

**Cause.** `/readyz` knew nothing of the indexer. So the next node was restarted while the last was still building its part, and soon no replica had one.

**Fix.** After a start, `/readyz` waits until the node has built its indexes (`server/src/indexing/first_build.rs`). Two exceptions keep that from becoming an outage behind a load balancer.

- A cluster that starts as a whole does not wait, since no node has an index to protect. A node tells by its having no time for 4 s, as when the directory is starting too.
  We first asked whether its controllers had held a roll call. A restored cluster holds none, and would have stayed unready until its indexes were built.
- A build that has listed nothing for 15 s is not awaited, since it waits for a controller or an archive that is down.

**Test.** The unit tests of `first_build`, and the case [`indexes/rolling_restart_takes_an_index_away`](../../lab/cases/indexes/rolling_restart_takes_an_index_away.py).

**Cost.** A rolling restart takes as long as the builds do. `hopwire status` still calls such a node ready, and a replica that moves to another node is not awaited.

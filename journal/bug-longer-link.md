# A link that gets longer keeps an idle cluster overloaded

**Status.** Open.

**How it showed.** The round trip between regions grows for good, from 60 ms to 120 and 180, inside the 200 ms that the timeouts
suit. A cluster with processor to spare then answers `overloaded` to a large share of a steady load. It recovers by itself, but
only after 30 s or more of that.

**Cause.** crates/controller/src/admission/lag.rs takes all above that for a queue. `excuse` raises it only while the gate is shut
(crates/controller/src/replica.rs), so it stops with the lag near the target, where the gate hardly moves
(crates/controller/src/admission/gate.rs).

**Fix.** Not tried yet. This is the plan. If the lag has not fallen while the gate was shut for several round trips, take the
least of those as the new length, in one step. A plain moving minimum is unsafe: under lasting overload it would adopt the queue.
Forgetting at a reconnection would pass the case, but miss a real change of route. Arrears (lag.rs) use the same length.

**Test.**
[`scale/a_link_that_gets_longer_keeps_an_idle_cluster_overloaded`](../cases/scale/a_link_that_gets_longer_keeps_an_idle_cluster_overloaded.py),
expected to fail.

**Cost.** Not known yet.

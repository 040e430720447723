# A second damaged place waits for the dead replica

**Status.** Open.

**How it showed.** With one replica dead, a replica that meets two damaged places in a row stops its controller until an operator
acts.

**Cause.** crates/node/src/event_loop.rs judges by this life's rejoin alone (crates/consensus/src/status.rs). A life that began
trusted, but is still below the leader's end, counts as having forgotten, so crates/node/src/process.rs withdraws the trust.

**Fix.** Not tried yet. This is the plan. A life hands trust on if it became whole *or* began trusted, provided that the count of
batches still matches. Carry it across a failed start too (process.rs). Use the trust that the life really had (process.rs), not
the operator's flag, or an empty disk becomes trusted at its second start.

**Test.**
[`storage/second_damaged_place_waits_for_the_dead_replica`](../cases/storage/second_damaged_place_waits_for_the_dead_replica.py),
expected to fail.

**Cost.** Not known yet.

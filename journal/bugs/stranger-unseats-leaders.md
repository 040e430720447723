# A stranger unseats leaders by asking `/readyz`

**Status.** Fixed.

**Found by.** A reader who looked for security holes, and had written none of the code.

**How it showed.** While 180,000 letters waited behind a blocked one, a flood of `/readyz`, which needs no token, stalled a healthy controller and
unseated one leader after another.

**Cause.** Each such request had the replica's thread make its whole status, which counted the letters behind each blocked one by walking its line.

**Fix.** The replica publishes whether it is ready at each turn, and `/readyz` only reads that. Word that is a second old counts as not ready, so a
replica whose thread hangs is no longer waited for. The courier keeps each line's length, so an operator's or auditor's status does not walk it either.

**Test.** `no_public_route_asks_anything_of_the_replica` and `a_replica_that_has_stopped_turning_is_not_ready`, in `crates/node`.

**Cost.** None.

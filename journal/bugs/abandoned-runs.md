# A travelling program has no deadline

**Status.** Fixed.

**Found by.** The developers, who admitted it in [Ten thousand objects](../ten-thousand-objects.md).

**How it showed.** Thirty requests time out after 5 s, and their programs go on hopping for as long as they like, at everybody's
cost.

**Cause.** A `Run` did not know when its request ends (`crates/controller/src/message/run.rs`). Each relaunch added a copy, and a
node that it had visited never asked about its quota again (`owner/hop.rs`).

**Fix.** Every `Journey` has a deadline in cluster time, and every stop drops a run that is past it. That is safe, since a run
changes nothing. It is the request's deadline, or for a delivery that try's. A run under a bookmark gets the time at which that is
withdrawn, and a scout the time for which its lane may keep a transaction. A gathering ends by itself within about a second, and its
program is then judged like any other. A node that cannot tell the time goes by its floor. The quota is still not asked at every
hop: a program that costs more than a second's quota would never end.

**Test.** `a_program_stops_hopping_when_its_request_has_timed_out`, in crates/sim/tests/sim/shares.rs.

**Cost.** `PROTOCOL` 13. When time leaps, the runs under way are dropped, and launched again.

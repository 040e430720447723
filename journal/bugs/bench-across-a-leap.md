# The benchmark calls a cluster wrong after a leap of time

**Status.** Open. No fix has been tried.

**Found by.** [The check from outside](../../docs/checked-from-outside.md), with seed 961101.

**How it showed.** `hopwire bench` ran beside the witness while time leapt by two days. It ended with 22,853 things wrong, and "the histories do not match the answers".
Each example that it printed was a refusal. Those with a reason had `id_too_old`, for an id dated two days back. The witness's own 59,808 transactions broke no rule. The rest of the 22,853 were not looked at.

**Cause, from those messages.** It goes on dating its orders by the time from before the leap. The cluster rightly refuses them, and it counts each refusal as wrong.

**Left to try.** Date each order by the cluster's latest answer, and excuse those that were on their way in a leap.

**Test.** None.

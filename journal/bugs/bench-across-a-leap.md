# The benchmark calls a cluster wrong after a leap of time

**Status.** Fixed. Orders are dated by the latest `Hopwire-Time`, plus the time since it was told.

**Found by.** [The check from outside](../../docs/checked-from-outside.md), with seed 961101.

**How it showed.** `hopwire bench` ran beside the witness while time leapt by two days. It ended with 22,853 things wrong, and "the histories do not match the answers".
Each example that it printed was a refusal. Those with a reason had `id_too_old`, for an id dated two days back. The witness's own 59,808 transactions broke no rule. The rest of the 22,853 were not looked at.

**Cause, from those messages.** It goes on dating its orders by the time from before the leap. The cluster rightly refuses them, and it counts each refusal as wrong.

**Fix.** Each generator thread dates its orders from the latest time that any node has told it. A refusal with `id_too_old` is excused only for a new order whose date is
further behind the refusal's own time than the request had waited, by over 5 s. Only a leap does that. Excusing every `id_too_old` would have hidden a cluster that refuses good ids.

**Test.** `bench::it_dates_its_orders_by_the_clusters_time_and_not_by_its_own_clock`, and `id_too_old_is_excused_only_for_an_order_that_a_leap_overtook` in the benchmark.
Once, by hand, the wall clocks of three nodes were put two days ahead 8 s into a run of 45 s at 1,000 a second, and the leap was allowed. None of 47,325 requests was wrong.

**Cost.** One uncontended lock for each answer.

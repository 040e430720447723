# A cluster served with its time far behind

**Status.** Fixed from the moment when most wall clocks show the gap. Before that no fix is possible.

**Found by.** The developers of [the closed cold start](../frozen-rules-and-cold-starts.md#the-closed-cold-start).

**How it showed.** Most wall clocks stood still through an outage of an hour, or every machine was paused with its clock. The wall clocks were put right, and the cluster went on serving an hour behind.
Expired tokens worked, and `hopwire leap` then fired at once every timer that had been set for under an hour.

**Cause.** Only a cold start compared the wall clocks with the cluster's time in order to close it.

**Fix.** A witness that is in step with most others, and finds more than half of all wall clocks over a minute ahead, logs that lag at once. That entry closes the cluster.
Once the lag has been under a minute for 2 s, by a leap or because the clocks were put back, another entry opens it. That undoes no halt and no closed start.
The roster keeps the lag, so a cluster that an operator has opened in spite of it closes again only for a further minute.
A tester of the fix found it open if those clocks disagreed with each other, or the leap had been allowed beforehand. Both now close it.
It does not close with `trust_wall_clocks`, which has always meant that it never closes.

| Passed over | Why |
|---|---|
| Close after 15 s, as for a leap | Every timer of those seconds is cut short. A closing that ends by itself need not be so wary |
| Close for one clock, or for a client's date | Any one machine, or any member, could stop the cluster |
| Stay closed until `hopwire open` | A time source that was wrong for a moment would stop it until somebody came |
| Move timers along with the leap | They are times and not spans, and programs keep such times in their own fields |

**Test.** In the simulator, `a_cluster_whose_clocks_stood_still_through_an_outage_closes_once_they_are_put_right`, `a_cluster_that_falls_behind_is_closed_until_it_has_leapt_or_the_clocks_are_put_back`
and `wall_clocks_undo_neither_a_halt_nor_an_opening_nor_a_closed_start`. Each failed before. The check from outside demanded service while all wall clocks were hours ahead, and now allows `closed` then.

**Cost.** Availability: if more than half of the wall clocks are wrongly over a minute ahead, members are shut out until that is mended, or `hopwire open` is run.
The directory's checkpoint has two more fields, and its log one more motion.

## What no rule can mend

Take one run in which the machines stop for an hour and their clocks do too, and one in which they stop for a second. Until most wall clocks are put right, the nodes read the same in both,
but for a minority of clocks, which may be wrong in either. A rule that closes the first cluster closes the second, and since a pause needs no restart, it would have to close at every moment.
So the cluster serves until the clocks are put right, and for the poll and the log entry that follow.

# A link that got longer was taken for a queue

**Status.** Fixed.

**Found by.** A reader who looked at how the system scales, and had written none of it.

**How it showed.** The round trip between regions grew for good, and a cluster with processor to spare answered `overloaded` to a third of its
load for half a minute. In the simulator, about one seed in 500 with wrong clocks ended with a healed cluster that turned a lone request away.

**Cause.** A node takes its lag to be a probe's round trip less the shortest ever seen. After a change of route, or a spell in which its clock
ran slow, that is too short. It was raised only while nearly all work was refused, which ended as soon as the lag was near its target.

**Fix.** If no probe has matched the shortest during 1.5 s in which the node admitted next to nothing, and neither end ran late, the least of those probes is the
new length (`admission/lag.rs`). So an idle node learns it before the load comes. A bar that keeps coming back to a trickle counts as idle throughout:
without that, a busy node was still refusing after 12 s. A plain moving minimum would adopt the queue of a lasting overload.

**Test.** `wrong_clocks::a_clock_that_once_ran_slow_does_not_make_an_idle_cluster_overloaded` and `longer_links.rs` in the simulator, and
`a_link_that_is_longer_while_there_is_no_work_has_no_queue`.

**Cost.** A link that grows under load still causes refusals, for about 2 s.

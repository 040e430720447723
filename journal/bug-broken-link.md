# A broken link was not gone round

**Status.** Partly fixed. A link that flaps or is throttled is not gone round: at half a second down and half a second up, 9% of
probes fail. Keeping a detour for 5 to 40 s removed most of that, but failed 2 of 3,000 storms, where the longer way outlasted
tight timeouts. An idle link that is broken loses its first messages, for about half a second, [but for programs](bug-programs-lost-on-idle-links.md). `hopwire status` does not show a
detour, and only the counter `went_round` does.

**How it showed.** With the link between two regions down, and both still reaching the third, no payment from one that needed a
leader in the other was decided. Holds stayed until the link was mended, with every group `ok`. A storm of the simulator found
doubts gathering in a partial partition.

**Cause.** An errand tried only the next replica, which might not reach the leader either, and its answer came straight back or
not at all. Most other messages had no way round.

**Fix.** One rule for every message (`controller/src/ways.rs`). A node knocks, once a second, at each node that it sends to. After
one missed answer it also knocks through others, and the first to bring an answer bears its messages until the link answers again.
A bearer forwards only what comes straight from its sender, so nothing loops.

**Test.** In `crates/sim/tests/sim`: `broken_links::no_link_between_two_regions_stops_any_work`, and
`broken_links::doubts_do_not_gather_in_a_partial_partition`, which is that storm's partition. On processes:
`broken_links::every_node_serves_while_two_regions_reach_each_other_only_through_the_third`. Five storms in 13 now demand progress
while links stay broken, and without the fix 101 of 155 failed that. `broken_links::a_link_that_flaps_stops_no_work` is expected
to fail.
So is [`known/status_hides_a_broken_link`](../cases/known/status_hides_a_broken_link.py).

**Cost.** The protocol changed. Simulated messages a second at 183 nodes rose from 7,400 to 10,000 when idle, and from 62,000 to
82,000 at 2,000 transactions a second. With a link between regions down they rose from 114,000, when half of the transactions
failed, to 127,000, and none fails. At 12 nodes under load the rise is 3% to 10%. The cost in CPU was lost in noise.

**Review.** Someone else then read it for lost data and wrong answers, and found none. A paused bearer can deliver a message long
after later ones, and after either end has started again. So 500 storms were run with broken links, in which half of all envelopes and
3% of other messages came a second time, up to a minute late. All passed. That run is not among the tests. A bearer keeps
nothing but the queues of its own links, which are bounded.

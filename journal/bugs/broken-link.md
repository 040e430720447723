# A broken link was not gone round

**Status.** Fixed.

**In the joined node.** Fixed again, once for the node: see [its peers and ways](../replacing-nodes-and-choosing-routes.md).

**Found by.** Who met it first is not recorded. The check of the promises from outside showed it.

**How it showed.** With the link between two regions down, and both still reaching the third, no payment from one that needed a
leader in the other was decided. Holds stayed until the link was mended, with every group `ok`. A storm of the simulator found
doubts gathering in a partial partition. A first fix left out links that flap or are throttled: at half a second down and half a
second up, 9% of probes failed. An idle link lost its first messages, and `hopwire status` showed nothing.

**Cause.** An errand tried only the next replica, which might not reach the leader either, and its answer came straight back or
not at all. Most other messages had no way round.

**Fix.** One rule for every message (`controller/src/ways/`). A node knocks, once a second, at each node that it sends to. After
one missed answer it also knocks through others, and the first to bring an answer bears its messages.
A bearer forwards only what comes straight from its sender, so nothing loops.

- An answer names its knock. The link has failed if its own answer is over 150 ms behind a bearer's, so a throttled link counts as cut.
- A link is avoided until 10 s after it last began to fail (`avoid_for`). So one that flaps stays avoided, and one that was down for
  longer is used as soon as it is back. After any trouble the next eight knocks come faster, and through a standby too.
- A standby in the third region is preferred, and a lost knock counts even if the next is answered first. Without these, at 100 ms, a link
  that lost everything for 200 or 300 ms at a time failed up to a quarter of the sends.
- With links of 100 ms, one that holds its messages for 300 to 500 ms at a time is hardly slower than the way round, and is not steadily avoided. It failed up to 17% of
  the sends, whose votes came too late twice running. Votes are now [waited for longer](hot-objects-on-long-links.md) on such links, and none fails.
- The first eight messages on an idle link are kept until it answers, [as programs are](programs-lost-on-idle-links.md), and are sent again through the bearer if it does not.
- Each node lists its `broken_links` in `/v1/cluster`, `hopwire status` prints them, and `links_gone_round` counts them. A link that
  nothing is sent on is not known to be broken.

**Test.** In `crates/sim/tests/sim`: `broken_links::no_link_between_two_regions_stops_any_work`, and
`broken_links::doubts_do_not_gather_in_a_partial_partition`, which is that storm's partition. On processes:
`broken_links::every_node_serves_while_two_regions_reach_each_other_only_through_the_third`. Five storms in 13 now demand progress
while links stay broken, and without the fix 101 of 155 failed that.
For the rest, also in `broken_links`: `a_link_that_flaps_is_avoided_at_any_pace_and_used_again_once_it_is_steady`,
`a_link_that_is_throttled_costs_no_more_than_one_that_is_cut`, `the_first_message_on_an_idle_link_that_is_broken_is_not_lost` and, on processes,
`a_link_that_is_gone_round_is_shown_until_it_is_mended`. At 100 ms: `a_long_link_that_loses_messages_for_a_moment_at_a_time_is_avoided`, and
`a_long_link_that_holds_messages_for_a_moment_at_a_time_fails_no_send`. Storms whose timeouts are drawn too short for a way round have an `avoid_for` of zero.

**Cost.** The protocol changed. Simulated messages a second at 183 nodes rose from 7,400 to 10,000 when idle, and from 62,000 to
82,000 at 2,000 transactions a second. With a link between regions down they rose from 114,000, when half of the transactions
failed, to 127,000, and none fails. At 12 nodes under load the rise is 3% to 10%. The cost in CPU was lost in noise.
Those figures are of the first fix. Since then a knock carries a time, a link in trouble gets about three times as many, the first
messages on an idle link are encoded twice, and one short failure costs the longer way for 10 s. The queue of an overloaded
node can pass for a throttled link: a flood on a starved machine began 13 detours in 15 s, among 132 links.

**Review.** Someone else read the first fix for lost data and wrong answers, and found none. A paused bearer can deliver a message long
after later ones, and after either end has started again. So 500 storms were run with broken links, in which half of all envelopes and
3% of other messages came a second time, up to a minute late. All passed. That run is not among the tests. A bearer keeps
nothing but the queues of its own links, which are bounded.

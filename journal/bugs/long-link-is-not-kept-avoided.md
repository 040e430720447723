# On links of 100 ms, a flapping link did not stay avoided

**Status.** Partly fixed. A link that fails for only about 300 ms at a time can do so between two knocks. After 10 s of that it is used again,
and its next failure loses messages, which cost time.
And busy objects can still stall beside a flapping link that is avoided. When the check was run again with the fix, on a busy machine, no detour ended early.
In two spells 1 and 0 of about 4,300 probes failed, but in the third 638 of 4,120 failed or were slow, all but one on hot or shared objects. Its cause is not known.
One lead: in the simulator, a jitter of 1 ms, which reorders a link's messages, fails most sends to a busy cell on such a detour. A change of way reorders them too.

**In the joined node.** A link that fails for 300 ms at a time now stays avoided too, but jitter on a detour still costs sends: see [its peers and ways](../replacing-nodes-and-choosing-routes.md).

**Found by.** The check of the promises from outside.

**How it showed.** The link between two regions was down for 1.5 s in every 3.5 s. Up to 8 of its 50 detours ended while it was up, though each
should last for 10 s. In the worst spell, on a busy machine, 573 of 4,368 probes failed or took over 4 s. With links of 30 ms every detour lasted.
Nothing was lost, and no answer was wrong.

**Cause.** There were three, in `controller/src/ways/`. A detour ends when its bearer seems dead and the link answers.
- A bearer seemed dead with two knocks unanswered. But knocks go out every 300 ms, and the way round takes 400 ms.
- A bearer's answer did not count if the link had already answered a later knock. For a bearer that was 100 ms late, it always had.
- A search that was made just as the link came back was won by a node in the region of one end. That bearer failed with the link.

**Fix.** On a link whose round trip is 150 ms or more, a bearer may have two knocks out. Its answer counts unless the link has answered a knock that was sent over 600 ms later.
And while a link is only being avoided, a node in the third region that brings an answer takes over from a bearer in the region of either end.

**Test.** In `crates/sim/tests/sim/broken_links.rs`: `a_long_link_that_flaps_stays_avoided` (12 detours ended, and now none),
`a_long_link_that_flaps_stays_avoided_though_its_bearers_are_late` (50, and now none) and `a_long_link_that_flaps_is_gone_round_through_the_third_region`.
`a_long_link_that_fails_between_two_knocks_stays_avoided` is expected to fail, and so is `long_links::busy_cells_on_a_detour_bear_messages_that_overtake_each_other`.

**Cost.** While a long link is avoided, a bearer that dies in silence is given up one knock later, which is up to half a second. A slow bearer is kept more readily.

# A lane was reached only directly

**Status.** Fixed.

**In the joined node.** Fixed again, once for the node: see [its peers and ways](../replacing-nodes-and-choosing-routes.md).

**Found by.** Who met it first is not recorded. The check of the promises from outside showed it.

**How it showed.** One link failed, between a lane's node and another controller's leader, and that controller's hot objects could
be written from nowhere. If the link was to a gateway, that gateway's contended transactions never settled. In one storm the lane
kept the objects of letters that it returned again and again, and so failed the check on memory.

**Cause.** Grants, hand-overs and the lane's replies went straight or not at all. The lane's requests for reservations did go
round, so it kept reserved what it was never granted. A gateway that could not reach it turned to a second lane, which got nothing
while the first was busy.

**Fix.** They [go round a broken link](broken-link.md) like any other message.

**Test.** In `crates/sim/tests/sim`: `broken_links::no_one_link_stops_any_work`, which breaks every link in turn,
`broken_links::a_leader_that_reaches_only_its_followers_stops_no_work`, and that storm's partition,
`broken_links::a_controller_that_reaches_neither_two_witnesses_nor_a_lane_stops_no_work`.

**Cost.** None beyond [that of the detours](broken-link.md).

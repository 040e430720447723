# A deployment under load turns ordinary trades away

**Open. No fix has been tried yet.** It was found [at full size](../where-the-time-goes-at-full-size.md#5-a-deployment-turns-100000-ordinary-trades-away), which has the figures and the cause.

A pending vote of the old version closes every object that it holds, even one that it only read. The fix to try is to give that refusal a reason of its own, after which the gateway waits and does not go to a lane.

The case is `commit/deployment_turns_cold_trades_away`.

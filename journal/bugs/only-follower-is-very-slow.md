# A controller whose only useful follower is very slow settles nothing

**Status.** Partly fixed. What needs that controller alone now settles. What also needs another is still refused.

**Found by.** The developers suspected it in [Catching up](../catching-up.md). The simulator showed it.

**How it showed.** In the simulator, one follower was being filled, and the other's syncs were slowed. Of 1,000 sends a second:

| Its syncs take about | Settled in a second |
|---|---|
| 40 ms | All |
| 150 ms | 530 |
| 300 ms | 190 |
| 400 ms | 75, and none in some |
| 700 ms | None. Nor at 10 sends a second |

The others were refused as `overloaded` or `unreachable`. It is the same beside a dead follower as beside an empty one.

**Cause.** Every commit needs the slow follower. The log goes on at its pace, and the filling is not slowed. But a coordinator withdraws after 600 ms
(`Timing::withdraw_after`), and an entry may wait for two syncs, so every vote comes too late.

**Fix.** An attempt with one participant is no longer withdrawn. It holds nothing elsewhere, and a withdrawal waits in the log behind the very vote that it undoes. Its
coordinator inquires instead (`Stage::Overdue`). That makes a controller that has not voted vote No, and one that has voted Yes seal it, so a late Yes counts. About 500 a second
now settle beside syncs of 400 ms, and 350 beside syncs of 700 ms.

**What was tried** for the rest. With the waits for a vote and an outcome four times as long, and a request's three times, 190 a second settled beside syncs of 700 ms. But those waits also say how long
a healthy controller holds its objects for one that is dead, and how soon a client hears of that, so it was not kept. They would have to grow only for a
controller that says that it is slow, at the coordinator and at every participant. Even then, one slow disk would hold other controllers' objects for seconds.

**Test.** `a_controller_goes_on_with_an_empty_follower_beside_one_whose_syncs_outlast_a_vote`, in `crates/sim/tests/sim/arrears.rs`.
`so_do_its_transactions_with_another_controller` is expected to fail.
`a_controller_goes_on_under_load_with_an_empty_follower_beside_a_slow_one` covers up to 300 ms, and
`commits_go_on_at_the_pace_of_a_slow_follower_while_the_other_is_filled` the log alone.

**Cost.** None is known.

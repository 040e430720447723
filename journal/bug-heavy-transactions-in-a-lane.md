# One firm's heavy transactions get another's shed

**Status.** Partly fixed. The cause below is gone, but the case has not been seen to pass. On a debug build and an overloaded machine
18% and 58% of the other firm's sweeps still failed, though now no more than of a third firm's light ones. The likely rest is that
the large sweeps make whole batches too slow for their votes. A release build has not been tried.

**How it showed.** One firm sweeps its own 10,000 accounts again and again, and another firm's sweeps of its own 300 end
`contended`.

**Cause.** One caller's long run pauses everybody's heavy ones (crates/controller/src/owner/lanes.rs). They wait in one queue
(crates/lane/src/lane/running.rs), and are shed by age alone (crates/lane/src/lane/mod.rs).

**Fix.** In a lane, a pause holds back only a transaction that is itself long, or whose payer has had a long run in the last 2 s
(`owner/backlog.rs`). Those that wait take turns by payer, least fuel first (`lane/src/lane/postponed.rs`), so it is whoever sends
most that is shed. Outside lanes a pause still holds back every heavy caller. They take fair turns there, and are only delayed.

**Test.** `firms_take_turns_at_the_time_that_is_left_for_heavy_work` in `crates/lane`, and
`in_a_lane_a_pause_holds_back_only_those_whose_own_runs_are_long` in `crates/controller`.
[`commit/one_firms_heavy_transactions_get_another_firms_shed_from_the_lane`](../cases/commit/one_firms_heavy_transactions_get_another_firms_shed_from_the_lane.py)
is still expected to fail.

**Cost.** A pause leaves the thread less idle, by up to one ration of shorter runs in each turn.

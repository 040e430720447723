# One firm's heavy transactions get another's shed

**Status.** Partly fixed. On a release build and an overloaded machine, 37% of the other firm's sweeps failed before the fix, and 0 to 5%
after it. The case allows 3%, and passed eight times of ten. What is left is that the reserving of a transaction's 10,000 objects takes no turns once the lane has admitted it, and
that a batch is voted on whole, whoever's transactions are in it. Where the processor is short, those make votes too slow and turns so long that the
lane's node loses its lead. That hits light and heavy firms alike: on a debug build, half of both failed.

**Found by.** A reader of the code for commits and lanes who had written none of it.

**How it showed.** One firm sweeps its own 10,000 accounts again and again, and another firm's sweeps of its own 300 end
`contended`.

**Cause.** One caller's long run pauses everybody's heavy ones (crates/controller/src/owner/lanes.rs). They wait in one queue
(crates/lane/src/lane/running.rs), and are shed by age alone (crates/lane/src/lane/mod.rs).

**Fix.** In a lane, a pause holds back only a transaction that is itself long, or whose payer has had a long run in the last 2 s
(`owner/backlog.rs`). Those that wait take turns by payer, least fuel first (`lane/src/lane/postponed.rs`), so it is whoever sends
most that is shed. Outside lanes a pause still holds back every heavy caller. They take fair turns there, and are only delayed.
[Large prepares take turns](bug-flood-refuses-light-callers.md) too. A gateway reserves nothing ahead for a transaction of over 500 objects, so
one that the lane sheds at once has cost the leaders no reservation.

**Test.** `firms_take_turns_at_the_time_that_is_left_for_heavy_work` in `crates/lane`, and
`in_a_lane_a_pause_holds_back_only_those_whose_own_runs_are_long` in `crates/controller`.
[`commit/one_firms_heavy_transactions_get_another_firms_shed_from_the_lane`](../lab/cases/commit/one_firms_heavy_transactions_get_another_firms_shed_from_the_lane.py)
is still expected to fail.

**Cost.** A pause leaves the thread less idle, by up to one ration of shorter runs in each turn. A transaction of over 500 objects has its
grants half a round trip later.

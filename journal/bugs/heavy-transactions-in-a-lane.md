# One firm's heavy transactions get another's shed

**Status.** Partly fixed. A firm now has only its share of very large transactions in a lane. But one is always let in, and a batch is voted on whole.
On a starved machine that one can still make votes so slow that other firms' transactions are shed.

**Found by.** A reader of the code for commits and lanes who had written none of it.

**How it showed.** One firm sweeps its own 10,000 accounts again and again, and another firm's sweeps of its own 300 end
`contended`.

**Cause.** One caller's long run pauses everybody's heavy ones (crates/controller/src/owner/lanes.rs). They wait in one queue
(crates/lane/src/lane/running.rs), and are shed by age alone (crates/lane/src/lane/mod.rs).

**Fix.** In a lane, a pause holds back only a transaction that is itself long, or whose payer has had a long run in the last 2 s
(`owner/backlog.rs`). Those that wait take turns by payer, least fuel first (`lane/src/lane/postponed.rs`), so it is whoever sends
most that is shed. Outside lanes a pause still holds back every heavy caller. They take fair turns there, and are only delayed.
[Large prepares take turns](flood-refuses-light-callers.md) too. A gateway reserves nothing ahead for a transaction of over 500 objects, so
one that the lane sheds at once has cost the leaders no reservation.

That took the failures from 37% to between 0 and 5%, on a release build. The rest had another cause. A lane's load counts a transaction only while it waits,
and as a quarter of the room at most. But its objects are reserved, renewed and voted on until its reply, and a batch commits whole. So one firm had several sweeps
waiting and several in each batch, and every firm's votes took seconds.

Now the objects of transactions that have over 500 count from hand-over to reply (`lane/src/lane/large.rs`). Of 32,768, a payer may hold no more than it leaves free.
Its first always fits, and so do all while nothing else is in the lane. Small ones are not counted, since a rush of those is what a lane is for.

| Debug build, four shared cores, load over 100 | The other firm's sweeps that failed | Their longest, s | Large sweeps committed |
|---|---|---|---|
| Before | 14%, 3%, 0% | 4.9, 2.6, 2.2 | 34, 21, 36 |
| After | 0% in five runs | 1.3, 1.2, 2.3, 1.8, 1.5 | 25, 25, 20, 20, 25 |
| After, with a second run of the case on the same cores | 14% | 4.3 | 5 |

**Test.** `a_firm_cannot_fill_the_batches_that_others_share_with_very_large_transactions` and `firms_take_turns_at_the_time_that_is_left_for_heavy_work` in `crates/lane`, and
`in_a_lane_a_pause_holds_back_only_those_whose_own_runs_are_long` in `crates/controller`.
[`commit/one_firms_heavy_transactions_get_another_firms_shed_from_the_lane`](../../lab/cases/commit/one_firms_heavy_transactions_get_another_firms_shed_from_the_lane.py)
is still expected to fail. In the joined tree it passed on four busy cores, and in CI, since it left the starving to chance. It now takes processor time from its twelve nodes step by step until sweeps fail, and then sends a fourteenth as many large ones, as a control.
On a release build and a loaded machine, 1% of the other firm's sweeps failed on four cores, 31% on two, and 76% on one. In the controls of the last two, none did. Once, on one core, the control failed too.
A third firm's sweeps of four accounts failed as often, so there the harm is not confined to heavy transactions. No further fix has been tried.

**Cost.** A pause leaves the thread less idle, by up to one ration of shorter runs in each turn. A transaction of over 500 objects has its
grants half a round trip later. In a lane that is shared, a firm's second sweep of 10,000 objects gets `contended` until its first is answered.

# One firm's heavy transactions get another's shed

**Status.** Open.

**How it showed.** One firm sweeps its own 10,000 accounts again and again, and another firm's sweeps of its own 300 end
`contended`.

**Cause.** One caller's long run pauses everybody's heavy ones (crates/controller/src/owner/lanes.rs). They wait in one queue
(crates/lane/src/lane/running.rs), and are shed by age alone (crates/lane/src/lane/mod.rs).

**Fix.** Not tried yet. This is the plan. Take turns by payer, least fuel burnt first, as crates/controller/src/owner/backlog.rs
does, and shed from whoever has most waiting. Let a pause hold back only payers whose own runs are long, since 400 ms of it nearly
use up the lane's patience. The twin is backlog.rs. Keep the pause itself, which protects heartbeats, and keep fallen transactions
first (running.rs).

**Test.**
[`commit/one_firms_heavy_transactions_get_another_firms_shed_from_the_lane`](../cases/commit/one_firms_heavy_transactions_get_another_firms_shed_from_the_lane.py),
expected to fail.

**Cost.** Not known yet.

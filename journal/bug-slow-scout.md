# A slow transaction that follows a moving pointer starves

**Status.** Open.

**How it showed.** A transaction that follows a hot pointer, and then reads twenty quiet objects in other regions, never settles.

**Cause.** A scout leaves with no word of what the lane has (crates/lane/src/lane/scouting.rs), and brings copies only when it
finishes (crates/controller/src/owner/lanes.rs). crates/lane/src/lane/mod.rs sheds its transaction meanwhile.

**Fix.** Not tried yet. This is the plan. Give the scout the ids that its transaction has pinned. Send it home with its reads as
soon as it would hop for one of those, and run again in the lane. Do not fetch one object for each trip, which makes a chain of
new ones quadratic. More patience only moves the limit, and must stay under half of `lane_timeout`.

**Test.**
[`commit/a_slow_transaction_that_follows_a_moving_pointer_starves`](../cases/commit/a_slow_transaction_that_follows_a_moving_pointer_starves.py),
expected to fail.

**Cost.** Not known yet.

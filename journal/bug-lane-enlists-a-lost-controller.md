# A lost controller stalls a lane whose objects are named by the time

**Status.** Open.

**How it showed.** While one controller has no majority, transactions that never need it cannot settle, if others name new objects
by now().

**Cause.** Only a missing grant keeps a lost controller out of the next batch (crates/lane/src/lane/voting.rs), and
crates/lane/src/lane/running.rs waives the grant for what a run creates after `now()`.

**Fix.** Not tried yet. This is the plan. The lane remembers a silent controller until it grants again, and meanwhile returns as
`Unreachable` whoever would enlist it. Keep asking it for something, or it is never forgiven. The twin is the owner of a read at a
cut (voting.rs), which also joins with no grant. Do not drop the waiver: each run names another object, so the grant always comes
too late.

**Test.**
[`commit/a_lost_controller_stalls_the_lane_if_objects_are_named_by_the_time`](../cases/commit/a_lost_controller_stalls_the_lane_if_objects_are_named_by_the_time.py),
expected to fail.

**Cost.** Not known yet.

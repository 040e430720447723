# A lane goes on writing to a nearly full disk

**Status.** Open.

**How it showed.** A lane goes on writing to a controller whose disk is nearly full, and can fill it until the node exits.

**Cause.** Only a stop (crates/controller/src/owner/hop.rs) and a fetch look at the disk. A lane's run makes neither, and the vote
(crates/controller/src/owner/desk/mod.rs) does not look.

**Fix.** Not tried yet. This is the plan. The leader objects to every transaction that would store something, with a reason that
reaches the client as `disk_space`. That covers the twins too: retries, scouts and bookmarks, which have `Rank::FIRST`. A No fells
a whole batch, so the lane must remember the full controller for a while, and return such transactions before batching. Never
refuse outcomes, seals or floors.

**Test.**
[`commit/a_lane_goes_on_writing_to_a_nearly_full_disk`](../cases/commit/a_lane_goes_on_writing_to_a_nearly_full_disk.py), expected
to fail.

**Cost.** Not known yet.

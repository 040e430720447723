# A lane goes on writing to a nearly full disk

**Status.** Fixed.

**Found by.** [The second hostile review](../a-second-hostile-review.md), by people who had written none of the code.

**How it showed.** A lane goes on writing to a controller whose disk is nearly full, and can fill it until the node exits.

**Cause.** Only a stop (crates/controller/src/owner/hop.rs) and a fetch look at the disk. A lane's run makes neither, and the vote
(crates/controller/src/owner/desk/mod.rs) does not look.

**Fix.** The leader votes No on every transaction that would store something, and says why, so the client gets `disk_space`. That
covers retries and bookmarks too. Outcomes, seals and floors are never refused, and a resend still finds its receipt. The lane
does not remember the controller: the rest of a fallen batch are run again without newcomers, so they cannot be starved.

**Test.** `neither_a_lane_nor_a_retry_stores_anything_on_a_controller_that_has_no_room`, in the simulator.

**Cost.** Work that had begun when the disks filled is now refused too. Each batch that has such a transaction falls once, and its
No is a few bytes of log. An objection has one more field, in format 10 and protocol 13.

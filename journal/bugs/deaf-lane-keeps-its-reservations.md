# A lane that heard nobody kept a busy object reserved

**Status.** Fixed.

**Found by.** The simulator, with the fresh seed 808112739094.

**How it showed.** Half the nodes could send to the rest, and heard nothing back. On the sound side, every send to one busy object was `contended` for as long as the cut lasted.

**Cause.** A lane on the deaf side had a batch in the vote, and renewed its reservations at a sound leader. A lane releases those once no client waits for the batch. But it
judged that by the cluster's time, which a deaf node soon lacks. Transactions that had run for the next batch kept theirs in the same way.

**Fix.** Both go by the node's own clock. Reservations have no bearing on safety, and the next batch is given back only after its deadlines, before any vote.

**Test.** `a_lane_without_the_clusters_time_releases_what_nobody_waits_for` in `crates/lane/tests/lane.rs`.

**Cost.** None is known.

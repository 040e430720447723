# A second slow leader could not resign

**Status.** Fixed.

**Found by.** [The first hostile review](../a-hostile-review.md).

**How it showed.** A leader resigned over its slow disk, which then recovered. If its successor's disk slowed within the next 15 s,
that one kept the lead, and every commit waited for it.

**Cause.** A leader resigns only if both followers' disks are far quicker. The first went on reporting its old, slow times, which
was how it kept the lead away during its probation.

**Fix.** A follower reports what it measures, and its probation beside that (`consensus/src/slow_disk.rs`). The probation counts only
against being handed the lead, and a leader that resigns names the follower that has none.

**Test.** `slow_disks::a_second_slow_leader_hands_over_while_the_first_is_still_on_probation`, in `crates/consensus`.

**Cost.** The reply to a heartbeat has a new field, which changes the protocol.

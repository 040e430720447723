# A disk whose loss had been accepted could stop a sound replica, or fill its gap

**Status.** Partly fixed. A lost disk that has yet to hear a leader still gives its checkpoint to a replica whose gap ends exactly where that
checkpoint does. That replica then stops, and says so. So never bring a lost disk back after its loss has been accepted.

**How it showed.** A loss was accepted, and the lost disk came back, which should [stop only that disk](bug-returning-disk-overwritten.md).
Then another replica started with a gap in its log. If the group had not got as far as the lost history, that replica stopped for good, saying
that the leader lacked commits. Otherwise it installed the lost history's checkpoint, and the group was left with no leader.

**Cause.** One offer from another history was taken to show that the group had gone on without commits. And a peer with a lower term and index than
the known commit was taken to be merely behind. A replica that had stopped went on offering what it had.

**Fix.** An offer from another history counts as an unsure refusal. The asker stops only if both peers make one, since one alone cannot go on
(`consensus/src/group/filling.rs`). The peer's lineage must also have the committed entry after the gap that lies at its own last index. A replica that
its leader has contradicted offers nothing.

**Why the rest is left.** The asker has no entry at that index to compare, and the entry that accepted the loss may be in the gap. It would have to
save that term with its vote.

**Test.** In `consensus`: `a_lost_disk_does_not_stop_a_replica_with_a_gap` and `a_lost_disk_gives_its_checkpoint_to_no_replica_with_a_gap`. What is left is
`a_lost_disk_that_has_heard_no_leader_fills_no_gap_that_ends_with_its_checkpoint`, which is expected to fail.

**Cost.** A replica with a gap whose only filling is on a contradicted disk waits, and says so. No change of format or protocol.

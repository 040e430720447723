# A disk whose loss had been accepted could stop a sound replica, or fill its gap

**Status.** Fixed. In the joined node an offer of a checkpoint carries the ends of its terms, and is checked against the known commits: see [granted terms](../granted-terms.md).

**Found by.** Not recorded.

**How it showed.** A loss was accepted, and the lost disk came back, which should [stop only that disk](returning-disk-overwritten.md).
Then another replica started with a gap in its log. If the group had not got as far as the lost history, that replica stopped for good, saying
that the leader lacked commits. Otherwise it installed the lost history's checkpoint, and the group was left with no leader.

**Cause.** One offer from another history was taken to show that the group had gone on without commits. And a peer with a lower term and index than
the known commit was taken to be merely behind. A replica that had stopped went on offering what it had.

**Fix.** Each replica saves, with its vote, the last term that it knows to have accepted a loss, since damage may take that entry. An offer from another history counts as an unsure refusal if
it is from before that term. Any other stops the asker, and so does one from each peer (`consensus/src/group/filling.rs`). The peer's lineage must also have the committed entry after the gap that lies at its own last index.
A checkpoint from before the acceptance is not taken if the asker has a later term beside it.

A replica that its leader has contradicted offers nothing, and serves no download that it had begun. What a peer has offered is void once it has restarted or been replaced.

**Test.** In `consensus`: `a_lost_disk_does_not_stop_a_replica_with_a_gap` and `a_lost_disk_gives_its_checkpoint_to_no_replica_with_a_gap`. Also
`a_lost_disk_that_has_heard_no_leader_fills_no_gap_that_ends_with_its_checkpoint`,
`what_a_seat_offered_before_its_disk_was_changed_does_not_count_toward_a_stop` and `a_returning_disk_with_a_gap_stops_a_forked_group_as_soon_as_it_reaches_the_leader`.

**Cost.** A replica with a gap whose only filling is on a contradicted disk waits, and says so. After an accepted loss each write is about 35 bytes longer. Older disks are still read.

# Damage at the end of a log passed for a torn write

**Status.** Fixed.

**In the joined node.** Fixed again, once for the node: see [its log and data directory](../the-data-directory.md).

**Found by.** The developers had written it into the documents as an exception, and who met it first is not recorded.
A reader of the storage code who had written none of it showed it on real processes.

**How it showed.** The writes of 20 payments were zeroed in a stopped node's log, three seconds after they were acknowledged. Beside one
empty disk, the group elected a laggard, reported no damage, and went on without them.

**Cause.** Damage was known only by a sound batch after it. Whatever followed the last sound batch was taken for one write that a crash had torn.

**Fix.** A note beside the log, `log.end`, records each batch after its sync, with the replica's reach (`store/src/log/end.rs`). A log that
ends before its note has lost writes, and [does not vouch for the rest](vouching-for-a-forgotten-log.md). If both the note and the end
are lost, the reach is unknown. A power cut can leave the note a tenth of a second behind. Damage to just those writes makes an
[old disk](old-disk-beside-an-empty-one.md).

**Test.** In `store`: `a_last_batch_that_was_synced_is_known_to_be_lost_and_one_that_was_not_is_torn` and
`without_its_note_a_log_vouches_for_itself_only_if_its_end_is_whole`.

**Cost.** One more write a batch, and at most ten more syncs a second, in the background. The median payment took 2.04 ms before and 2.09
after, which is within the noise. A new file in the data directory.

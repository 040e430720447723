# History that nobody had kept other history from being repaired

**Status.** Partly fixed. Summaries that are lost together with an entry are not made again beyond it: see below.

**How it showed.** After reads of 16 lost entries, a replica dropped every further finding: it was not repaired, listed, logged
or counted. And damage behind a lost entry, in the same block, stayed though both peers had sound copies. A replica that needed
it stopped applying for good.

**Cause.** Each finding took one of 16 places, and kept it until it was repaired. Each repair began at its block's start, and
stopped at the first frame that no copy could supply. Whoever waited for a frame waited for the whole block.

**Fix.** Every finding is kept, logged and counted, and those of one block share a repair (`repair/sites.rs`). Only asking the
peers is limited to 16. A repair gives up its place after six answers, so a peer that is down does not hold it, and new damage
goes first. A repair goes on after a hole, at the next frame that some copy has (`repair/mend.rs`). A finding ends when its own
frame is sound, and each hole that is left is a finding.

The summaries of a stretch are still not made again beyond a lost entry, if both are lost together, since each holds the
checksum of all before it. The frames beyond it are repaired, and the replica says `CANNOT REPAIR`.
`summaries_beyond_a_lost_entry_are_made_again` shows that, and is expected to fail.

**Test.** In the store's `tests/disk/repair.rs`: `any_amount_of_lost_history_is_counted_and_keeps_no_other_from_being_repaired`,
`damage_behind_a_lost_frame_is_repaired_and_waited_for_no_longer_even_with_a_peer_down`,
`whatever_else_is_lost_each_frame_that_one_replica_has_comes_back_to_all` and
`a_lost_frame_among_lost_summaries_keeps_no_later_frame_from_being_repaired`.

**Cost.** About 300 bytes of memory for each lost entry that a read has met. `/v1/node` lists the oldest 256 findings.

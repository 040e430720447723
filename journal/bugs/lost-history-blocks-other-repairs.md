# History that nobody had kept other history from being repaired

**Status.** Fixed.

**In the joined node.** Fixed again, in another way: see [its files](../repair-and-room.md).

**Found by.** A reader of the storage code who had written none of it.

**How it showed.** After reads of 16 lost entries, a replica dropped every further finding: it was not repaired, listed, logged
or counted. And damage behind a lost entry, in the same block, stayed though both peers had sound copies. A replica that needed
it stopped applying for good.

**Cause.** Each finding took one of 16 places, and kept it until it was repaired. Each repair began at its block's start, and
stopped at the first frame that no copy could supply. Whoever waited for a frame waited for the whole block.

**Fix.** Every finding is kept, logged and counted, and those of one block share a repair (`repair/sites.rs`). Only asking the
peers is limited to 16. A repair gives up its place after six answers, so a peer that is down does not hold it, and new damage
goes first. A repair goes on after a hole, at the next frame that some copy has (`repair/mend.rs`). A finding ends when its own
frame is sound, and each hole that is left is a finding.

Lost summaries could not be made again beyond a lost entry, since each holds the checksum of all before it. A copy now comes with
the peer's summaries, and the one over the hole gives both the checksum and the identifiers (`HistoryRepair::bridge`). None is
written until all are made.

If no replica has that summary, the history does not tell the lost entry's identifier, for the file is only nearly in their order. A summary
that left it out would let the feed skip it in silence. So the manifest keeps an *outline*: the checksum and the span of identifiers of each
8 MiB of history (`outline.rs`). Once the peers have been asked, the hole and the rest of its part become one block. Pages that reach into that
part's span fail, and all others are served.

**Test.** In the store's `tests/disk/repair.rs`: `any_amount_of_lost_history_is_counted_and_keeps_no_other_from_being_repaired`,
`damage_behind_a_lost_frame_is_repaired_and_waited_for_no_longer_even_with_a_peer_down`,
`summaries_beyond_a_lost_entry_are_made_again`, `summaries_are_made_again_beyond_an_entry_that_all_have_lost_with_its_summary`,
`whatever_else_is_lost_each_frame_that_one_replica_has_comes_back_to_all` and
`a_lost_frame_among_lost_summaries_keeps_no_later_frame_from_being_repaired`.

**Cost.** About 300 bytes of memory for each lost entry that a read has met. `/v1/node` lists the oldest 256 findings.
Protocol 13: a copy carries summaries. Format 11: the outline, which adds about 6 KB to the manifest for each GB of history. That is written twice at
each checkpoint, and held in memory a few times over.

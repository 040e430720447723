# A repair took frames that did not belong there

**Status.** Partly fixed. After an accepted loss, a peer's frames of the lost history are still taken if nothing contradicts them:
the summary cannot be asked, since no copy fills the block, and they differ from no frame that is whole here.

**How it showed.** In three ways. A program put a frame in its own data. Its entry was lost, the search beyond it found that frame
in a peer's damaged copy, and zeros were written over the only copies of the entries that followed. One flipped bit in 4 MB of
such frames kept the store's thread busy for 20 seconds. And a peer that still had another history, as one may after an accepted
loss, had its frames written over sound ones, and served.

**Cause.** Any frame that passed its CRC was written at once. The summary was asked only afterwards. The search checked each
candidate from end to end.

**Fix.** A repair is planned first (`HistoryRepair::plan`). If the summary confirms the outcome, it is written. If it contradicts it,
each peer is tried alone, and then none. If it cannot say, a peer that differs from any frame that is whole here is left out, and no frame is written over another that is whole. The search takes time in
proportion to the stretch (`item::search`), and wants the fixed byte that ends a seal. Blending beyond a hole is limited to four
times the stretch, and more than 1,024 holes count as 1,024. A forged frame that is valid only thanks to the very damage that a copy
has can still keep that block from being repaired, beside a lost entry or summary. It destroys nothing.

To end what is left, a peer would have to name the lineage of the bytes that it gives, and for those beyond its checkpoint it does not know it.

**Test.** In the store's `tests/disk/repair.rs`: `a_frame_that_a_program_forged_in_a_lost_entry_is_not_written_over_real_ones`,
`a_flip_in_an_entry_that_is_full_of_forged_frames_is_repaired_in_good_time` and `a_peers_frames_of_another_history_are_not_taken`.
`a_frame_of_another_history_that_fits_exactly_is_not_taken_beside_a_lost_one` is expected to fail.

**Cost.** A block that cannot be repaired whole is read up to four times for each answer of a peer.

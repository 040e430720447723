# A repair took frames that did not belong there

**Status.** Fixed.

**In the joined node.** The mechanism is gone: history is in [sealed segments](../sealed-segments.md), with a hash for each block.

**Found by.** Not recorded.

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

That left a frame of a lost history which fits exactly, beside a lost entry, where no summary can be asked. So a copy now comes
with its giver's lineage, and the end of what that has applied (`Descent::shared_with`). Without a summary's word, nothing is taken
from a peer whose lineage has parted from this one's. Once either has accepted a loss, nothing is taken from beyond that end either.

**Test.** In the store's `tests/disk/repair.rs`: `a_frame_that_a_program_forged_in_a_lost_entry_is_not_written_over_real_ones`,
`a_flip_in_an_entry_that_is_full_of_forged_frames_is_repaired_in_good_time` and `a_peers_frames_of_another_history_are_not_taken`.
`a_frame_of_another_history_that_fits_exactly_is_not_taken_beside_a_lost_one`,
`what_a_peer_has_beyond_its_checkpoint_is_taken_after_a_loss_only_if_the_summary_confirms_it`, and in consensus
`after_an_accepted_loss_only_what_both_have_applied_of_one_history_is_shared`.

**Cost.** A block that cannot be repaired whole is read up to four times for each answer of a peer. Protocol 13: a copy carries
a lineage, of up to some 20 KB. A peer of the lost history no longer helps with a block that has a lost entry, even from before they parted.

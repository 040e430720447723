# Two damaged copies were joined wrongly, or not at all

**Status.** Fixed.

**How it showed.** With one disk empty, two copies of an entry had each lost a sector. If the sectors were neighbours, the
entry was never repaired and the empty replica never filled. And with four bytes of the damage chosen for it, the two were
joined into an entry that was wrong, which all three replicas then served.

**Cause.** Only 16 joints were tried, those after the longest agreement, and where two places touch there is none. The first
blend that passed the frame's CRC was taken. The summary was thought to confirm it, but is the same CRC.

**Fix.** `repair/vote.rs` finds every joint at which the CRC holds, in two passes, since a CRC is linear. Each blend must then
decode to its last byte. An entry must have the right hash, if the entry before it can be read, and a manifest the right seal.
A blend with no such witness is taken only if no other passes. Otherwise the replica says `CANNOT REPAIR`.

A record has no hash. Where the damage to two copies of one *overlaps*, no joint is right, and each byte that differs gives two
tries of one in four billion: for a page, about one in half a million, of which only those that decode count. It was one in
130 million. A hash in each record would end that, and change the format of every history.

**Test.** `two_copies_with_neighbouring_sectors_zeroed_make_a_sound_history` and
`a_blend_that_passes_the_checksum_is_not_taken_for_an_entry_whose_hash_it_fails`, in the store's `tests/disk/repair.rs`, and
two tests in `vote.rs`.

**Cost.** The chance above. Nothing in speed, unless no copy of a frame is sound.

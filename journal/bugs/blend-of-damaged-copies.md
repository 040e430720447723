# Two damaged copies were joined wrongly, or not at all

**Status.** Fixed.

**In the joined node.** Fixed again, in another way: see [its files](../repair-and-room.md).

**Found by.** A reader of the storage code who had written none of it.

**How it showed.** With one disk empty, two copies of an entry had each lost a sector. If the sectors were neighbours, the
entry was never repaired and the empty replica never filled. And with four bytes of the damage chosen for it, the two were
joined into an entry that was wrong, which all three replicas then served.

**Cause.** Only 16 joints were tried, those after the longest agreement, and where two places touch there is none. The first
blend that passed the frame's CRC was taken. The summary was thought to confirm it, but is the same CRC.

**Fix.** `repair/vote.rs` finds every joint at which the CRC holds, in two passes, since a CRC is linear. That alone made a wrong
blend likelier: where two copies' damage overlaps by a page, no joint is right, and one would pass once in half a million. An entry's
own hash was no answer, for records have none, and it leaves out the links. So every frame of history now ends with a *seal*
(`item.rs`): 56 bits of an independent hash, and one fixed byte. A blend is taken only if its seal holds, as a manifest's is.
Otherwise the replica says `CANNOT REPAIR`.

**Test.** `two_copies_with_neighbouring_sectors_zeroed_make_a_sound_history`,
`a_blend_that_passes_the_checksum_is_not_taken_for_an_entry_whose_hash_it_fails` and
`a_blend_that_passes_the_checksum_is_never_taken_where_no_right_one_can_be_made`, in the store's `tests/disk/repair.rs`, and
two tests in `vote.rs`.

**Cost.** Format: each entry and record is 8 bytes longer, on disk and in the cache, and is hashed once more when it is appended.
Not measured. Reads check only the CRC, as before.

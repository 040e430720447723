# A merge of indexes overruns the disk's reserve

**Status.** Fixed.

**In the joined node.** Fixed again, in another way: see [its files](../repair-and-room.md).

**Found by.** A reader of the storage code who had written none of it.

**How it showed.** A node whose disk is nearly full fills the rest itself, by merging its indexes, and exits. It does so again at
every start.

**Cause.** crates/store/src/index/mod.rs begins any merge that is due. The store is never told the free space or the reserve.

**Fix.** The node tells the store what is free above the reserve. A merge begins only if its inputs fit there, beside the merges
under way. All are abandoned when the disk becomes nearly full, or refuses a write. That holds for imports and repairs of indexes
too, which go on without merging. If the inputs of finished merges take more than is left, the manifest is saved again, so that
they can be deleted before the next checkpoint.

**Test.** `a_merge_begins_only_if_it_fits_above_the_reserve_and_ends_if_that_is_reached`, in `store`.

**Cost.** With little room there are more runs, and a lookup that misses asks them all.

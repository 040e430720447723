# One bad sector made a salvage fail

**Status.** Fixed.

**Found by.** A tester, which was a language model, in the case `salvage_refuses_a_damaged_segment`.

**How it showed.** A controller's last disk had 512 damaged bytes in a segment. `restore --salvage` made nothing, even with an `--at` from before the damage or beside a backup, and advised adding `--salvage`.

**Cause.** A salvage repaired blocks from siblings, and did without damaged logs and stores. But it read a store that it had chosen to the end, and a block that no sibling had was an error.

**Fix.** For each share of the keys on a damaged store, the restore reads on from the backup's end until a page fails. It then halves that page's span until it has the last time before the bad block.
The share is complete only to there, and gives no later history. Damage that the backup covers costs nothing, unless it hides the seam between the two, which the restore then says.
That first fix passed its test, and failed the case. There the block lay in a segment that had no index yet, so the store could not learn its heads, and no entry of its log could be applied.
Such a controller now counts as far as its checkpoint, with every pending vote in doubt, and its files are read without the heads.
Damage that still stops a salvage no longer advises the flag that was given.

**Cost.** A damaged store is read once more. Transactions on it beyond the bad block are not in the members' lists of what was dropped.

**Tests.** `a_salvage_ends_before_a_bad_block_that_no_disk_has_unless_the_backup_has_it`, and `so_it_does_if_the_block_keeps_the_store_from_learning_its_heads`.

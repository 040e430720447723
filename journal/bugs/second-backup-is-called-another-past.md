# A second backup was called another past

**Found by** a tester of the operator's tools.

**How it showed.** After a split, `restore --prepared` refused a newly begun backup of the same cluster: "it has other transactions than this backup".

**Cause.** A base had the last transaction of each of its backup's ranges, and the two lists had to be equal. But a backup's ranges depend on when it learned of each split.

**Fix.** A base keeps each of those with its range's keys and beginning. Each side's last transactions must lie within some range of the other side that shares a key, at or below that range's own last.
That always holds for one past. Where the ranges are the same, it is the old equality, since no two ranges share a key at the same time.
Where they differ, it compares only as finely as the coarser backup allows. A backup that is merely behind the base is now called so.

**Cost.** A few dozen bytes of a base for each range.

**Test.** `prepared::a_base_fits_another_backup_that_saw_a_split_at_another_time`.

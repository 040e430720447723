# A merge of indexes overruns the disk's reserve

**Status.** Open.

**How it showed.** A node whose disk is nearly full fills the rest itself, by merging its indexes, and exits. It does so again at
every start.

**Cause.** crates/store/src/index/mod.rs begins any merge that is due. The store is never told the free space or the reserve.

**Fix.** Not tried yet. This is the plan. Begin a merge only if its inputs' size fits above the reserve, counting the merges under
way, and abandon those when the disk becomes nearly full. Inputs are deleted only at the next checkpoint
(crates/store/src/saver.rs), so save the manifest again after a large merge. Imports (crates/store/src/import.rs) and index
repairs (crates/store/src/index/pair.rs) need the same check. Their loops must wait for room, not spin.

**Test.** [`storage/index_merge_overruns_the_disk_reserve`](../cases/storage/index_merge_overruns_the_disk_reserve.py), expected
to fail.

**Cost.** Not known yet.

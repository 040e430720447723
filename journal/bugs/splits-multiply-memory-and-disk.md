# A split into k parts took k times the memory, and then k times the disk

**Status.** Fixed.

**Found by.** A tester, which was a language model, on the release `80eaa815`.

**How it showed.** A controller with four million objects was split into 64 parts. The filters went from 13 to 877 MiB, on nodes with `--memory 256MiB`.
Another was split into 16 parts, which each wrote one more segment. One node's stores went from 140 to 1,322 MiB.

**Cause.** The parts share their parent's files by hard link. But each store read every file's filter and table of contents into memory for itself.
And each merged the inherited runs with its own next run, which wrote all of the parent's rows into a file of its own.

**Fix.**

- A node keeps one filter and table for all stores whose file has the same digest and the same table (`storage/src/files/residents.rs`). The filters stayed at 13 MiB.
- A part puts off a merge that would copy more from runs with another link than it has of its own (`storage/src/maintenance/plan.rs`). The stores went from 142 to 146 MiB.
  Inherited heads go when the index is next closed, and receipts when they expire. A part that is left alone on a node merges as before.

**What else was considered.** Leaving the other parts' rows out of every merge would also shrink a part that has moved. But replicas merge at their own pace, so one could make a run before the split and another after it.
Runs with one name would then differ, and could not repair each other. To prevent that, the manifest would have to list the splits, which changes its format.

**Test.** `the_halves_on_one_node_have_their_common_filters_in_memory_once` and `a_half_merges_the_runs_that_it_shares_only_once_the_other_has_left`, in `crates/storage/tests/store/splits.rs`.

**Cost.** Neither of the first two was measured.

- While parts share a node, the tombstones and lasting receipts around each split stay in more runs, by reckoning up to about twenty more of each kind. A look for an absent key asks each run's filter.
- A replica that has moved may merge what its peers do not. A damaged run of that sort is made again from its segments, as any is that no peer has.
- A store that finds its filter in memory does not read its own copy at the start. Damage there is left to the scrubber.

# A merge of indexes takes memory in proportion to history

**Status.** Open.

**How it showed.** A merge of index runs keeps the whole filter and block index of its output in memory until it ends, about 1.7
bytes a key.

**Cause.** crates/store/src/index/merge.rs writes all its inputs to one table. `lsm-tree` keeps even a partitioned filter and
index (crates/store/src/index/run.rs) in memory until `finish`: see `final_filter_buffer` and `final_write_buffer` in its
`table/writer/`.

**Fix.** Not tried yet. This is the plan. Let a run be several files with disjoint ranges of keys, and end each at a fixed number
of keys. A lookup picks one by its key. Decide `is_resident` (run.rs) by the whole run, or every piece would stay in memory; and
keep pieces large, as each is an open file. Merely refusing large merges lets the runs grow without bound, and every miss asks
them all.

**Test.**
[`scale/an_index_merge_takes_memory_in_proportion_to_history`](../cases/scale/an_index_merge_takes_memory_in_proportion_to_history.py),
expected to fail.

**Cost.** Not known yet.

# A merge of indexes takes memory in proportion to history

**Status.** Fixed.

**In the joined node.** The mechanism is gone: history is in [sealed segments](../sealed-segments.md), with a hash for each block.

**Found by.** A reader who looked at how the system scales, and had written none of it.

**How it showed.** A merge of index runs keeps the whole filter and block index of its output in memory until it ends, about 1.7
bytes a key.

**Cause.** crates/store/src/index/merge.rs writes all its inputs to one table. `lsm-tree` keeps even a partitioned filter and
index (crates/store/src/index/run.rs) in memory until `finish`: see `final_filter_buffer` and `final_write_buffer` in its
`table/writer/`.

**Fix.** A merge ends its file at 8 million keys, and begins another (crates/store/src/index/merge.rs). Each piece is listed,
scrubbed and repaired as a run, and neighbouring pieces of one merge count as one for the next. A lookup passes over a piece whose
keys are all above or below its own. Whether filters stay in memory is decided by the whole.
A merge whose step fails is abandoned. At first it went on without the keys that it had not written, and gave an old balance:
see `a_merge_that_cannot_write_loses_no_key`.

**Test.** `a_large_run_is_written_in_pieces_which_are_read_and_merged_as_one`, in `store`.
`the_memory_that_a_merge_takes_does_not_grow_with_its_runs` measures the memory, and
`no_old_value_comes_back_as_pieces_are_repaired_merged_and_opened_again` tries repairs.

**Cost.** An open file for each 8 million keys. A run's label has one more field, in format 10. To repair one piece takes as long
as the whole did.

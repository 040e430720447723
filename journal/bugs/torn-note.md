# A power cut could spoil the only note of the log's end

**Status.** Fixed.

**In the joined node.** Fixed again, once for the node: see [its log and data directory](../the-data-directory.md).

**Found by.** A reviewer of the fix for [a replica that vouched for a forgotten log](vouching-for-a-forgotten-log.md).

**How it showed.** A power cut tore two writes on each of two replicas: the log's next batch, and `log.end`. No synced
byte was lost, but both counted as empty disks, and the group stopped.

**Cause.** The note was written over its only copy after every batch.

**Fix.** It has three pages. The first is written after every batch. Before each background sync it is copied
to one of the other two, in turn, so that one page is always at rest. When writing pauses, all become alike within 0.2
s. A start believes the readable page that counts most batches, and writes that one last. If the first page alone is
damaged after a crash, the note may be 0.1 s behind, as after a power cut.

**Test.** `a_power_cut_that_tears_a_batch_and_the_note_loses_nothing` and
`any_one_page_of_a_note_that_is_at_rest_knows_that_the_end_is_lost`.

**Cost.** Format: `log.end` is 12 KB instead of 4. One more page in each background sync, one more such sync
after a burst, and two more syncs at a start.

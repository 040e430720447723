# Summaries that were each sound, but did not join, made the feed skip commits

**Status.** Fixed.

**In the joined node.** The mechanism is gone: history is in [sealed segments](../sealed-segments.md), with a hash for each block.

**Found by.** A tester of the core.

**How it showed.** A stopped replica's `archive/history` and `archive/blocks` were restored from a sibling's. The node became ready, and
no scrub found anything, but its feed said `caught_up` without 105 of 1,151 acknowledged payments. When its index was later made again,
it answered 404 for 59 of about 800 accounts. If the sibling's files were the shorter, the node never became ready: it called each missing
place repaired, and exited because the same damage came back.

**Cause.** Replicas end their blocks in different places, and a summary was checked only by its own checksum and number. Nothing checked
that it began where the one before ended, or that the last ended where the manifest says. The bytes between two were never read.
A node's own `blocks` from an old backup did the same, and so could an import that was killed while the disk refused both manifests.
[An earlier fix](old-summaries-come-back.md) had closed one way in.

**Fix.** A summary that does not join is damage (`crates/store/src/block.rs`). A scan, a repair of an index, an export and the scrubber check that of each one
that they use, and a start checks the last. The scanner also remembers where each group of blocks ended, in case the file is written over while it runs.
Nothing tells which of two summaries is out of place, so the repair erases them all, and makes them again from the history, as if the file had been lost.

Two cases beside it are closed too. A history whose first entry has another group's seal is set aside at a start, even if it came with its own summaries.
And a replica that is catching up begins the transfer again if its peer's blocks have come to end elsewhere, where it used to stop.

**Test.** In the store's `tests/disk/repair.rs`: `a_siblings_summaries_are_made_again_and_no_answer_or_index_rests_on_them` and the four that follow it.
In `catching_up.rs`: `a_transfer_that_leaves_a_gap_is_given_up_and_stops_nothing`.

**Cost.** One more summary is read with each that is used. A repair that begins at a bad summary reads them all, 80 bytes for each block. If they do not fit together it
reads the whole history, and that node's feed fails until it is done.

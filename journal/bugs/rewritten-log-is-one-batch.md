# One bad sector cost all of a log that had been written afresh

**Status.** Fixed.

**In the joined node.** Fixed again, once for the node: see [its log and data directory](../the-data-directory.md).

**Found by.** [The second hostile review](../a-second-hostile-review.md), by people who had written none of the code.

**How it showed.** Each replica of a group had once repaired its log. Later each had one bad sector, in a different
entry. Every entry was sound on two disks, but all three dropped their whole logs.

**Cause.** A log that is written afresh, after damage, a gap or an import, was one batch, and a batch is read
whole or not at all.

**Fix.** Each entry gets a batch of its own, with the term, vote and reach. A term's first entry goes with
the one before it, as gaps need. The write stays atomic: the segment is written as `log.new`, synced, and only then
renamed into the log. An ordinary write is still one batch, so damage to it costs all the entries of that one sync.

**Test.** `damage_to_a_log_that_was_written_afresh_costs_only_the_entry_that_it_hits` and
`a_log_that_is_being_written_afresh_is_the_old_one_until_all_of_it_is_durable`.

**Cost.** About 60 bytes and one `pwrite` for each entry, and two more syncs of a folder, whenever a log is
written afresh. No change of format.

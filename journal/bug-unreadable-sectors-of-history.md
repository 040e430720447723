# An unreadable sector of history cost what followed it, or stopped the node

**Status.** Partly fixed. A sector that is refused for over 0.6 s beside a write is zeroed, even if it is the last copy and the
disk would have given it later.

**How it showed.** Three disks that each refused another sector of one large entry could not repair it. And on ext4, the repair
of a sector in the page where a block ends made the node exit, at every start.

**Cause.** A read took an error for the end of the file, both for the replica itself and for the copy that it gave a peer. A
repair wrote from one frame's edge to another's. Linux first reads a page that is partly written, so that write failed.

**Fix.** `sectors.rs` goes on after a refusal, by pages and then by sectors, past the cache, with zeros for what cannot be read.
A frame with such a sector is written again even if zeros happen to be right. A write that is refused is made again in whole
pages, with all that can be read of them; so is an append, and a summary. What was unreadable beside it is then zeros, and is
at once listed as damage and fetched. A refusal may pass, so a sector is tried four times in 0.6 s before it is given up: here, at a
start, and when a deleted file is put back. One that would have been readable later still is lost to this replica. A repair counts only once the device has given it back.

**Test.** `rot::unreadable_sectors_in_one_entry_and_at_the_edges_of_frames_are_written_again`, whose `worn_device.c` refuses
reads and partial writes as Linux does, `a_read_loses_only_the_sectors_that_are_refused` and
`a_sector_is_not_given_up_at_its_first_refusals`.
[`storage/sector_refused_for_a_while_is_zeroed`](../cases/storage/sector_refused_for_a_while_is_zeroed.py) is expected to fail.

**Cost.** A write beside a bad sector waits up to 1.2 s, and a start 0.6 s for each file that has one.

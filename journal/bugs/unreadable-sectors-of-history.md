# An unreadable sector of history cost what followed it, or stopped the node

**Status.** Fixed.

**In the joined node.** Fixed again, in another way: see [its files](../repair-and-room.md).

**Found by.** [The second hostile review](../a-second-hostile-review.md), by people who had written none of the code.

**How it showed.** Three disks that each refused another sector of one large entry could not repair it. And on ext4, the repair
of a sector in the page where a block ends made the node exit, at every start. The first fix wrote the whole
page, and so zeroed a sector that all three disks refused for some seconds, and would have given later.

**Cause.** A read took an error for the end of the file, both for the replica itself and for the copy that it gave a peer. A
repair wrote from one frame's edge to another's. Linux first reads a page that is partly written, so that write failed.

**Fix.** `sectors.rs` goes on after a refusal, by pages and then by sectors, past the cache, with zeros for what cannot be read.
A frame with such a sector is written again even if zeros happen to be right. A repair counts only once the device has given it back.

A refusal may pass, so nothing is written over bytes that could not be read, unless a sound copy is in hand or they hold nothing.

| Where | What is done instead |
|---|---|
| An append, a repair or a summary | The part that falls in such a page is kept in `history.aside` or `blocks.aside`, where reads see it (`sparing_file.rs`). It is moved in once the rest of the page is readable or repaired |
| A deleted file is put back | The old one stays open, and is asked again for what it refused until that is repaired. That lasts only as long as the process, as a deleted file does |
| A write to the log | It goes to a new segment |
| The log's end, at a start | That segment is closed, and kept. The log is written afresh only once a leader has given the replica entries, even if a gap in it is filled sooner, so a restart before that reads it again |
| Both manifests, at a start | They stay until a checkpoint replaces them |

The stamp, the indexes and the note of the log's end are made again from other files. A last batch that is unreadable after a power
cut, and that the note does not cover, still makes the disk [an old one](old-disk-beside-an-empty-one.md).

**Test.** Those in `crates/store/src/worn.rs`, `a_log_whose_end_cannot_be_read_is_replaced_only_once_a_leader_has_what_it_lacks`,
`a_log_whose_end_cannot_be_read_is_not_replaced_because_a_gap_in_it_has_been_filled`, `a_read_loses_only_the_sectors_that_are_refused`, and `rot::unreadable_sectors_in_one_entry_and_at_the_edges_of_frames_are_written_again`,
whose `worn_device.c` refuses reads and partial writes as Linux does.

**Cost.** Format 10: the two files above, which exist only beside a bad sector. Each read of history takes one more lock. A start
waits 0.6 s for each file that has a bad sector. A deleted history keeps its room until what it refused is repaired.

# An unreadable sector stopped a start

**Status.** Fixed.

**In the joined node.** Fixed again, once for the node: see [its log and data directory](../the-data-directory.md).

**Found by.** The developers had written it into the documents as an exception, and who met it first is not recorded.
A reader of the storage code who had written none of it showed it on real processes.

**How it showed.** A node did not start if the disk refused one sector of its stamp, of either manifest or of its log,
though the same sector was repaired if it read as zeros.

**Cause.** Those files were read in one call, and any error was taken for a failed disk.

**Fix.** They are read round the sectors that give `EIO`, with zeros in their place, and that is reported as
damage. Any other error still stops the start. At the end of the log, the note says what was lost. The log goes on
[in a new segment](unreadable-sectors-of-history.md) where a part of a page cannot be written, and a stamp is replaced by a new file.

**Test.** `a_file_that_the_disk_refuses_to_read_at_a_start_is_damage` and
`a_stamp_that_the_disk_refuses_to_read_is_written_again`.

**Cost.** None.

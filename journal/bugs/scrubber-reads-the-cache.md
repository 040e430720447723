# The scrubber read the cache, and not the disk

**Status.** Fixed.

**In the joined node.** Fixed again, in another way: see [its files](../repair-and-room.md).

**Found by.** The developers, who admitted it in [Damage costs what is damaged](../damage.md).

**How it showed.** One sector rotted on each of three devices in turn, under a cached page. Three whole scrubs after each found
nothing, and after a reboot no replica had the entry.

**Cause.** Every read went through the cache, and the scrubber's own reads kept the pages there.

**Fix.** The history, summaries, runs, log and manifests are scrubbed with `O_DIRECT` (`sectors::read_device`). A repair compares
the device with the cache, writes what is sound in either or at a peer, and reads it back from the device. No page is evicted,
since the cached one may be the last sound copy. Where direct reads are refused, or not on Linux, the cache is read as before.
The note of the log's end is read from the device with each segment, and the stamp every second. The stamps that are names of
files cannot be: only the file system reads its folders.

**Test.** `rot::rot_under_a_cached_page_is_found_and_mended_from_the_cache`,
`rot::a_stamp_that_rots_under_a_cached_page_is_written_again` and
`rot_in_any_page_of_the_note_of_the_logs_end_is_found_by_the_scrubber`.

**Cost.** The device is now really read, at the scrubber's rate, even if all of the replica fits in memory. A write to a file
can wait for one such read of 128 KB. Not measured under load.

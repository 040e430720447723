# Putting a deleted history back destroyed it on a half-full disk

**Status.** Fixed.

**In the joined node.** The mechanism is gone: history is in [sealed segments](../sealed-segments.md), with a hash for each block.

**Found by.** A reader of the storage code who had written none of it.

**How it showed.** `history` was deleted under three running nodes, whose disks were more than half full. Each tried to
write it again, ran out of space and exited, which dropped the only copy.

**Cause.** The whole file was copied while it was still held, and any error ended the process.

**Fix.** It is written under its real name, 4 MB at a time. If there is no room for both and 1 GiB more, it
is moved: each piece is synced, and then cut off the end of the old file. A file that still has another name is never
cut. Unreadable sectors [stay in the old file](unreadable-sectors-of-history.md) until they are read or repaired. While the node holds the only copy it tries again every
second, and does not exit. A store that closes puts it back first. A `kill -9` in the middle still loses what had not
been written.

A file that has taken its place may be a backup. It used to be written over, and is now kept as `history.found-N`.

**Test.** `a_file_that_was_put_in_place_of_the_history_is_not_written_over`,
`without_room_for_two_a_deleted_file_is_moved_and_a_renamed_one_is_left_whole`,
`the_only_copy_is_held_until_it_can_be_put_back` and
`a_history_that_is_deleted_just_before_the_store_closes_is_put_back`.

**Cost.** Availability: while a history is moved, its replica waits at its next read of it. A node that cannot
put it back outlasts SIGTERM.

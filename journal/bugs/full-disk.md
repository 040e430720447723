# A full disk ends the node

**Status.** Fixed.

**In the joined node.** Fixed again, once for the node: see [its log and data directory](../the-data-directory.md).

**Found by.** The developers had written it into the documents as an exception, and who met it first is not recorded.
A reader of the storage code who had written none of it showed it on real processes.

**How it showed.** A node whose disk something else fills exits, with no new work taken, and so stops answering reads, resends and
rejoining peers.

**Cause.** crates/store/src/fault.rs turns ENOSPC into `Failed`, which ends the saver (crates/store/src/saver.rs) and the process.
crates/node/src/disk_space.rs allocates nothing, so anybody can take the reserve.

**Fix.** A write that is refused for lack of room waits, on the log's thread or the saver's, and is made again
(crates/store/src/room.rs). A run of an index is begun again in a new file. Meanwhile the node counts as nearly full, and its
replica serves. The log holds 4 MiB of the disk beyond its end, for the floors that reads add and for elections. Once that is used
too, the replica is one with a stalled disk until there is room: its group goes on if the other two can write.

The replica's own thread never waits for room. If it would have to, at a start, at the end of an import or behind a full queue,
the replica is started again each second within the process. If it had begun to run, it then trusts its disk no more than a new process would.

A failed *sync* in the store still ends the node, whatever its error, since [a second would succeed without
writing](write-whose-sync-failed.md). Storage that takes a write for which it has no room, such as a thin volume, is a disk
that fails.

**Test.** `disks_that_something_else_has_filled_end_no_node_and_lose_nothing`, on real processes, which needs root for a tmpfs.
So does `a_disk_that_is_empty_and_full_is_waited_for_and_then_catches_up`.
`a_refused_write_is_made_again_and_a_failed_sync_never`, in `store`. Full ext4 disks were tried by hand, and a full queue never.

**Cost.** 4 MiB of disk, and one `fallocate` for each 256 KiB of a new segment.

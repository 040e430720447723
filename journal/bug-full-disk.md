# A full disk ends the node

**Status.** Open.

**How it showed.** A node whose disk something else fills exits, with no new work taken, and so stops answering reads, resends and
rejoining peers.

**Cause.** crates/store/src/fault.rs turns ENOSPC into `Failed`, which ends the saver (crates/store/src/saver.rs) and the process.
crates/node/src/disk_space.rs allocates nothing, so anybody can take the reserve.

**Fix.** Not tried yet. This is the plan. On ENOSPC from a create or write, the saver deletes its draft and retries later, while
the replica serves. Allocate spare log segments ahead, since reads log floors; when those run out, act as a stalled disk. Never
retry a failed *sync*, which would succeed without writing. A retried checkpoint must not add its runs twice (saver.rs), nor a
full queue block the replica (crates/store/src/saver_link.rs).

**Test.** [`storage/full_disk_stops_the_node`](../cases/storage/full_disk_stops_the_node.py), expected to fail.

**Cost.** Not known yet.

# A write whose sync had failed was acknowledged after a restart

**Status.** Fixed.

**In the joined node.** The shared log and sealed segments had this fix already.

**Found by.** A reader of the storage code who had written none of it.

**How it showed.** A follower's storage was full for a moment. It exited, as it should, and was started again. It then acknowledged a
transaction that was on no disk of its own. A power cut and the loss of the leader's disk lost the commit.

**Cause.** After a failed writeback, Linux keeps the pages and marks them clean. The next start read the last batch from those pages, and
its sync had nothing to write.

**Fix.** A start writes the last batch again, and then syncs it (`Log::open`). Only the last can be affected, since a failed sync ends the process.

**Test.** `a_start_writes_the_last_batch_again_and_does_not_only_sync_it`, in `store`. The model `rejoin` has a sync that fails, and loses a
commit without `AStartWritesItsLastBatchAgain`. The simulator has no page cache: to a replica, a failed sync is now a crash that every write
survives, and it has those. `cases/storage/write_whose_sync_failed_is_acknowledged_after_a_restart.py` makes a real sync fail, and needs root.

**Cost.** One write at each start.

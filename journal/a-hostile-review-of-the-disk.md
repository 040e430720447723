# A hostile review of the disk

The shared log, the store, the server's threads and the meter were all written in one day. Someone who had written
none of them then read them against [the promises](../docs/promises.md).

**Decision.** A replica never acts on what it has seen of the disk or of a repair unless the store's jobs cannot change that behind
it. A start syncs every folder above the log. The stamp says which format a data directory is in.

| Finding | Before | After | Test |
|---|---|---|---|
| A process dies between making a folder and syncing its name. The next finds the folder, and syncs only the log's parent | A power cut took the whole log, with writes that were acknowledged | The whole path is synced | `wal::crashes::folders_that_…` |
| A transfer resumes from staged files, which a checkpoint that is still in the keeper's queue then deletes | The replica adopted files that began with zeros | The queue is emptied first | `catching_up::a_transfer_does_not_resume_…` |
| A job ends a repair between the replica's poll and its look at the store's health | The replica went on with the damaged file, which stops it again | A repair is listed until the next poll | `damage::a_repair_is_not_seen_to_end_…` |
| A worker asks how much is runnable before timers have fired, and so sets no alarm | One long turn held up all other timers, until a message came | Timers fire first | `pool::tests::nor_does_one_that_a_timer_began` |
| Only manifests said their format. The log is opened first, and an idle replica has no manifest | Found by reading: another version's log would be repaired as damage | The node stops before it opens the log | `data_dir::tests::data_in_another_format_…` |

## Why the tests had missed them

The simulator runs a job only *between* turns, and has no pool. So it cannot see the third or the fourth. Both can be
shown without threads, by running the job at the exact place. The first needs a death at the second disk operation of a
node's life, and then a power cut. The second needs a keeper that has fallen behind just after a start.

## Tests that had become weaker

- A damaged sender had to send only sound chunks. After the rewrite that was checked only of transfers that ended. Now what
  is staged is checked too.
- Nothing checked any longer that a *running* node writes a deleted stamp again, or that a node refuses another format.
- One planted bug had got past every test: no sync of names before a manifest is written. A power cut in which the
  manifest also rots now catches it.

## What was read, and held

The log's rule for a torn batch, the index's ties at a cut, evicted heads, expiring receipts, and the meter's marks and fuel across hops.
That is a reading, and no proof.

## Suspected, and since looked into

| Suspicion | Now |
|---|---|
| Answers to cold reads are kept for 5 s, up to 32 MB for each store, outside the node's budget of memory | They count against it, and a node's stores share one limit |
| A busy replica holds some 80 files open, and the share of descriptors that is kept for files does not grow with the replicas | The stores share one limit. A file that finds no room is opened for each read |
| News that a group's log is damaged is dropped while its replica is starting | It waits for the replica |
| Without an archive a manifest lists every segment, and each checkpoint writes it twice | Still so: 40 MB for each TB |

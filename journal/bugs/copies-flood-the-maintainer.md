# Copies flooded a slow maintainer

**Fixed.** Copies from one source now join those that still wait, so a store's maintainer has at most one task for each source.

**Found by** seed 779728177014 at `08f5cf78`, which was the only failure among 5,000 fresh seeds with debug assertions. After 25 s of calm a replica was still not ready, since one of its runs had not been made again. Nothing was lost.

**Cause.** The replica had lost five runs that its peers did not have. It asked both peers for each, every 25 ms in that seed, and each empty answer became a task of its own. The simulated disk did about 150 tasks a second.
Runs are made again one at a time, and the news that one was finished waited behind those answers. So four rebuilds of one step each took 4, 7, 12 and 8 s. The default is to ask every 500 ms, which would take a disk twenty times as slow, or as many more pieces.

| Guess or option | Verdict |
|---|---|
| The repair is never called stuck, and so waits for ever | Wrong. With a longer wait the seed passed, and the repair ended at 36.8 s |
| Reads of the archive starve the rebuilds, which share their pool | Wrong. No pool had a long queue |
| Ask again only when the maintainer has taken the last answers | Not built. The node would have to know of the store's queue |
| **Let waiting copies share one task** | Built. A copy is checked against its digest whenever it is taken, so its place among the tasks does not matter. In the same seed the repair now ends at 5.4 s |

**Tests.** `however_many_copies_come_only_one_task_for_each_source_is_ahead_of_the_next`, and the seed is among those that once failed. The change has had no second reader.

Before those 5,000, seven batches of 1,000 had run on the commits from `a455f33f` to `10738173`. Their one failure was [the simulator's own](held-messages-trip-the-simulator.md#a-pause-does-the-same).

# A large cluster took 13 s to restart, where 6 to 8 are promised

**Status.** Fixed on one machine.

**Found by.** [The run at full size](../where-the-time-goes-at-full-size.md#3-a-restart-of-every-node-takes-13-s-where-6-to-8-are-promised).

**How it showed.** After a restart of 36 nodes, 41 of 53 controllers elected a leader only when the roll call's 10 s had run out.

**Cause.** A node answered each question of the roll call by taking the lock of each of its replicas in turn. Those were reading their heads into memory, one turn after another, and so kept both their locks and a worker each.
By the code, no lock even had to be slow. Every replica asks every node four times a second, which is over 600 questions a second at that size. One task waited for a turn of every replica for each, and sent its answers only after the whole batch.

**Fix.** There are three changes.

- A replica shares what it has witnessed with other threads, as it does its heads, so the roll call takes no lock of a running replica. An answer is as fresh as it was.
- A job on a storage thread reads and decodes each batch of heads, and the turn only gives them their slots. A batch is dropped if the store's runs have changed meanwhile.
- A node opens its replicas side by side. Each reads its last segment again, which took about half a second, and every controller waits for the slowest node's last replica.

Three nodes with seven million objects were killed and started on two cores, four times with each trial build in turn. The last build also has that day's other changes.

| Build | Every controller had a leader, s | Fifty payments had settled, s | The next payments' median, ms |
|---|---|---|---|
| `e62025fe` | 6.5, 11.5, 6.5, 15.4 | 7.1, 15.6, 7.2, 16.4 | 143 to 389 |
| With the first two changes | 4.8, 5.6, 4.5, 6.9 | 6.9, 7.0, 6.9, 7.1 | 21 to 41 |
| With all three | 3.4, 4.0, 3.0, 3.8 | 7.1, 7.2, 7.0, 7.1 | 25 to 35 |

The directory waits 6 s by design, so the third change only adds to the margin here. The first two were not measured apart.

**What failed.** We first tried six nodes with 18 controllers on three cores, to get more questions. There the first two changes gained nothing: payments took 10 to 18 s, against 9 to 15 before.
A profile showed 44% of the time in opening replicas, since nearly all objects of so small a controller are in its last segment. That led to the third change, which cannot help where cores are what is lacking.
That cost is bounded by the size of a segment and not by the objects, but it grows with a node's replicas. A store could read its segment in steps after it has opened, as it does a peer's checkpoint. That was not tried, since damage in the segment would then be found later than repair expects.

**Test.** `a_node_answers_once_its_replicas_are_open_however_busy_they_are`, and `a_restarted_store_reads_its_heads_ahead_and_answers_rightly_meanwhile`, which demands that turns alone read nothing.

**Cost.** A replica takes two more uncontended locks for each entry. The table of a store's heads still doubles within one turn.

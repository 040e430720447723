# A lane's first batches were sealed one after another

**Fixed.** Found by running `lane_neighbours::a_firm_that_has_no_room…` with other seeds than its own.

**How it shows.** An append took 650 ms with seed 2, 620 ms with seed 9 and 720 ms with seed 14, where under 620 are allowed. Thirteen other seeds gave 560 ms.

**Cause.** The firm without room had nothing to do with it. [A batch is sealed](../batches-in-flight.md#the-rules) only when each of its participants takes part in every batch ahead that has yet to commit.
As the flood began, four batches in a row each brought the lane new controllers. So their seals went one after another, at 93 ms each, and every batch behind them waited.

| Option | Verdict |
|---|---|
| Enlist every controller in every batch | Not built. Any lost controller would stall the lane, and the cost would grow with the cluster |
| Take no follower while one such batch waits | Not built. Each single new controller would cost the batches behind it a vote's time |
| **Take no follower while two such batches wait** | Built. The next batch gathers all the new controllers, and its vote overlaps a seal that it would have waited for anyway |

**Test.** `lane_neighbours::nor_does_it_when_its_controllers_join_the_lane_a_few_at_a_time` plays seeds 2 and 14, with the same limit.

**Cost.** Each of twelve seeds, which include those three, now gives 580 ms. So the usual case is 20 ms longer. It was not timed on real processes.

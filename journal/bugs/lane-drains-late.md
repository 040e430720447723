# A lane's last answers come over 500 ms after a flood

**Fixed** by [batches that follow each other, and hand-overs on a guess](../batches-in-flight.md). Found by `lane::a_flood_on_one_cell_is_shed…`, when [the prices of fuel changed](old-modules-stop-running.md).

**How it shows.** Three of 2,000 answers came 501 ms after the flood, where the test allowed 500. Over twenty lengths of flood the last answer took 351 to 527 ms, in a sawtooth, and four were over 500.
So the test [had passed by chance](../a-transactions-cpu.md).

**Cause.** A send that just misses a batch waits for its date, a far grant, two batches and the reply.

| Option | Result |
|---|---|
| Give each send 700 ms, the mean of what the first and the last had | A second reader found that looser for the very sends that had failed |
| Reserve before the date has come, which should save up to 30 ms | Not built. A request with no date may be a revoked token's, and must hold nothing |
| Let a gateway reserve ahead even while it throttles | Tried, over forty lengths of flood. The worst fell from 534 to 503 ms, and those over 500 from eight to one. Not kept: it still fails, and what is reserved for a send that is then shed is in others' way |
| **Keep the limit of 500 ms, as an expected failure over every phase of the batches** | Built at first. The rest of the test, with the 700 ms, had still to pass |

**Test.** `lane::a_lane_has_answered_all_within_half_a_second_of_a_floods_end` passes at all forty lengths of flood.

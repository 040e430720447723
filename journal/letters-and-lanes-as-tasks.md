# Letters and lanes as tasks

**The released tree's lane and pacing of letters, on the rebuild's tasks.** The two lanes had one parent, and the released one had all the fixes.

| Part | Choice |
|---|---|
| The lane | Merged, without its reserving of another firm's room last, which [private tallies](fair-shares.md#private-tallies) make needless. It follows the placement map, and returns what a split or a lease is in the way of |
| Where a lane runs | In a task of its own beside the leader, as in the rebuild, so a long run delays no vote |
| Letters | The dispatcher paces each poster by its fuel quota, and shares deliveries by [the one rule](fair-shares.md). A split divides the outbox, and the child counts its shares again |
| A letter that holds up another poster's | It may have four times its usual share of everything (`Payer::leeway`). Without a bound, whoever got others to wait could take all the room |
| A hand-over that gets no answer | The next goes to another of the host's replicas, and after two such to another host. Waiting for a node to become suspect stalled seeds 1193 and 4211, whose watches were short |
| A travelling program | It has a deadline and carries its cost, so a delivery that is dropped is still charged |

## What is left
- [A line on the longest links](bugs/hot-objects-on-long-links.md) and [the slow scout](bugs/slow-scout.md), as before.

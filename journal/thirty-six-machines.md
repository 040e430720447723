# On thirty-six machines

**Decision.** A node that lags or is catching up is worked round, before admission refuses anybody on its account. Programs keep away from it at once,
and the balancer then gives it less. [The results](history/results-of-the-join.md#on-separate-machines) have the last runs, with their misses.

| Change | What showed the need | What it gained |
|---|---|---|
| A follower that is far behind says so. It gets no lead and no programs, its node no clients, and its waits are not counted as lag | Run 3: a region was "ready" half a second after its return, and then throttled the other two | With the next row, the return's worst second went from 40% in time to 88%, in run 4 |
| A store reads its heads into memory in order, after a start or a peer's checkpoint | Run 3: a tenth of a returned node's time went on single pages, read in its replicas' turns | |
| A request that is sent back for meeting a lagging controller waits for its threshold, and is turned away before its hop | Run 4: programs started three times as often as requests came, and the laggard's own work more than doubled | Not measured by itself |
| Programs read from another region while the near node lags | Run 5: two machines' queues of programs held all 36 to 59,000 a second | Not measured by itself |
| The balancer counts a node that lags as slower | Run 5: of those two, one was rated at 78% and the other was given more | In the balancer's model it is relieved within 30 rounds |
| Ticks lengthen above 6,000 writes a second | Run 5: with 35 peers, nodes whose workers were mostly idle ticked every 1 or 2 ms | From 7.9 writes a trade to 0.9, in run 6. Some of that is the higher rate |
| A large cluster asks the witnesses less often | Run 5: 80,000 questions a second | 32,000, in run 6 |
| A node's busy leaders together send checkpoints at 48 MB a second | Runs 6 and 7: nodes sent up to 330 MB a second, for a usual 60, and their commits lagged | With the next row, the return's worst second went from 47% in run 7 to 87%. But a dead machine's replicas now take minutes to make again |
| A controller splits when its *leader* is busy | Run 7: a node with three idle cores lagged at 35,000 votes a second, while the split went by the followers' time | Not measured by itself |
| The balancer tires of small moves, judges speed over 20 s, and waits after a region's return | Runs 1 to 3: it never rested, and rated a returning node at 48% | It rests in its model. On real machines it does not |

No change was timed alone against the code before it. Each run had other machines, and they differed more than the code did.

## The questions

The aim is 150,000 a second of `skewed`, on 200 million objects, through the loss of a region. One machine of 32 cores sustained
40,000, and left these questions, which only separate machines can answer.

| Question | The smallest cluster that answers it |
|---|---|
| What does a trade cost on a node that has eight cores to itself, and a real network? | 9 nodes |
| Do twice the machines sustain 1.8 times the rate, and what grows with them? | 18 nodes |
| Is the aim met, with a machine dead, a region lost and back, and machines joining and leaving? | 36 nodes |

## The runs on the way

The set-up is that of the results, with two controllers and 5.6 million objects for each node. Runs 1 to 5 sent each trade by itself, and the rest used `--bulk`.
Runs 1 to 3 are of the server at `1bf08f20`, and run 8 of `8ab6cad0`. Those between had the changes above as they were made, and others' savings of CPU.
**Only run 3 was checked,** and nothing was wrong. Cores are a node's, of eight.

| Run | Nodes | Offered, for so long | What happened | Settled | Cold within 2 s | CPU each, µs | Cores withheld, usual and worst |
|--:|--:|---|---|--:|--:|--:|---|
| 1 | 9 | 40,000, 60 s | | 40,039 | 100% | 696 | 0.4, 1.6 |
| 2 | 9 | 58,000, 30 s | | 57,832 | 99.46% | 563 | 0.3, 1.7 |
| 3 | 9 | 37,500, 110 s | A region was cut off for 45 s | 36,406 | 95.47% | 670 | 0.3, 2.2 |
| 4 | 18 | 75,000, 190 s | The same | 74,423 | 96.99% | 676 | 0.6, 4.0 |
| 5 | 36 | 150,000, 120 s | Older processors | 59,315 | 38.94% | 1,413 | 1.6, 5.3 |
| 6 | 36 | 150,000, 100 s | The balancer split and moved | 148,288 | 97.39% | 536 | 0.5, 3.9 |
| 7 | 36 | 150,000, 130 s | It was off. A region was cut off for 35 s | 147,266 | 94.60% | 521 | 0.4, 5.2 |
| 8 | 36 | 150,000, 80 s | The largest firm's controller was split only after 70 s | 113,389 | 73.09% | 653 | 0.8, 5.3 |

In the first 32 s of run 7, with nothing moving, everything was in time, and the p50 was about 275 ms.

## Wrong guesses

- **That a region's loss would be the hard part,** since every group is then short of a disk. That path costs 100 to 200 ms, and no more CPU. The return was far worse.
- **That a slow machine looks busy.** Its host also withholds the time in which a thread would wake, and no turn counts that.
- **That a threshold for only a few controllers spares the rest.** With 18 nodes it cost more than the lag did.
- **That controller 0 still held the largest firm** after the balancer had split it. Three of the eight splits by command were wasted on that.

## The machines of the last run

Cores used, idle and withheld, over its first ten minutes. The kernel's counts do not quite add up to eight.

| Node | East | West | North |
|--:|---|---|---|
| 1 | 2.8, 4.0, 0.5 | 3.2, 4.1, 0.2 | 3.4, 3.7, 0.5 |
| 2 | 2.6, 4.2, 1.1 | 2.4, 5.0, 0.2 | 1.9, 5.2, 0.5 |
| 3 | 2.9, 4.4, 0.5 | 2.8, 4.3, 0.6 | 3.0, 2.6, 2.1 |
| 4 | 3.0, 4.2, 0.3 | 3.4, 3.5, 0.9 | 3.2, 3.9, 0.5 |
| 5 | 3.0, 2.4, 2.4 | 3.3, 3.2, 1.2 | 2.9, 4.1, 0.5 |
| 6 | 3.4, 4.3, 0.2 | 3.0, 3.6, 1.2 | 3.1, 4.3, 0.2 |
| 7 | 3.1, 4.4, 0.3 | 2.6, 4.4, 0.3 | 2.8, 4.1, 0.5 |
| 8 | 3.3, 3.6, 0.7 | 2.9, 4.4, 0.4 | 3.3, 3.3, 1.1 |
| 9 | 3.4, 3.5, 0.7 | 3.1, 3.1, 1.8 | 2.8, 4.4, 0.3 |
| 10 | 4.0, 3.7, 0.3 | 3.7, 4.0, 0.4 | 3.1, 4.1, 0.2 |
| 11 | 3.0, 4.4, 0.5 | 2.9, 4.3, 0.3 | 3.1, 4.2, 0.3 |
| 12 | 3.2, 3.8, 0.7 | 2.3, 4.0, 1.5 | 3.0, 4.2, 0.3 |

## What would stop 600,000 a second

This is reckoned from these runs, for about 144 such machines.

1. **The slowest machine.** At any moment the worst of 36 had 2 to 5 cores withheld, and one such spell took three quarters of what ten minutes allow to be late. Four times the machines
   have four times the spells. A lagging node must give up its leads in a second, where the balancer took 45.
2. **Packets.** A program may hop to any node of its region, and moves break the copysets up. So nodes already tick every 8 ms, the longest, for about 25 links each. With 48 nodes in a region
   the writes would rise about fourfold, or the waits would.
3. **One account.** The busiest would be in 15,000 trades a second, and a leader's thread was full at about 35,000 votes. No split divides an object.
4. **Bytes.** 13.8 KB a trade is 8 GB a second between nodes, and 16 KB is 10 GB a second to disks.
5. **The benchmark's check.** Each generator reads all of history, at under 2 million entries a second. Ten minutes would leave 1.4 billion.
6. **An account near its limit.** [On one machine](bad-days.md) the giant settled about 6,000 a second. A quarter of 600,000 is 25 times that.
7. **The largest firm's disks.** It would send 120,000 a second to a few nodes, and is refused when theirs are half full.

The directory was not seen to be a limit, even with every group short.

## What is left

- **Five faults were found here, and [their mends](bad-days.md) have not run on separate machines.**
  - A dead machine was replaced slowly. Six of its replicas were filled at about 9 MB a second each, which is what one sender's pace would give. A copyset leaves few senders, and only leaders send. The other follower could.
  - A controller could not split while it moved, and a move does not end while it is overloaded. That is the likely cause of run 8.
  - A controller that was too large made its three machines count as slow. After run 8 they were nearly empty, and stayed underused for over ten minutes.
  - The balancer did not rest. Its moves made little late once the large controllers were split.
  - The check read the founding ranges, so it had the two largest firms' at about 55,000 entries a second each, long after the other 70 were done.
- **A scan of a range that has been split is slow.** Its owners are asked in turn, and most of what they send is dropped to fit one page.
- **The cause of the last minute's refusals is not proven.** The generator does not keep which limit refused a request.
- The simulator's stores do not read their heads ahead, and no test of its own shows a follower far behind, or a program that keeps away from a node. Only these runs show that they help.

# A cheaper replica

**Programs read a busy replica through a window. Outcomes lie in generations, votes are walked without serde, segments are sorted by digits,
and a large checkpoint puts the next one off.** Offered 70,000 a second, twelve controllers now settle them at 315 to 337 µs each. Without these changes they
settled 57,000 to 66,000, at 383 to 422 µs. **Both aims are missed:** a replica's own cost fell by about a quarter, not by half, and one controller does not take 50,000 a second.

| Each change, on top of the last | Where it should show | µs before → after, in each round | Verdict |
|---|---|---|---|
| 1. Sort a segment by digits, and prefetch its rows (`afcbe80c`) | Stores' jobs | 21.7 → 15.5, 25.8 → 20.8, 25.3 → 20.1 | **5 µs** |
| 2. Old segments leave the cache (`10c13b86`) | Stores' jobs | 15.5 → 17.8, 20.8 → 22.8, 20.1 → 20.7 | None shown, but the yardstick's cache is twice a node's. Nodes spent 4 µs decompressing |
| 3. Outcomes in generations (`ec7151a5`) | Applying | 46.3 → 44.3, 49.7 → 46.3, 50.2 → 45.1 | 2 to 5 µs |
| 4. Votes walked without serde (`6399dabe`) | Applying | 37.6 → 37.3, 41.9 → 33.8 | 0 to 8 µs |
| 5. A read starts all its loads at once (`47972bf1`) | Reads | 10.4 → 9.0, 8.9 → 8.3, 9.4 → 8.9 | About 1 µs |
| 6. The window (`2e5f9dee`) | The cluster, below | 339 → 337, 319 → 316, 330 → 315 | Within the noise. It spares 0.4 suspensions a trade |
| 7. Fewer wasted prefetches, a few more useful ones (`0c80f148`) | Judging | 15.7 → 13.6, 17.2 → 15.5, 15.0 → 14.2 | 1 to 2 µs |
| 8. Fewer copies and allocations (`447d6b62`) | All turns and reads | 57.5 → 57.9, 62.6 → 53.3, 58.3 → 59.2 | None that shows |
| 9. Checkpoints spaced by their size (`34cb3b66`) | Stores' jobs, of one controller | 24.6 → 17.6, 26.3 → 18.8 | **7 µs.** Of twelve, 1 to 4 |

These are from the [yardstick](the-data-path.md#the-yardstick), as `data_path 40000 4 12`, with huge pages. "Applying" is the followers and the leaders' rest. The builds of a round
ran side by side on a heavily loaded machine. The same code differed by up to 15% between them, so few single figures mean much. Changes 1 to 8 together took
turns and reads from 75.1 to 59.2 µs, and jobs from 23.1 to 18.2, in one round.

## The problem

At `1bf08f20` a trade cost 411 µs, at 34,000 a second on 32 cores. The replicas took 173: storage jobs 35, applying 31, judging 26, programs' reads 21, looking ahead 16,
the log's thread 10, appending 10, and six smaller parts. No function took more than 9. Besides, near the limit a program found a replica in its turn
about once a trade, and was suspended.

## On a cluster

One quiet 32-core EPYC VM, release builds, three alternating rounds. The old build is the same tree with the nine changes reverted. Splits were disabled in both.
The runs are short, so these are not sustained rates. No check found anything wrong.

    hopwire bench --scale 0.05 --controllers 12 --rate 70000 --link-delay 30ms --members --tls --bulk --warm-up 5 --seconds 6 --patience 3

| | Settled a second | µs | p50, ms | Found busy, a trade | Largest node, MB |
|---|---|---|---|---|---|
| Reverted | 57,764, 65,934, 57,306 | 422, 383, 419 | 585, 415, 552 | 1.02, 1.03, 1.01 | 1,529, 1,450, 1,530 |
| All but the window | 70,144, 69,813, 70,141 | 339, 319, 330 | 299, 253, 264 | 0.78, 0.57, 0.66 | 1,191, 1,106, 1,163 |
| All | 69,675, 70,321, 69,358 | 337, 316, 315 | 270, 262, 244 | 0.27, 0.24, 0.22 | 1,094, 1,122, 1,123 |

The old build was past its limit, which inflates its cost.

**One controller** was offered 50,000 a second, with `--scale 0.02 --controllers 1 --nodes 3 --node-memory 3GiB`.

| | Settled a second | µs | Bytes written a trade |
|---|---|---|---|
| Reverted | No run ended within 45 s | | |
| All but change 9 | 23,628, 16,816, 17,980 | 389, 518, 516 | 19,563, 21,509, 24,792 |
| All | 13,859, 17,419, 17,248 | 649, 524, 545 | 10,957, 10,768, 11,926 |

That is overload, so it does not say where the limit is. In the yardstick a lone leader takes 19 to 24 µs a trade, before any program reads from it.
So 50,000 a second would fill its thread.

## The design

- **A window** (`controller/src/window.rs`) shows the heads, the proposals, the backlogs and the marks. Each is a `Published` value: its replica reads it with no lock,
  and locks it only to change it. A program uses the window only if the replica is busy, and never at a cut, so a vote validates all that it sees.
  A pending write, a head on the disk and a receipt still go to the mailbox. The simulator reads through windows, but only real processes do so during a turn.
- **Outcomes** were one table, which was walked twice a second and sorted for each checkpoint. They are now saved in order of arrival, in the same encoding.
- **Checkpoints** hold some seconds of outcomes, and came every 16 MB of log, so their cost grew with the square of the rate. Each byte beyond 1 MB now puts the next off
  by eight bytes of log, within the node's budget for logs. A busy replica then has more to replay at a start, which has not been timed.

## What did not pay

**Cheaper compression.** These are 32 MB of the benchmark's own blocks, the best of four passes. A trade has about 3 KB over three replicas, so LZ4 would save 1.5 µs,
for a quarter more disk for ever.

| | zstd 1, kept | zstd −1 | zstd −3 | zstd −8 | LZ4 |
|---|---|---|---|---|---|
| ns a byte | 1.87 | 1.67 | 1.52 | 1.43 | 1.37 |
| Size | 31% | 32% | 37% | 47% | 39% |

**Wrong guesses.** We reckoned that the window would save 9 µs, that starting a read's loads together would save 5, and that change 8 would save 3.
A read of a cold head still waits for a cell and then for its slot, and a program asks for one at a time.

## What is left

Nothing here was built, and the gains are estimates.

1. **One controller's [ceiling is about 37,000](what-limits-the-rate.md#one-controller).** Find out why it settles only a third of what it is offered at 50,000, and whether change 9 makes that worse, as one round suggests.
2. **Look for the receipt through the window.** A first stop at a busy replica still goes through its mailbox.
3. **Hash several entries abreast** (3 µs). It needs a BLAKE3 of our own, and entries whose hashes come late.
4. **One replica compresses and indexes for all** (8 µs, and more traffic between regions). Index merges, which short runs hardly reach, would add to that gain.
5. **The log's thread and the scrubbers** are as they were. Their 15 µs at 34,000 a second is mostly a fixed cost for each second.

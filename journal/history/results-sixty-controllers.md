# On 183 small machines

These runs are of code from before [the join](join.md), which lacked [the fixes and their cost](../what-the-fixes-cost.md). [Today's figures](../../docs/results.md) have their own page.

These runs are of the first design, in which a process was one replica and nothing moved. [Twenty-four machines](results-twenty-four-machines.md) has the rebuild's.

**Sixty controllers settle 40,000 a second for ten minutes, at twice the wait that was aimed at.** The
limit is the one controller that has the largest firm. [The journal](sixty-controllers.md)
tells how it went, and [Sizing](../../docs/sizing.md) what follows.

| Aim, at 40,000 a second | Measured | |
|---|---|---|
| 99.9% within 2 s, for ten minutes | 99.986% of cold and 99.987% of hot | Met |
| p50 within 1.35 round trips, and p99 within 2.5 | Cold 2.06 and 3.95. Hot 2.24 and 4.12 | **Missed** |
| A replica in under 1 GB | 554 MB, and 883 through faults | Met |
| Load 20 million objects in 5 minutes | 11 s | Met |
| Nothing is lost through faults | Nothing wrong in 9.6 million requests | Met |
| A killed leader: 99.9% in 2 s, doubt over in 2 s, the rest within 20% | 100%, 1.5 s, and no rise | Met |
| A lost region: 90% of the rate within 5 s | 1.5 s in one run. 3.4 s in the other, where it did not stay there | **In part** |
| The region comes back | 2 to 31% failed for a minute. Since mended, but [shown only on twelve controllers](#faults-on-twelve-controllers), where 5% were late for a second | **In part** |
| A replica is emptied | Ready in 9 s. On twelve, the busiest controller's cost nothing in one run, and stopped that controller in another | **In part** |
| A sustained rate of 120,000 | 40,000 in a run that was checked, and 52,000 in one that was not | **Missed** |
| 80% of twelve controllers' rate for each | Twelve sustain 44,000, so 24% at best | **Missed** |

## The machines

183 virtual machines of 2 cores (AMD EPYC), and nine generators of 3 cores, in three sites. TLS was on.
**Their processors differ by up to a factor of two, and from one minute to the next:** the busiest
leader's thread took 47% of a core at 44,000 a second, and 88% at 40,000 some 25 minutes before, in
a build only 7% slower. We replaced one machine, the second busiest leader's, whose host was taking a third of its time or
more. The network is a tunnel that uses those same cores. Measured from outside, the machines were 94%
busy at the median. Every row is one run.

```sh
cargo build --profile dist
chrt -R -f 1 hopwire node --name $NAME ...
hopwire bench --url ... --scale 1 --generator $I/9 --region $R --load-only
hopwire bench --url ... --scale 1 --generator $I/9 --region $R --skip-load --start-at $T \
  --seconds 600 --warm-up 10 --report $I.json
hopwire bench --merge *.json --timeline run.jsonl && lab/measure/plot-timeline run.jsonl > run.svg
```

## Ten minutes

`skewed` at `69fa05c`. The link's round trip under that load was 61.2 ms, with a p99 of 91. The check
found nothing wrong in 24,404,471 requests. A transaction took 1,855 µs of CPU and 24.8 messages.

| | Requests | p50 ms | p99 | p99.9 | Within 2 s | Never settled | Attempts |
|---|---|---|---|---|---|---|---|
| Cold | 22,236,054 | 126 | 242 | 371 | 99.986% | 160 | 1.00 |
| Hot | 1,768,128 | 137 | 252 | 373 | 99.987% | 11 | 1.00 |

![The rate and p99 over ten minutes](../plots/ten-minutes.svg)

About 26 ms of a wait is the program's travels and 100 its vote, which lasts as long as the slowest of
four. Both are long because [every machine is nearly full of packets](../packets.md). At 20,000
a second, an earlier build had a p50 of 97 ms.

## The sustained rate

30 s each, on a new cluster. **These runs were stopped before their check.** Waits are cold, from the
median generator.

| Controllers | Offered | Commit | Cold / hot within 2 s, % | p50 / p99 ms | Kept up |
|---|---|---|---|---|---|
| 60 | 44,000 | `69fa05c` | 100 / 100 | 133 / 243 | Yes |
| 60 | **52,000** | `9230d24` | 99.94 / 99.94 | 151 / 363 | Yes |
| 60 | 62,000 | `9230d24` | 96.9 / 95.1 | 161 / never | No: 60,194 settled |
| 12 | 40,000 | `9230d24` | 95.3 / 95.7 | 274 / never | No: 38,522 |
| 12 | 50,000 | `9230d24` | 80.2 / 78.1 | 336 / never | No: 40,797 |

Twelve controllers were measured again at `0650a44`, a `dist` build on other hosts, with six generators and
5 s of warm-up. The runs followed each other on one cluster. **Each was checked, and nothing was wrong.**

| Offered | Cold / hot within 2 s, % | Cold p50 / p99 ms | Link ms | Kept up |
|---|---|---|---|---|
| 32,000 | 100 / 100 | 108 / 141 | 63.8 | Yes |
| 40,000 | 100 / 100 | 125 / 168 | 65.1 | Yes |
| **44,000** | 100 / 100 | 137 / 315 | 66.1 | Yes |
| 48,000 | 86.6 / 82.0 | 157 / never | 66.2 | No: 42,983 settled |

That 40,000 passed here and failed above is down to the hosts and the build, for nothing between those
commits was meant to be faster. So five times the controllers give about 1.2 times the rate. In this workload the
largest firm's share hardly shrinks as the cluster grows: its controller takes part in half of all transactions
among twelve, and a third among sixty. Its leader's thread is full at 17,000 to 23,000 a second.

## Faults at 40,000 a second

At `9230d24`. The two killed leaders were started again after 7 s. The region's 61 replicas were cut
off for 15 s, and its clients turned to the others. Nothing was wrong in 6,200,932 requests.

![The rate and p99 through four faults](../plots/faults-on-sixty.svg)

| Fault | Of those that needed it, within 2 s | Last doubt after | The rest's p99 | 90% of the rate after |
|---|---|---|---|---|
| A leader killed | 100% | 1.2 s | -3% | At once |
| The busiest leader killed | 100% | 1.5 s | 0% | At once |
| A region cut off | 95.4% over 6 s, then all | 3.2 s | | 1.5 s |
| The region back | About 92%, for 55 s | 5.7 s | | |
| A replica emptied, during that | 94.9%. It was ready in 9 s | 16 s | | |

Each row covers the 6 s after its fault. When the killed leaders took the lead back, up to 0.7% of one
second's requests were late.

The busiest controller keeps only 6 s of log, so its returning replica needed the whole archive. Until it
had that, it ran programs on stale data, which in the simulator fails in the same way. `1ef40e7` stops that. **The run that
was to confirm it went worse:**

![The rate and p99 through a region's loss and return](../plots/region-on-sixty.svg)

The rate was back 3.4 s after the cut, but then only 69 to 100% of each second's requests were in time,
to the end of the run. That began during the cut, before the change could act. The build was `release`
and not `dist`, and had longer rests. We did not separate those from the hosts' own swings. The likely
cause is that two replicas of the busiest controller have no room for 40,000 a second, let alone for
sending an archive as well. Nothing was wrong in 3,398,632 requests.

## Faults on twelve controllers

Since then a lagging replica is [sent only what it lacks](../catching-up.md). That was measured on the twelve
controllers above, whose busiest does more at 40,000 a second than the busiest of sixty. A region was cut off for 20 s.

| Offered | Fault | Within 2 s, over the next 6 s | 90% of the rate after |
|---|---|---|---|
| 28,000 | A region cut off | 98.2% | 1.3 s |
| | The region back | 100% | At once |
| 40,000 | A region cut off | 95.1% | 1.8 s |
| | The region back | 99.1% | At once |

The busiest replica had its missing history 4 s after the return, and led again after 9 s. Nothing was wrong in 6,029,217 requests.

![The rate and p99 through a region's loss and return, and an emptied replica](../plots/faults-on-twelve.svg)

**The plot ends in a failure.** A follower of the busiest controller was emptied, and 8 s later nothing that needed
that controller settled any more. Its 1.9 GB took 64 s to send, and the leader grew to 1.5 GB. On other hosts the same
fault, with 550 MB to send, left every request in time. Two causes [were found and mended](../catching-up.md#the-run-that-was-to-confirm-it-found-two-more-faults):
the leader kept log without limit, and admission did not see slow commits.

## An hour at 8,000 a second

Twelve controllers at `69fa05c`, a release build, with their 39 nodes sharing six machines of 5 cores.
The aim names one machine of 32, but ours had no room for 89 GB. The link's round trip was 61.8 ms.
**All 28,794,368 requests settled within 2 s, there was no election, and the check found nothing wrong.**

| Minute | 4 | 10 | 20 | 30 | 40 | 50 | 58 |
|---|---|---|---|---|---|---|---|
| Memory of the average replica, MB | 252 | 341 | 367 | 375 | 381 | 386 | 388 |
| Of the largest | 373 | 410 | 414 | 420 | 444 | 435 | 442 |
| Disk of all replicas, GB | 11 | 19 | 33 | 48 | 62 | 77 | 88 |

- **Memory is nearly flat.** Once the caches are full it creeps up by about half a megabyte a minute.
- **Waits do not grow.** The cold p99 averaged 186 ms over the first five minutes, and 152 over the last.
  The p50 was 100 ms, for those machines were crowded.
- A transaction keeps 3.0 KB of disk over all replicas.
- The busiest replica, with 5.9 GB of history and no log since its checkpoint, restarted in 0.7 s.
- A read at an old identifier took 17 µs in a history of a million entries, and 3 in one of ten. History is [now kept otherwise](../sealed-segments.md).
  That is six times as much and not the same, though no client could tell.

# On twenty-four machines

These runs are of code from before [the join](join.md), which lacked [the fixes and their cost](../what-the-fixes-cost.md). [Today's figures](../../docs/results.md) have their own page.

**`skewed` sustains 120,000 a second once the balancer has had half a minute, and `even` 130,000. The aim was 200,000.** `ed27496` sustained
40,000 and 100,000 on such machines. [The journal](../the-balancer.md) says what the runs taught us.

| Aim | Measured | |
|---|---|---|
| `skewed` sustains 80% of what `even` does | 120,000 kept up and 140,000 did not. For `even`, 130,000 and 160,000. So at least 75%, and probably more | **Not pinned down** |
| 200,000 a second, and 80% of the skeleton's | 120,000 and 130,000. The skeleton carried 180,000 or more | **Missed** |
| At 40,000, a p50 within 10% of the skeleton's, and a p99 within 25% | 12% and 38% above it, on quiet hosts | **Missed** |
| The same rate with a shared rulebook | Tried only at 40,000 | **Not shown** |
| Amending it settles within 2 s, and makes nothing else late | At worst 1.72 s, and all else in time | Met, at 40,000 |
| The balancer gets there within 3 minutes | 100,000 a second were in time after 30 s | Met |
| It then stops moving things | It rests for about a minute, and then begins again | **Missed** |
| A machine with half its processor costs under 15% | 105,000 were in time after the first 10 s | Met, unchecked |
| From 12 machines to 24, and back, with 99.9% in time | Each took about 40 s, and 98.9% were in time | **Missed** |
| 24 machines sustain 1.7 times what 12 do | The rate of 12 was not found | **Not shown** |
| A destroyed machine is replaced within 2 minutes of being given up | In 10 s, with everything in time | Met |

## The machines

24 virtual machines of 8 cores in three sites, and a generator of 8 cores in each. Scale 1, TLS, the release build, and a measured round trip of
62 to 66 ms. **Processors differ, and their hosts were busy:** for each second that a machine worked, its host withheld up to 0.9 more. Every row is one run.

```sh
hopwire init --dir cluster --controllers 60 --hosts-file hosts
hopwire bench --url ... --scale 1 --generator $I/3 --region $R --load-only
hopwire bench --url ... --scale 1 --generator $I/3 --region $R --skip-load --start-at $T --rate $RATE --seconds 30 --patience 3
```

Waits are of cold transactions, from the best region to the worst. The generators began up to 8 s apart in some runs. A run marked *unchecked*
was stopped before its check. The *skeleton* is a program that sends the same messages and syncs the same log, and does nothing else.

## The sustained rate

At `4dae502`, and where the balancer is on, with the change that became `d3dc5f6`.

| Workload | Balancer | Leases | Offered | Seconds | Within 2 s, % | p50 ms | p99 ms | Wrong |
|---|---|---|---|---|---|---|---|---|
| `skewed` | Off | Off | 100,000 | 30 | 67 to 71 | 129 to 170 | Never | Unchecked |
| `skewed` | Off | On | 100,000 | 30 | 67 to 80 | 124 to 373 | Never | Unchecked |
| `skewed` | On, from the first layout | On | 100,000 | 90 | 91 to 93 | 120 to 136 | Never | Unchecked |
| `skewed` | The same cluster, next | On | **120,000** | 50 | 99.999 to 100 | 118 to 135 | 412 to 709 | Unchecked |
| `skewed` | The same cluster, next | On | 140,000 | 30 | 97 to 98 | 134 to 174 | Never | 0 |
| `skewed` | The same, with one node on 4 cores | On | 105,000 | 80 | 94 to 97 | 120 to 144 | Never | Unchecked |
| `even` | Off | On | **130,000** | 30 | 100 | 118 to 140 | 215 to 541 | 0 |
| `even` | Off | On | 160,000 | 20 | 97 | 159 to 220 | Never | Unchecked |
| The skeleton | | | 180,000 | 10 | 100 | 94 to 118 | 169 to 320 | |

In the one region whose seconds we kept, all that was late came in the first 30 s of the third row, and the first 10 s of the fifth and sixth.
The check of the fifth row reads every history from its beginning, so it also shows that the two runs before it conserved money. The balancer split four times.

## Waits at 40,000 a second

| | Commit | Hosts | p50 ms | p99 ms | The skeleton, in turn |
|---|---|---|---|---|---|
| `skewed`, a fixed layout | `93e34e0` | Quiet | 86 to 88 | 111 to 128 | 76 to 78, and 86 to 90 |
| `skewed --shared-rulebook`, 23 nodes, 90 s | Just before `cd06f15` | Busy | 97 to 118 | 148 to 240 | 90 to 108, and 114 to 145 |
| The same on 24, with `--awkward`, 30 s | | Busy | 104 to 129 | 614 to 651 | |

All three were checked. In the last, 98% of transactions used a lease, and the rulebook was amended 14 times: in 1.23 s at the median.

## Growing, shrinking and losing a machine

**From 12 to 24 and back,** at `4dae502`, in one checked run of 230 s at 40,000 a second. Twelve machines joined at once, and the moves were over in 35 s.
In the worst second meanwhile, 22% were in time. Draining all twelve took 40 s, and its worst second had 95%. Up to fifteen replicas moved in two seconds.
Since `cd06f15` only one moves at a time for each six nodes, and **we have not repeated the run**.

**A node was killed and its data deleted,** between two runs at 40,000 a second. It was given up after the usual minute, and its replicas were whole again
10 s later. Everything settled within 2 s, and the worst second's p99 was 469 ms.

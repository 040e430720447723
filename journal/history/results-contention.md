# Results under contention

These runs are of code from before [the join](join.md), which lacked [the fixes and their cost](../what-the-fixes-cost.md). [Today's figures](../../docs/results.md) have their own page.

What [lanes](../../docs/contention.md) cost and gain. At 8,000 a second every workload settles within 2 s, and all but `zipf` meet their aims for the waits. **The aims for overload are missed.**

All the nodes and the generator shared one virtual machine: 32 vCPUs (AMD EPYC), release builds. Each figure is from
**one run of 30 s**. The benchmark's check found nothing wrong in any.
Waits are p50 / p99 in round trips of the measured link, which was 61 ms. Bold misses an aim.

```sh
hopwire bench --scale 0.2 --link-delay 30ms --seconds 30 --workload rewrite
```

Runs marked "half" had 16 vCPUs (`taskset`), while another cluster ran on the rest and the host withheld up to 1.4% of the time.
That lengthens the tails. They are of `d3092bd`, as is all else that names no commit.
"The old node" had lanes too, but ran each replica in a process of its own, on one thread.

## Workloads, at 8,000 a second

At `ab13dcd`, one after another on one cluster, which had the whole machine.

| Workload | Hot (aim for p99) | Cold (aim 1.25 / 2.2) | The old node: hot, cold | Hot within 2 s before lanes (`fdbbe19`) |
|---|---|---|---|---|
| `rewrite` | 3.03 / 4.30 (4.5) | 1.18 / 1.51 | 3.10 / 4.38, 1.16 / 1.61 | 100% |
| `tangle` | 3.02 / 4.21 (4.5) | 1.18 / 1.26 | 3.08 / 4.51, 1.16 / 1.67 | 80.5% |
| `dry` | 3.41 / 5.48 (6) | 1.18 / 1.31 | 3.43 / 5.59, 1.16 / 1.69 | 53.6% |
| `zipf` | 3.43 / **6.02** (6) | All of it is hot | 3.36 / 4.76 | 52.4% |
| `queue` | 3.49 / 5.20 (6) | 1.18 / 1.26 | 3.61 / 5.35, 1.18 / 1.59 | 9.5% |
| `fills` | 3.77 / 5.10 (6) | 1.18 / 4.70, since cold traffic really conflicts | 3.88 / 6.30, 1.17 / 4.89 | 1.1% |

Before [files were synced as they grew](../tails-and-ticks.md), only `dry` met its aim. `rewrite` had a p99 of 4.93 and `tangle` of 4.57 on the whole
machine, and the last three had 7.2 to 9.0 on half of it. The sections that name no commit are from that time, and have not been repeated.

A transaction that has just missed a batch waits for that batch's vote and then for its own, and one that finds an
object it had not named waits for a reservation as well.

## Ceilings

Add `--hot-share 1 --rate RATE`. Two rates were tried for each, on half the machine, so these only bracket the ceiling.
To keep up is to settle 99.9% within 2 s.

| Workload | Kept up with | Waits there | The other rate | The old node, in runs of 8 s |
|---|---|---|---|---|
| `rewrite` | 8,000 | 4.0 / 6.7 | 12,000: 59% in time, and 7,432 a second settled | 6,000 to 6,500 |
| `tangle` | 7,500 or more | 4.0 / 7.2 | 5,000 kept up | |
| `dry` | 6,000 | 5.0 / 8.1 | 10,000: 86%, and 8,793 settled; the generator fell behind | 7,700 |
| `zipf` | 15,000 or more | 4.2 / 8.9 | 10,000 kept up | 14,000 or more |
| `queue` | 2,000 | 3.8 / 6.3 | 3,000: 99.6% | 2,500 |
| `fills` | 750 or more | 3.7 / 5.8 | 500 kept up | 600 |

At three times its ceiling, on the whole machine (`--workload rewrite --rate 32000 --hot-share 0.75 --beside counter:100`):

| Aim | Result | |
|---|---|---|
| What settles stays within 20% of the ceiling | About 5,600 a second, 30% below | **Missed** |
| The rest are told `contended` promptly | 99.9% settled or were told within 2 s | Met |
| Cold traffic does not feel it | 99.9% in time, but it waits **9.5 / 14.1** | **Missed** |
| Other hot objects keep 99.9% in time | The counter kept 100%, at 3.9 / 7.3 | Met |

The generator fell behind in that run. Overload of the other workloads is not measured.

## What other traffic pays

The aim is no more than 10% over `ed27496`. The two were not run in turn, and these waits are in ms.

| Workload | Machine | `ed27496` | Now | CPU µs each, then and now |
|---|---|---|---|---|
| `skewed`, cold | Whole, just before `ab13dcd` | 70 / 93 | 72 / 77 | 2,163 and 968 |
| `even`, cold | Half | 70 / 92 | 76 / **259** | 2,184 and 863 |
| `chain`, cold | Half | 84 / 108 | 79 / **281** | 1,820 and 1,026 |
| `single --rate 22000` | Whole | 117 / 219, at its ceiling of 22,336 | 78 / **307**; it kept up | 871 and 602 |

## The clock, and a lane's node killed

These three ran at once, the first two on eight vCPUs each. At least 99.9% settled within 2 s in each.

| Flags | Result | Aim |
|---|---|---|
| `--rate 0 --beside now-cold:200,now-hot:50`, no link delay | 1.00 attempts cold, 1.02 hot | 1.1 |
| The same with 30 ms links and `--placement homed` | 1.03 and 1.01 | 1.1 |
| `--workload rewrite --fault kill-lane` | Of those that needed the node, p99.9 of 1,278 ms | 2 s |

## Shapes that used to collapse

At `ab13dcd`. Add `--rate 0 --beside SHAPE:RATE`, or run `lab/measure/figures shapes`. The first three ran together, and so did the last two.

| Shape | Offered a second | Settled a second | p50 / p99 | Attempts |
|---|---|---|---|---|
| `counter` | 1,000 | 1,004, and 4 before lanes | 3.54 / 4.39 | 1.00 |
| `price` | 1,000 | 1,012, and 5 before | 3.48 / 4.33 | 1.00 |
| `three-counters` | 1,000 | 999, and 2 before | 2.89 / 3.82 | 1.00 |
| `crossed`, beside `skewed` | 4, at random | 3 | 3.84 / 6.02 | 1.71 |
| `rare-write` beside `slow-reads:200`, homed | 1 | 1 | 4.49 / 5.98 | 1.32 |
| `sum` beside `payments:50`, homed | 2 | 2 | 32.6 / 33.7 | 2.00 |

Every request settled, and all within 2 s but for the sum, of which 65% did. It hops across regions to each of its 30 objects
in turn, meets a payment, and does so again at a cut. A program avoids that by
[asking for the objects together](../../docs/guest-abi.md#reading-many-objects).

`--beside payroll:0.5` pays 10,000 accounts in one transaction, beside `skewed`. It took 1.98 / 2.48 round trips,
and the cold traffic's p99 was 1.59.

## The worst that is left

`cargo run --profile sim -p hopwire-sim --example cliffs -- --rate 2000` tries sixteen patterns of generated programs
in the simulator. These are of the old node. With spread placement all are wholly in time at 2,000 a second. With `--homed --rate 300`,
the sum has a p99 of 2 s. [Writing for contention](../../docs/contention.md#what-a-lane-cannot-do) lists the shapes to avoid.

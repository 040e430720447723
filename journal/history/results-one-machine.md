# Results on one machine

These runs are of code from before [the join](join.md), which lacked [the fixes and their cost](../what-the-fixes-cost.md). [Today's figures](../../docs/results.md) have their own page.

With 30 ms links, six nodes with twelve controllers keep up with **50,000 transactions a second at 434 µs of CPU each**. With no link delay
they keep up with 60,000, at 415. The old node, in which a process was one replica on one thread, sustains 31,000 to 37,600 at
560 to 650 µs. The aim was twice the rate at half the CPU.

All the nodes and the generator shared one virtual machine: 32 vCPUs (AMD EPYC), release builds. Each figure is from **one run of 30 s**,
and **the benchmark's check found nothing wrong in any.** They are of `ab13dcd`, or if marked † of the same changes on a tree ten commits older.
The host had other tenants, so "withheld" gives the share of the vCPUs' time that it gave to them. Near the limit, 1% can decide a run.
To keep up is to settle 99.9% of hot and of cold within 2 s. Waits are p50 / p99 in ms.

| Aim | Result | |
|---|---|---|
| Twice the sustained rate of `ed27496`: 75,200 | 50,000. An earlier commit once kept up with 57,000 | **Missed** |
| At half its CPU a transaction: about 280 µs | 434 | **Missed** |
| At 8,000 a second, half its CPU: 1,081 µs | 968 | Met |
| At 8,000 a second, waits no more than 10% longer | 72 / 77, against 70 / 93 | Met |
| No link delay: no workload slower than in the first version | The same medians within 1 ms, or far better. Only the cold p99 of `even` is longer, 22 against 19 | Nearly |
| No link delay: a p50 under 15 ms at two thirds of the sustained rate | 16 ms at 34,000, which is less than two thirds | **Missed** |
| Three controllers on ten cores, no link delay: 160 µs | 306 | **Missed** |
| One controller takes part in 100,000 a second | 15,000 with all objects on it, and 25,000 as one of three | **Missed** |
| Endless loops, a large deployment and old history cause no election, and raise the others' p99 by under 20% | No election, and no rise | Met |
| The same for a flood | The p99 went from 78 to 200 ms, and there were two new terms | **Missed** |

[Contention](results-contention.md) has its own page, and [the journal](../tails-and-ticks.md) says what was tried. The audit's speed and the
cost of TLS were last measured [on the old node](measurements-of-the-old-node.md).

## The sustained rate

These are fixed rates, each on a new cluster, and not `--find-rate`. The two versions' rows are from different hours and hosts.

```sh
lab/measure/roles target/release/hopwire --scale 0.2 --link-delay 30ms --seconds 30 --rate RATE
```

| Version | Offered | Settled | Kept up | Cold | CPU µs each | Withheld |
|---|---|---|---|---|---|---|
| `ed27496` | 31,000 | 30,963 | Yes | 117 / 232 | 646 | 1.4% |
| `ed27496` | 34,000 | 33,963 | **No**: 99.2% of cold | 135 / 1,532 | 608 | 1.5% |
| Six nodes † | 8,000 | 8,018 | Yes | 72 / 77 | 968 | 0% |
| Six nodes | 45,000 | 44,986 | Yes | 99 / 161 | 462 | 0.5% |
| Six nodes | **50,000** | 49,994 | Yes | 108 / 168 | **434** | 0.2% |
| Six nodes | 56,000 | 54,075 | **No**: 93% | 362 / never | 442 | 3.5% |
| Six nodes † | 59,000 | 51,657 | **No**: 82% | 569 / never | 446 | 1.1% |
| `--nodes 3` | **54,000** | 54,019 | Yes | 106 / 227 | **387** | 0.3% |
| `--nodes 3` † | 62,000 | 55,275 | **No**: 84% | 311 / never | 400 | 0.5% |
| `--nodes 36` | 18,000 | 16,771 | **No**: 94% | 138 / 5,046 | 1,485 | 3.0% |
| `--nodes 36` † | 31,000 | 21,721 | **No**: 47% | 2,294 / never | 1,125 | 0.7% |

No rate was found that 36 nodes keep up with. They are more than the cores, and cost twice what the old node did in the same layout.

On a quieter host, `4515748` and `ed27496` were run in turn. The former kept up with 57,000 once (159 / 514, 436 µs) and failed twice at 60,000.
The latter kept up with 37,000 three times (554 to 571 µs), its `--find-rate` gave 37,600, and at 8,000 it waited 70 / 93 and took 2,163 µs.

## Where the CPU goes

In µs a transaction, in the program + in the kernel, from the runs above.

| Threads | At 8,000 | At 50,000 | Three nodes, at 54,000 | The design's budget |
|---|---|---|---|---|
| `worker` | 542 + 132 | 271 + 30 | 255 + 13 | 225 for these three |
| `storage` | 40 + 26 | 38 + 17 | 38 + 15 | |
| `log` | 28 + 78 | 3 + 8 | 2 + 5 | |
| `http` | 83 + 32 | 54 + 12 | 48 + 9 | 45 |
| The generator, which is not counted | 34 + 21 | 30 + 15 | 31 + 11 | |

## With no link delay

At 8,000 a second, against the first version (`9adc44c`) just before on the same machine. Each version had one cluster for all six.

```sh
lab/measure/compare --rounds 1 --cluster '--controllers 12 --memory 3GiB' --bench '--scale 0.2 --seconds 30' --run WORKLOAD HEAD
```

| Workload | First version: cold, hot | Now: cold, hot | CPU µs each, then and now |
|---|---|---|---|
| `even` | 8 / 19, 8 / 42 | 8 / **22**, 8 / 22 | 1,935 and 1,319 |
| `skewed` | 10 / 26, 1,638 / never | 8 / 13, 8 / 13 | 2,055 and 1,420 |
| `rewrite` | 8 / 14, 8 / 94 | 8 / 13, 9 / 17 | 1,924 and 1,425 |
| `tangle` | 8 / 16, 1,696 / never | 8 / 12, 11 / 17 | 2,152 and 1,436 |
| `chain` | 10 / 40, 10 / 63 | 10 / 17, 10 / 17 | 2,287 and 1,508 |
| `single` | Next to nothing settled | 8 / 12 | 1,266 now |

| `hopwire bench` with | Kept up | Cold | CPU µs each | Withheld |
|---|---|---|---|---|
| `--scale 0.2 --rate 34000` | Yes | 16 / 42 | 649 | 1.5% |
| `--scale 0.2 --rate 51000` | Yes | 24 / 108 | 456 | 0% |
| `--scale 0.2 --rate 60000`, the most that was tried | Yes | 70 / 336 | 415 | 0.1% |
| `--scale 0.02 --controllers 3 --nodes 3 --rate 25000`, all under `taskset -c 0-9` † | Yes | 47 / 346 | **306** | 0.2% |
| The same on `ed27496`, a few minutes before | **No**: 18,977 settled | 399 / never | 385 | 0.3% |
| `--scale 0.02 --controllers 1 --nodes 3 --workload even --rate 15000` | Yes | 9 / 463 | 403 | Not read |
| The same at 25,000 | **No**: 18,257 settled | 946 / never | 431 | Not read |

A lone controller leaves most cores idle. A program cannot read from a replica that is in its turn, so it is suspended and handed that one
object. That happened 1.7 times a transaction at 15,000 a second, and 6.3 times at 25,000.

## Beside a nuisance

`lab/measure/nuisances` runs `skewed` at 8,000 a second with members' tokens, on one cluster with 30 ms links, in this order.

| Beside it | What that got | Cold | New terms |
|---|---|---|---|
| Nothing | | 71 / 79 | 0 |
| A member's 48 endless loops | 4,491 ran out of fuel, and 82,028 were turned away | 72 / 78 | 0 |
| A member's flood of 50,000 a second | All were served | 72 / **200** | **2** |
| A module of 400 large functions, every 10 s | 4 were deployed | 71 / 77 | 0 |
| Six readers of the oldest history | 1,505 pages of half a megabyte | 72 / 77 | 0 |
| Nothing | | 72 / 76 | 0 |

The balancer was on, and a leader that it moves begins a term too. We did not find out whether those two were its doing or elections.
The old history was read from the nodes' files, which the kernel had cached, and not from an archive.

## Runs that the host spoiled

These cannot tell the code's faults from the host's. All but the first fell behind, and all of this version's are †.

| Run | Offered | Settled | Withheld |
|---|---|---|---|
| `ed27496` | 8,000; 38,000 | 8,008, at 2,021 µs; 31,699 | 25%; 16% |
| Six nodes | 72,000 twice; 48,000; 39,000 | 21,320 and 27,293; 47,085; 37,072 | 31% and 18%; 8%; 17% |
| Three nodes; 36 nodes | 76,000; 38,000 | 31,973; 17,348 | 19%; 5% |
| One controller | 70,000; 57,000; 46,000 | 13,111; 14,042; 12,721 | 4%; 7%; 9% |

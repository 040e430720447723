# Results of the joined tree

These runs were made just after [the join](join.md), and were the manual's results until `c4310433`. [Today's figures](../../docs/results.md) have their own page.
The history was rewritten afterwards, so `0da2b0b0`, `4a6b2460`, `c7fddaaf`, `95c0722e` and `8ab6cad0` are not in it, and these runs cannot be repeated on the same code.

## The headline

[Tallyhall's skewed traffic](../../docs/benchmark.md#the-transactions) on twelve controllers, with 30 ms one way between regions, members' tokens and TLS:

```sh
hopwire bench --scale 0.2 --link-delay 30ms --members --tls --find-rate
```

A rate is *sustained* if 99.9% of the cold and of the hot settle within 2 s, in a run of 30 s. These figures are from a quicker form of that search, which steps by 5% from the last result:

```sh
DEV_FLAGS='--memory 3GiB' lab/measure/steps target/release/hopwire 65000 --bulk --threads 4    # singly: --threads 8
lab/measure/steps $LAST_RELEASE 24000 --threads 7
```

All the nodes and the generator shared one virtual machine of 32 cores (AMD EPYC), and one disk. These are plain release builds, in three alternating rounds. Every run was checked, and nothing was wrong.

| Commit | Trades are sent | Sustained, a second | CPU each, µs | Cold p50 / p99, ms | Hot p50 / p99, ms |
|---|---|--:|--:|---|---|
| `0da2b0b0` | With [`--bulk`](../../docs/many-sends.md) | 62,525 | 334 | 276 / 324 | 281 / 328 |
| | | 65,651 | 343 | 324 / 1,081 | 328 / 1,368 |
| | | 65,651 | 327 | 264 / 498 | 266 / 504 |
| | Singly | 62,585 | 353 | 279 / 434 | 281 / 442 |
| | | 65,714 | 346 | 322 / 651 | 326 / 672 |
| The release `383fbcbf` | Singly | 26,460 | 848 | 532 / 664 | 545 / 676 |
| | | 27,783 | 816 | 541 / 721 | 557 / 733 |
| | | 29,172 | 773 | 545 / 664 | 561 / 676 |

- Later fixes have [their own searches](../what-the-fixes-cost.md#since-the-join), which were lower. "This tree" below is `0da2b0b0`.
- The third search with single requests was not made, for lack of time.
- **These rates are 5 to 15% below the best searches of `4a6b2460`,** which used `--find-rate` on another such machine. [Whether the search, the machine or the code is the cause](../what-limits-the-rate.md#the-searches) is not known.
- [The limit](../what-limits-the-rate.md) is the whole machine's CPU and its disk, to which a trade writes 11 KB.
- `scripts/build-trained` makes a profile-guided build, which [takes 9 to 16% less CPU](../what-limits-the-rate.md#a-profile-guided-build).

### Against earlier versions, and the aims

| | The first version, `9adc44c` | `383fbcbf` | This tree | Aim | |
|---|---|---|---|---|---|
| Sustained in bulk, over `383fbcbf`'s in the same round | | | 2.3 to 2.4 times | 5 | **Missed** |
| The same, singly | Under 8,000 a second | 1 | 2.4 times | 3.5 | **Missed** |
| CPU each at that rate, µs | | 773 to 848 | 327 to 353 | 200 | **Missed** |
| Singly at 8,000 a second: cold p50, ms | 250 | 397, 377, 373 | 199, 199 | 200, and then 140 | 200 met |
| There, hot within 2 s | 5.3% | 100% | 100% | | |
| There, CPU each, µs | 2,276 | 2,367, 2,526, 2,467 | 1,078, 1,022 | | |
| A GET at a fresh cut, round trips | | 2.5 | [1.6, simulated](../the-wait.md#a-reads-closed-timestamp) | 1.5 | About met |
| One controller settles, a second | | | [37,000](../what-limits-the-rate.md#one-controller) | 50,000 | **Missed** |
| One lane settles, a second | | 6,000 | [15,400](../a-faster-lane.md) | 20,000 | **Missed** |
| Offered three times a rate that it sustains, it settles | | | [88 to 91% of that rate](results-wide.md) | 90% of its limit | **Not shown** |

The runs at 8,000 are the 6 s with which each search begins. **The first version was not run again:** its figures are from [one run of 8 s](the-first-version.md), without tokens or TLS, which it lacks.
The last four rows are single runs of earlier commits, and their rates were settled past the limit, not sustained. Of the other workloads, [three were no slower](results-wide.md#against-ed27496) at `c7fddaaf` than at `ed27496`. None was compared on this tree.

## Bad days on one machine

Nine nodes and the generator shared 32 cores (AMD EPYC), at **46,000 a second**. That is about 70% of what [six nodes sustain](#the-headline).
The traffic is the headline's, in bulk, on 4 million objects.

```sh
lab/measure/bad-days machine      # or steady, region, join, close, giant, stampede
```

Each row is one run of a release build of `95c0722e`, on a new cluster with nothing split by hand. **Every run was checked, and nothing was wrong** in 19.6 million requests.
A request is *in time* if it settles within 2 s, and the aim is 99.9% of cold and of hot. Each name links to a plot of its timeline.

| Day, and `--seconds` | Measured | |
|---|---|---|
| [Steady](../plots/day-steady.svg), 40 | All were in time, and the slowest took 1.6 s. Cold p50 232 ms, p99 557. The balancer made one split | Met |
| [A machine dies](../plots/day-machine.svg), 115 | The busiest controller's leader was killed. One request of the whole run was late. All its replicas served elsewhere after 69 s, of which 60 are the usual wait | Met |
| [A region is lost](../plots/day-region.svg), 85 | Its nodes were paused for 30 s. Settling fell away for at most 2 s, and from then each second had 99.9% in time | Met |
| It returns, in the same run | For 14 s requests were late or given up. In the worst second 4% were in time, and only 2,000 settled. Over the whole run 4.6% did not settle. The worst firm, the largest, had 12% late. [One possible cause](../bad-days.md#what-is-left) has since been mended | Within the aim of 30 s, but **far worse than the loss** |
| [Three machines join](../plots/day-join.svg), 100 | In the next 25 s, 99.64% of cold and 99.66% of hot were in time. The worst second's p99 was 2.5 s. They brought no cores with them | **Missed** |
| Three then drain, in the same run | 99.98% of each. But `hopwire drain` had not returned when the run ended, 55 s later | Met, **unfinished** |
| The balancer comes to rest | It did not change the map in the last 18 s of the steady run, or in the 21 s after the replacement's moves | Too short to tell |
| [The close](../plots/day-close.svg), 25, with `--rate 8000` | 200,546 trades that came in one second were all settled after 4.8 s. The netting of 800 firms took 622 ms. No other request was late | Met |
| [The giant](../plots/day-giant.svg), 24 | No overdraft, and all cold were in time. Of the giant's own 11,500 a second, 48% were in time, and about as many did not settle | Met for the others, **missed for the giant** |
| [The stampede](../plots/day-stampede.svg), 40 | 57,318 trades were resent, and none settled twice. 42% of 2.3 million receipts were served. In the 20 s after the loss, 30% of cold and 25% of hot were in time. The rate was back after 15 s, but the last second still had under 99.9% in time. The generator was late | **Missed** |

A paused or dead node leaves its cores to the others here, and one that catches up takes theirs. So a loss is easier than on separate machines, and a return harder.

**Growth is missed on one machine,** where the aim is 1.8 times the rate for twice the cores. These are checked runs of `steady --seconds 30` under `taskset`. Neither limit was found,
but the ratio is under 1.5. Two of the virtual cores may share a real one.

| Cores | `--nodes` and `--controllers` | `--scale` | Offered | Settled | Cold and hot in time | CPU each, µs |
|--:|--:|--:|--:|--:|---|--:|
| 16 | 6 | 0.1 | 38,250 | 38,316 | All | 332 |
| 32 | 12 | 0.2 | 56,700 | 51,479 | 89.6% and 83.5%. The generator was late | 483 |

## On separate machines

**36 machines of 8 cores settled 150,000 a second of `skewed` for ten minutes, with 99.9% in time, and went on through a region's loss and return.**
That is one run, of a release build of `8ab6cad0`. **It is unchecked:** the check was stopped after 22 minutes, with the largest firm's history still unread in part.
So *met* below speaks only of rates and waits.

The cluster had 200 million objects among 4,000 firms, in three regions with a round trip of 61 ms. Each region had one more machine for its generator.
All were virtual machines on busy hosts (AMD EPYC), and their network used their own cores. A node had `--memory 14GiB`, and [larger TCP buffers](../../docs/operating.md#machines).

```sh
hopwire init --dir cluster --controllers 72 --hosts-file hosts
hopwire bench --url $URL --generator $I/3 --region $R --scale 1 --accounts 48500 --load-only
hopwire bench --url $URL --generator $I/3 --region $R --scale 1 --accounts 48500 --skip-load \
  --members --bulk --rate 150000 --warm-up 90 --seconds 960 --start-at $T --report part-$I.json
```

**The cluster was prepared.** It had had that load for 80 s, in which only 73% were in time. Eight splits were then made with `hopwire split`, three of them of the
largest firm. In the warm-up a host began to withhold half of one machine's time, and about 450,000 requests were given up before the balancer had relieved it.

![The rate and the p99 through the run](../plots/thirty-six-machines.svg)

| Aim | Measured | |
|---|---|---|
| Ten minutes, with 99.9% of cold and of hot within 2 s | 150,011 a second, with 99.92% and 99.91%. Each minute's cold p50 was 313 to 348 ms, and its p99 403 to 1,049. Nearly all that were late came in one spell of 4 s | Met, narrowly |
| A region is lost: a pause under 5 s, and waits within 2 s by 30 s | It was cut off for 45 s. One second settled only 25,000. The worst had 67% in time, and after 6 s each had 99.9% again. The p50 rose to about 515 ms | Met |
| The same when it returns | No second settled under 126,000. The worst had 87% in time, and after 19 s each had 99.9% again. All its nodes were ready in about a minute | Met |
| A machine dies, with 99.9% in time | A node was killed. In the next 100 s, 99.99% of cold and 99.98% of hot | Met |
| It is replaced with no operator | That began after the usual minute. Two of its eight replicas had their checkpoints 30 s later, and the other six had none when the run ended, after 140 s | **Not finished under load** |
| Machines join or leave, with 99.9% in time | One joined, and got no replica before the end. Two began to drain. From 4 s later, 7% of all trades were refused to the end, and a third of the hot ones. No node lagged. Probably the largest firm had outgrown [its share of a 24 GB disk](../../docs/sizing.md#room-for-the-largest-firm) | **Missed** |
| The balancer comes to rest | It changed the map 140 times in the ten minutes, and rested for about a minute at most | **Missed** |
| Twice the machines sustain 1.8 times the rate | No size's limit was found | **Not shown** |
| Memory and the wait do not grow with history | The wait did not. In the ten minutes a node's memory went from 6.2 GB to 6.5 on average, while receipts gathered | Too short to tell |

Over all 16 minutes, 99.54% of cold and 97.46% of hot were in time. **The worst firm** was the largest, with 97.5%.

**One short run on the same machines was checked, and nothing was wrong** in 8.6 million requests. It offered 150,000 a second for 55 s to a new cluster of 20 million objects,
with nothing split beforehand, and a region was cut off for 20 s. Only 104,000 a second settled, and 68% of cold were in time.

In the ten minutes a trade took 487 µs of the nodes' CPU, 30 messages, 13.8 KB between nodes and 16 KB of writes to disk.

| Of a machine's 8 cores, by `lab/measure/machines` | Least | Mean | Most |
|---|--:|--:|--:|
| Used | 1.9 | 3.0 | 4.0 |
| Of that, by the node itself | 1.2 | 2.0 | 2.5 |
| Idle | 2.4 | 4.0 | 5.2 |
| Withheld by its host | 0.2 | 0.7 | 2.4 |

[The journal](../thirty-six-machines.md) has each machine, and the earlier runs. One of those, on older and busier hosts and with earlier code, settled only 59,000 a second.

## Still older runs

The journal has these for earlier commits. Those lacked fixes that [cost rate and round trips](../what-the-fixes-cost.md), so do not plan by them.

| Subject | Earlier runs |
|---|---|
| Other workloads, light load, and no link delay | [One machine](results-one-machine.md) |
| Transactions that conflict, and the ceiling of a lane | [Contention](results-contention.md) |
| Separate machines | [24 of 8 cores](results-twenty-four-machines.md), [183 of 2](results-sixty-controllers.md) |
| Disk and memory over time | [Long runs](results-long-runs.md) |
| More load than it sustains | [Overload](results-overload.md) |
| Sharded PostgreSQL | [The comparison](results-against-postgresql.md) |

# Measurements of the old node

These are of the design in which a process was one replica on one thread. Other entries rest on them.
[The present figures](../../docs/results.md) have their own page.

The comparison with the first version and the sustained rate are of commit `331a3a3`. The rest is of
`8bb1e5d` unless said. All the nodes and the generator shared one
virtual machine that ran nothing else: 32 vCPUs (AMD EPYC), 125 GB, ext4, Linux 6.18, release builds.
Its host had other tenants, so each section gives the seconds that the vCPUs, all added up, waited
for it. Every run is shown, in the order run. **The benchmark's check found nothing wrong in any.**

These runs are older than lanes. For `rewrite`, `tangle` and the ceiling of rewrites, see
[the results under contention](results-contention.md).

| Aim | Result | |
|---|---|---|
| `even`, `skewed`, `rewrite`, `tangle`: cold p50 of 1.25 round trips | 1.15 at worst | Met |
| `chain`: cold p50 of 1.35 | 1.30 at worst | Met |
| Homed placement: cold p50 of 3 | 2.67 at worst | Met |
| The p99s, attempts, and 99.9% within 2 s | [All inside their bounds](#with-30-ms-links) | Met |
| 8,000 adds a second on one object | All settled, with a p99 of 94 ms at worst. [The ceiling](#the-ceilings-of-one-object) is 20,000, at `4d4ea7f` | Met |
| 1,000 rewrites a second of one object | The ceiling is 10,000, at `4d4ea7f` | Met |
| `tangle` settles as many hot as the first version, and no fewer at twice the load | At least 2,953 against at most 48, and 5,412 at twice | Met |
| Nobody starves: five awkward transactions within 2 s | 1,196 ms at worst | Met |
| With no link delay, nothing slower than the first version | Cold p50 up to 1 ms longer; `rewrite`'s hot p50 is 13 ms against 8 or 9 | **Missed** |
| 40,000 a second sustained | Six runs kept up. In the other, 99.87% of cold settled within 2 s, and not 99.9% | **Missed in one run of seven** |
| 300 µs of server CPU a transaction | 526 to 542 at 40,000 | **Missed** |
| An audit replays 100,000 a second | 145,845 and 125,920 | Met |
| An audit beside the traffic raises p99 by under 20% | -2% at idle priority, +8% at `nice -n 19` | Met |
| TLS and tokens cost under 10% of the sustained rate | 5.2%, 16.7% and 11.9% at `aad67ff`; 3 to 8% more CPU | **Missed in two runs of three** |
| Letters, traces and metrics cost under 5% | 3.8% in the longer run, and 8.2% in the shorter; no more CPU | Met in the longer run, within its noise |

## Against the first version

`9adc44c` (tagged `first-version`) and `331a3a3`, alternately, three times each:

```sh
lab/measure/compare --bench '--scale 0.2 --seconds 8 --patience 3' \
  --cluster '--controllers 12 --link-delay 30ms' first-version 331a3a3
```

The same ran with `--cluster '--controllers 12'`. For `331a3a3` alone it also ran with
`--run 'tangle --rate 16000'`, with `--run 'skewed --awkward'`, and with `--placement homed` and `--run skewed`.

That is 4 million objects and 8,000 offered a second. **The windows are 8 s and not the usual 30, and
clients give up after 3 s and not 10.** Each cluster was loaded once and served the workloads in the
order below. Waits are in ms. "Never" means that too few settled to have that percentile.

Every round took about 210 s. The vCPUs waited 50, 6 and 13 s in the first version's, and 8, 4 and 5 s in
those of `331a3a3`. **So the first round favours `331a3a3` a little.**

### With 30 ms links

At least 99.9% of cold transactions settled within 2 s in every run, and 100% at `331a3a3`.

| Workload | Version | Link | Settled a second | Cold p50 | Cold p99 | Hot p99 | Hot within 2 s, % | CPU µs each |
|---|---|---|---|---|---|---|---|---|
| `even` | First | 61 | 7,775, 7,701, 7,797 | 250, 249, 248 | 324, 313, 313 | never | 6.1, 3.7, 7.4 | 2,192, 2,208, 2,180 |
| | `331a3a3` | 61 | 7,984, 7,992, 8,016 | 69, 69, 69 | 87, 83, 86 | 89, 82, 84 | 100 | 2,018, 1,949, 1,942 |
| `skewed` | First | 61 | 7,452, 7,467, 7,487 | 250, 249, 250 | 676, 668, 684 | never | 5.5, 4.1, 4.9 | 2,332, 2,314, 2,340 |
| | `331a3a3` | 61 | 8,001, 8,016, 8,038 | 69, 69, 69 | 88, 80, 84 | 90, 80, 84 | 100 | 1,949, 1,909, 1,935 |
| `rewrite` | First | 61 | 7,693, 7,724, 7,769 | 249, 248, 249 | 317, 313, 315 | never | 26.2, 25.7, 29.9 | 2,260, 2,183, 2,254 |
| | `331a3a3` | 61 | 8,029, 8,041, 7,979 | 69, 69, 69 | 86, 83, 86 | 214, 212, 216 | 100 | 2,022, 2,001, 2,029 |
| `chain` | First | 61 | 7,675, 7,797, 7,735 | 344, 342, 344 | 418, 408, 414 | never | 3.8, 4.7, 4.6 | 2,595, 2,558, 2,582 |
| | `331a3a3` | 63 | 8,021, 8,056, 8,011 | 82, 82, 82 | 94, 95, 100 | 94, 96, 99 | 100 | 1,655, 1,677, 1,699 |
| `tangle` | First | 61 | 7,678, 7,646, 7,580 | 249, 248, 248 | 313, 313, 326 | never | 0.1, 0.1, 0 | 2,282, 2,254, 2,314 |
| | `331a3a3` | 61 | 7,948, 8,012, 7,974 | 69, 69, 70 | 86, 88, 93 | never | 86.5, 89.5, 85.7 | 2,160, 2,176, 2,191 |
| `single` | First | 61 | 0, 0, 0 | | | never | 0 | |
| | `331a3a3` | 61 | 8,014, 8,019, 7,970 | | | 88, 94, 89 | 100 | 1,881, 1,840, 1,810 |
| `tangle` at 16,000 | `331a3a3` | 63 | 15,880, 15,992, 15,912 | 79, 79, 80 | 148, 132, 200 | never | 75.8, 80.9, 76.0 | 1,211, 1,224, 1,217 |
| `skewed --awkward` | `331a3a3` | 61 | 7,989, 8,066, 7,986 | 70, 70, 70 | 274, 276, 313 | 348, 362, 373 | 100 | 1,952, 2,052, 2,005 |
| `skewed`, homed | `331a3a3` | 61 | 7,958, 8,021, 8,007 | 163, 163, 163 | 238, 238, 238 | 240, 238, 239 | 100 | 2,115, 2,059, 2,054 |

The worst of the three runs in round trips, from the rounded figures above, with the aim in brackets:

| Workload | Cold p50 | Cold p99 | Hot p99 | Attempts, hot |
|---|---|---|---|---|
| `even` | 1.13 (1.25) | 1.43 (2.2) | 1.46 (2.2) | 1.00 (1.1) |
| `skewed` | 1.13 (1.25) | 1.44 (2.2) | 1.48 (2.2) | 1.00 (1.1) |
| `rewrite` | 1.13 (1.25) | 1.41 (2.2) | 3.54 (4.5) | 1.00 (1.2) |
| `chain` | 1.30 (1.35) | 1.59 (2.5) | 1.57 (2.5) | 1.00 (1.1) |
| `tangle` | 1.15 (1.25) | 1.52 (2.5) | never | 2.18 |
| `single` | | | 1.54 | 1.00 |
| `skewed`, homed | 2.67 (3) | 3.90 (5) | 3.93 (5) | 1.00 (1.1) |

The medians need a quiet host. At `8bb1e5d`, in a round in which the vCPUs waited 339 s in 150, `chain` took
1.53 and `tangle` 1.26, and so missed their aims.

| `tangle` | Hot that settled | Hot settled or told `contended` within 2 s, % |
|---|---|---|
| First version | 48, 43, 38 | 5.1, 4.5, 5.7 |
| `331a3a3` | 2,983, 2,953, 3,095 | 100, 100, 100 |
| `331a3a3` at 16,000 | 5,471, 5,582, 5,412 | 100, 100, 100 |

The worst waits of the five awkward transactions, in the order of their names, were 307, 295, 205, 301
and 1,196 ms; then 326, 528, 234, 344 and 958; then 317, 440, 221, 373 and 918. They more than triple the traffic's p99.

### With no link delay

Hot objects gain here too, except at the median of `rewrite`, which is 13 ms in every round against 9, 8 and 8.
In the two quieter rounds the cold medians are level or 1 ms longer, and `rewrite`'s cold p99 is 3 ms longer.
CPU is about level for `tangle`, 3% to 4% more for `skewed`, and 8% to 15% more for `even`, `rewrite` and `chain`.

| Workload | Version | Settled a second | Cold p50 | Cold p99 | Hot p99 | Hot within 2 s, % | CPU µs each |
|---|---|---|---|---|---|---|---|
| `even` | First | 7,954, 8,014, 7,961 | 8, 7, 7 | 17, 17, 21 | 39, 37, 40 | 100 | 1,889, 1,833, 1,845 |
| | `331a3a3` | 7,961, 8,002, 8,059 | 8, 8, 8 | 15, 18, 20 | 15, 17, 20 | 100 | 2,040, 2,028, 2,065 |
| `skewed` | First | 7,821, 7,829, 7,796 | 10, 8, 8 | 26, 20, 19 | never | 67.1, 85.5, 80.7 | 2,035, 2,016, 2,005 |
| | `331a3a3` | 8,055, 7,976, 7,959 | 8, 8, 8 | 14, 16, 14 | 14, 17, 13 | 100 | 2,087, 2,091, 2,061 |
| `rewrite` | First | 8,000, 7,980, 7,962 | 8, 7, 7 | 15, 11, 12 | 94, 92, 90 | 100 | 1,927, 1,875, 1,880 |
| | `331a3a3` | 7,987, 7,973, 7,969 | 8, 8, 8 | 14, 14, 15 | 22, 23, 25 | 100 | 2,101, 2,105, 2,089 |
| `chain` | First | 8,003, 7,960, 8,000 | 11, 9, 10 | 20, 16, 39 | 51, 42, 50 | 100 | 2,230, 2,231, 2,267 |
| | `331a3a3` | 7,945, 8,044, 8,028 | 10, 10, 10 | 21, 17, 19 | 20, 17, 19 | 100 | 2,563, 2,553, 2,568 |
| `tangle` | First | 7,826, 7,805, 7,835 | 9, 8, 8 | 17, 14, 13 | never | 53.0, 63.8, 63.1 | 2,100, 2,053, 2,082 |
| | `331a3a3` | 8,027, 7,977, 7,972 | 8, 8, 8 | 12, 13, 13 | 569, 32, 37 | 100 | 2,078, 2,109, 2,096 |
| `single` | First | 0, 1, 0 | | | never | 0 | |
| | `331a3a3` | 8,013, 7,961, 8,043 | | | 13, 13, 23 | 100 | 2,015, 2,014, 2,019 |

### Again, on the last code

`aad67ff` changed one rule of admission. So the six workloads ran again, alternately, with `--seconds 4`, on a quiet
Intel Xeon of the same size. Nothing was wrong in any run.

| Delay | Workload | First version: cold p50/p99 | `aad67ff` | First version: hot within 2 s, % | `aad67ff` |
|---|---|---|---|---|---|
| 30 ms | `even` | 249/317, 248/330, 248/315 | 68/83, 69/89, 68/88 | 12.5, 16.2, 13 | 100, 100, 100 |
| 30 ms | `skewed` | 249/705, 249/668, 249/676 | 69/88, 69/86, 68/80 | 5.1, 5.8, 5.4 | 100, 100, 100 |
| 30 ms | `rewrite` | 248/313, 248/311, 248/313 | 68/86, 69/90, 68/75 | 29.2, 29.9, 27.1 | 100, 100, 100 |
| 30 ms | `chain` | 342/410, 342/410, 344/410 | 83/109, 83/92, 81/90 | 5.7, 6.3, 5 | 100, 100, 100 |
| 30 ms | `tangle` | 248/315, 248/313, 249/313 | 69/78, 69/80, 68/77 | 0.1, 0.2, 0 | 89.9, 90.1, 91.2 |
| 30 ms | `single` |  |  | 0, 0, 0 | 100, 100, 100 |
| None | `even` | 6/16, 6/22, 6/17 | 6/20, 7/23, 7/24 | 100, 100, 100 | 100, 100, 100 |
| None | `skewed` | 6/15, 6/14, 6/15 | 6/15, 7/17, 7/17 | 100, 100, 100 | 100, 100, 100 |
| None | `rewrite` | 6/14, 6/12, 6/12 | 6/13, 7/13, 6/14 | 100, 100, 100 | 100, 100, 100 |
| None | `chain` | 8/63, 7/19, 7/31 | 8/28, 9/18, 9/22 | 100, 100, 100 | 100, 100, 100 |
| None | `tangle` | 6/13, 6/15, 6/12 | 6/183, 7/12, 7/13 | 72.2, 69.7, 72.1 | 100, 100, 100 |
| None | `single` |  |  | 0, 0, 0 | 100, 100, 100 |

## The sustained rate

At `331a3a3`, each run on a new cluster. To keep up is to settle 99.9% of hot and of cold within 2 s.

```sh
hopwire bench --scale 0.2 --link-delay 30ms --seconds 30 --rate RATE
```

| Offered | Settled | Kept up | Cold p50 / p99 | Link | CPU µs each | vCPUs waited, s in 47 |
|---|---|---|---|---|---|---|
| 34,000 | 34,036 | Yes, all | 130 / 270 | 70 | 608 | 25 |
| 37,000 | 36,960 | Yes, all | 130 / 255 | 70 | 552 | 1 |
| 40,000 | 40,064 | Yes, 99.98% | 142 / 255 | 72 | 531 | 1 |
| 40,000 | 39,956 | Yes, all | 142 / 281 | 72 | 533 | 1 |
| 40,000 | 39,992 | **No**: 99.87% of cold, 99.83% of hot | 147 / 381 | 72 | 542 | 2 |
| 40,000 | 40,021 | Yes, all | 144 / 281 | 72 | 539 | 1 |
| 40,000 | 39,967 | Yes, 99.98% | 145 / 330 | 72 | 541 | 1 |
| 40,000 | 39,937 | Yes, all | 141 / 311 | 72 | 531 | 1 |
| 40,000 | 40,035 | Yes, all | 140 / 272 | 72 | 526 | 0 |

So **40,000 kept up in six runs of seven**, on a quiet host. On an Intel Xeon of the same size, `--find-rate` at `aad67ff`
[confirmed 38,466](results-against-postgresql.md), and failed 45,255.

Earlier commits kept up with 40,000 in [one run](cpu-per-transaction.md) of five. `8bb1e5d` settled 98.9% within 2 s while
the vCPUs waited 17 s in 58, so how much of the gain since is the code's, and how much the host's, is not known.
`108a60c` settled 25,054 to 33,104 a second in three runs of 15 s, the best of them on a quiet host.
`72e8036`, offered 44,000, settled 38,383. At `2f1cbc2`, `--find-rate` confirmed 20,843 at 839 µs.

## The audit

`lab/measure/audit`, and then with `--under 'nice -n 19' --pairs 2`: scale 0.2, 30 ms links, and `skewed`
at 8,000 a second in runs of 15 s. The auditor shares the cluster's cores. The loading of 4 million objects
is audited too, and its time is charged to the transactions.

| Audits beside the workload run under | `chrt --idle 0` | `nice -n 19` |
|---|---|---|
| Cold p99, alone | 91, 90, 92 | 91, 90 |
| Cold p99, beside audits | 93, 89, 86 (**-2.3%**) | 99, 95 (**+7.6%**) |
| Hot p99, alone | 92, 93, 94 | 92, 92 |
| Hot p99, beside audits | 94, 90, 87 (-3.8%) | 100, 96 (+6.4%) |
| Replayed a second, beside the workload | 26,266 at 208 µs | 41,330 at 219 µs |
| Replayed a second, of the idle cluster | **145,845** at 147 µs | **125,920** at 167 µs |
| Transactions in that record | 836,880 | 564,686 |
| vCPUs waited, s | 14 in 134 | 4 in 92 |

The first column was measured again at `aad67ff`, on a quiet Intel Xeon. The idle cluster was replayed at **156,340** a
second. The cold p99 was 83, 76 and 78 ms alone, and 81, 80 and 79 beside audits (**+3.3%** at the median).

An audit at normal priority beside the workload was not measured. At `2f1cbc2`,
[before it was reworked](../the-audit.md#the-second-pass), it replayed 60,020 a second and raised the cold p99 by 52%.

## What TLS and the later features cost

`lab/measure/cost --budget 110 --rate 30000`, once each. It alternates two clusters at scale 0.05 in
runs of 3 s, so its rates are for comparing, and are higher than can be sustained. For the later features
`--without` named `8bb1e5d` built with the calls to letters, trace sampling and the metrics of sends
behind `if false`. No console was open. Rates are in thousands a second, and bold ones fell behind.

| | Runs | Turned at | Best | Servers' µs at 33,150 |
|---|---|---|---|---|
| Plain | 30, 39, **50.7**, 33.2, 33.2, **44.5**, **40.3**, 36.6, 38.4 | 38,458 | 38,412 | 616, 654 |
| TLS and tokens | 33.2, **33.2**, **44.5**, **40.3**, **36.6**, 33.2 | 34,882 (-9.3%) | 33,182 (-13.6%) | 624, 663 (+1.4%) |
| No later features | 30, 39, **50.7**, 33.2, 33.2, 44.5, **49.0**, **46.7**, 44.5 | 46,162 | 44,467 | 601, 609 |
| With them | 33.2, 33.2, **44.5**, 40.3, 42.3, 44.5 | 42,400 (-8.2%) | 44,467 (0%) | 591, 611 (-0.6%) |

The vCPUs waited 12 s in 119, and 5 in 118. The generator, on the same cores, took 8% more CPU with TLS.
**Neither aim is settled by this.** Each staircase turned only once or twice, and the first and last rows are
the same binary with the same settings, yet 10% apart. CPU is steadier, and shows next to no cost for either.

So both were run again for twice as long, at `26275e6`, on a quiet Intel Xeon of the same size, with
`--budget 235 --rate 28000`:

| | Turned at, without / with | Best | Servers' CPU | The busiest thread's |
|---|---|---|---|---|
| TLS and tokens | 36,944 / 32,224 (**-12.8%**) | -13.6% | +3.0% | +3.6% |
| The later features | 42,446 / 40,815 (-3.8%) | 0% | -3.4% | -5.1% |

The later features cost nothing that can be told from noise. The script then had [three faults](../what-tls-costs.md).
With those mended, TLS was measured three more times on that machine, at `aad67ff`, with `--budget 280`:

| `--rate` | Turned at, without / with | Best | Servers' CPU | The generator's |
|---|---|---|---|---|
| 28,000 | 43,466 / 41,215 (-5.2%) | -3.3% | +7.7% | +7.2% |
| 32,000 | 44,970 / 37,481 (**-16.7%**) | -16.9% | +5.7% | +10.4% |
| 32,000 | 43,083 / 37,940 (**-11.9%**) | -12.6% | +2.7% | +5.1% |

So it costs about 11% of the rate, which is twice what it costs in CPU.

Earlier, at `2f1cbc2`, TLS and tokens lost 9%, 39% and 23% of what settled under an overload of 35,000 a second.
The later features, at `21bc596`, were from 21% worse to 11% better, which was noise.

## The ceilings of one object

At `4d4ea7f`, three rounds, each on a new cluster with rising rates. **The windows are 10 s and not 30.**

```sh
bench='--scale 0.02 --seconds 10 --warm-up 1 --patience 3'
lab/measure/compare --bench "$bench" --run 'single --rate 12000' --run 'single --rate 16000' \
  --run 'single --rate 20000' --run 'single --rate 24000' --run 'single --rate 28000' 4d4ea7f
lab/measure/compare --bench "$bench --hot-objects 1 --hot-share 1" \
  --run 'rewrite --rate 6000' --run 'rewrite --rate 8000' --run 'rewrite --rate 10000' \
  --run 'rewrite --rate 12000' --run 'rewrite --rate 14000' 4d4ea7f
```

| `single`: bounded adds | Settled a second | Within 2 s, % | p50 | p99 |
|---|---|---|---|---|
| 12,000 | 11,996, 12,064, 11,969 | 100, 100, 100 | 87, 81, 81 | 130, 97, 213 |
| 16,000 | 15,992, 16,100, 16,020 | 100, 100, 100 | 95, 94, 93 | 134, 194, 173 |
| **20,000** | 20,006, 19,983, 20,005 | 100, 100, 100 | 116, 109, 106 | 188, 319, 158 |
| 24,000 | 21,393, 23,461, 23,189 | 88.1, 99.2, 94.3 | 245, 206, 189 | never, 1,630, never |
| 28,000 | 21,770, 23,576, 22,866 | 74.2, 81.0, 77.6 | 315, 225, 229 | never |

| One rewritten object | Settled a second | Within 2 s, % | p50 | p99 |
|---|---|---|---|---|
| 6,000 | 6,035, 5,990, 5,984 | 100, 100, 100 | 200, 200, 198 | 457, 258, 258 |
| 8,000 | 7,971, 7,990, 7,971 | 100, 100, 100 | 208, 205, 204 | 317, 307, 350 |
| **10,000** | 10,047, 10,014, 10,000 | 100, 100, 100 | 222, 220, 218 | 391, 387, 373 |
| 12,000 | 11,301, 11,398, 10,991 | 93.6, 94.1, 92.7 | 385, 356, 440 | never |
| 14,000 | 11,383, 11,609, 10,912 | 79.8, 80.6, 80.2 | 477, 520, 618 | never |

So one object keeps up with **20,000 bounded adds a second, or 10,000 rewrites**, and in no run with a fifth
more. Above that, what settles levels off and does not collapse. The vCPUs waited 91, 11 and 2 s in the
rounds of `single`, of 90 s with the run below, and 9, 10 and 1 s in those of rewrites, of 76 s.

## Nobody starves

At `4d4ea7f` too, with one rulebook that every transaction reads. All the traffic settled within 2 s.

```sh
lab/measure/compare --run 'skewed --awkward' --bench '--scale 0.02 --hot-objects 40 --rate 8000
  --seconds 7 --warm-up 1 --patience 3 --shared-rulebook' 4d4ea7f
```

| | Worst wait |
|---|---|
| The exact balance of the busiest account | 317, 301, 367 |
| A change to its credit limit | 259, 246, 266 |
| A large debit on a nearly empty, busy account | 565, 332, 569 |
| A write to the rulebook | 319, 313, 430 |
| A sweep of 200 accounts, on all 12 controllers | 983, 1,049, 852 |
| The traffic's cold p99 (its p50 was 78) | 399, 420, 504 |

An earlier run, just before `f56a59c` and on a machine so busy that the generator was late, **missed**: a
write to the rulebook took 3.1 s, and 0.5% of the traffic took over 2 s.

## Each mechanism on its own

The journal times each against the commit before it and against the first version:
[one round trip and homed placement](../one-round-trip.md),
[shared adds, bookmarks and barriers](../adds-share-an-object.md), and
[queues, finishing at the owner and loans](finishing-at-the-owner.md).

# The sustained rate, against the release and the first version

**Finding.** `38ee68dc` sustains a median of 66,000 trades a second with a request for each, and 80,200 in bulk. That is about 1.3 times the release `c4310433`, where the aims are 1.7 and 2.
The profile-guided build sustained 92,800 in bulk. The first version, `9adc44c`, sustains 100 to 150. Every run was checked, and nothing was wrong.

| Medians of three | `c4310433` | Now | Aim | |
|---|--:|--:|--:|---|
| Sustained with a request for each trade, in turn with `f3a44487` | 51,701 | 69,284, or 1.34 times | 1.7 times | **Missed** |
| The same for `38ee68dc`, on another machine | | 65,985, or 1.28 times | 1.7 times | **Missed** |
| Sustained in bulk, not in turn | [60,000](the-rate-after-compression.md) to [63,000](the-rate-after-bundles.md) | 80,205, or about 1.3 times | 2 times | **Missed** |
| CPU for a trade in bulk, µs | 353 | 302 | 240 | **Missed** |
| The same in the profile-guided build | | 254 | 200 | **Missed** |
| Written to disk in bulk, KB | 12 to 13 | 3.8 | 4 | Met. With a request for each trade it is 4.0 to 4.2 |
| The same with random keys, KB | | 4.6 | 5 | Met |
| Sent between nodes, KB | 8.0 | 5.4 | 4.5 | **Missed** |
| One controller sustains | [34,000 for 12 s](the-rate-after-bundles.md#one-controller) | 34,000 in one run of three | 60,000 | **Missed** |
| The median wait at 8,000 a second, ms | 199 | 200 | No longer | Met, to within the 1% by which waits are rounded |
| The largest node at the sustained rate, MB | 2,112 | 2,245 | 1.4 times | Met |

## Method

There were four comparisons. Each had a new virtual machine of 32 cores (AMD EPYC) that ran nothing else, and ran its two sides in turn, three times each.
Builds are plain release builds unless they are called profile-guided. Each build was its own load generator, so a gain includes any gain in the generator, which shares the cores.

```text
hopwire dev --dir DIR --controllers 12 --link-delay 30ms --tls --memory 3GiB
hopwire bench --url URL --scale 0.2 --members --threads 8 --rate RATE --seconds 30           # a request for each trade
hopwire bench --url URL --scale 0.2 --members --threads 5 --bulk --rate RATE --seconds 30    # in bulk
```

A search takes the steps of `lab/measure/steps`. It loads a new cluster, offers 8,000 a second for 6 s, and warms up for 12 s at its first rate. It then makes runs of 30 s, 5% apart, until one has kept up and its neighbour above has not.
The second and third searches began at the result of the one before.

In the tables, a step that missed has the percentages of cold and hot that were in time, and † if the generator fell behind. The other columns are of the best step that kept up.
"Withheld" is the processor time that the host kept from the machine, over all its cores.

## The final code

Both kinds of search ran on `38ee68dc`.

| Search | Warm-up | Steps | Sustained | CPU, µs | Cold p50, p99, ms | Hot p50, p99, ms | Disk, KB | Sent, KB | Largest node, MB | Withheld, s |
|---|---|---|--:|--:|---|---|--:|--:|--:|--:|
| Singly 1 | 88.5, 74.8 † | 65,985; 69,284 (99.59, 98.9) | 65,985 | 345 | 332, 524 | 340, 602 | 4.0 | 5.5 | 2,105 | 31 |
| Bulk 1 | Kept up | 72,748; 76,385; 80,205 (99.78, 99.45) | 76,385 | 303 | 322, 420 | 326, 469 | 3.8 | 5.4 | 2,215 | 3 |
| Singly 2 | Kept up | 65,985; 69,284; 72,748; 76,385 (88.8, 79.8 †) | 72,748 | 333 | 348, 942 | 362, 1,384 | 4.0 | 5.5 | 2,259 | 3 |
| Bulk 2 | Kept up | 76,385; 80,205; 84,215 (97.6, 93.9) | 80,205 | 290 | 324, 485 | 328, 590 | 3.8 | 5.4 | 2,223 | 1 |
| Singly 3 | 88.2, 77.3 | 72,748 (93.7, 85.5); 69,284 (99.09, 97.7); 65,985 | 65,985 | 340 | 315, 442 | 322, 487 | 4.2 | 5.5 | 2,249 | 4 |
| Bulk 3 | 99.90, 99.78 | 80,205; 84,215 (99.77, 99.42) | 80,205 | 302 | 342, 913 | 350, 1,171 | 3.9 | 5.5 | 2,253 | 1 |

## Against the release

`c4310433` ran in turn with `f3a44487`, with a request for each trade. `38ee68dc` came later, and adds [a leader's ration](a-leaders-ration.md) and some changes to the balancer and to lanes. It was not run in turn with the release, for lack of time.

| Search | Warm-up | Steps | Sustained | CPU, µs | Cold p50, p99, ms | Disk, KB | Sent, KB | Largest node, MB | Withheld, s |
|---|---|---|--:|--:|---|--:|--:|--:|--:|
| Release 1 | 62.1, 47.0 | 57,000 (99.84, 99.61); 54,286 | 54,286 | 388 | 258, 365 | 17.8 | 8.0 | 2,113 | 2 |
| New 1 | Kept up | 62,842; 65,985; 69,284; 72,748 (92.2, 83.3 †) | 69,284 | 336 | 334, 659 | 4.0 | 5.5 | 2,265 | 2 |
| Release 2 | 99.896, 99.73 | 54,286 (88.8, 81.0); 51,701 | 51,701 | 400 | 249, 301 | 17.4 | 8.0 | 2,112 | 1 |
| New 2 | 99.79, 99.47 | 69,284; 72,748 (98.1, 95.1) | 69,284 | 330 | 330, 532 | 3.9 | 5.5 | 2,110 | 1 |
| Release 3 | Kept up | 51,701; 54,286 (97.5, 95.4) | 51,701 | 391 | 258, 389 | 11.7 | 8.2 | 1,862 | 4 |
| New 3 | 89.9, 76.9 | 69,284 (90.6, 83.3); 65,985 (99.43, 98.6); 62,842 | 62,842 | 361 | 322, 451 | 4.3 | 5.6 | 2,245 | 5 |

The manual gave these figures for `e242c809` until now. It sustained 51,701, 57,000 and 57,000, at 410, 372 and 390 µs, with a cold p50 of 259, 260 and 291 ms and a p99 of 705, 606 and 872.
At 8,000 a second it took 1,133, 1,035 and 1,093 µs, with a p50 of 199 to 200 ms and a p99 of 205 to 206.

## The profile-guided build

Both builds are of `9928dfd6`, and ran in bulk. `scripts/build-trained` took ten minutes, with Debian's `llvm-22`.

| Search | Warm-up | Steps | Sustained | CPU, µs | Cold p50, p99, ms | Withheld in the pair, s |
|---|---|---|--:|--:|---|--:|
| Plain 1 | 86.5, 71.1 † | 80,205 (86.7, 72.9 †); 76,385 | 76,385 | 320 | 354, 1,073 | 46 |
| Guided 1 | Kept up | 88,426; 92,847; 97,489 (86.2, 72.3 †) | 92,847 | 261 | 352, 1,130 | |
| Plain 2 | 90.0, 77.3 | 76,385 (88.5, 76.2); 72,748 (97.0, 93.5); 69,284 | 69,284 | 330 | 317, 440 | 160 |
| Guided 2 | Kept up | 92,847; 97,489 (88.3, 75.3) | 92,847 | 254 | 358, 578 | |
| Plain 3 | Kept up | 69,284; 72,748; 76,385 (95.6, 89.1) | 72,748 | 328 | 332, 553 | 12 |
| Guided 3 | 98.4, 95.5 | 92,847; 97,489 (99.02, 97.8) | 92,847 | 254 | 362, 578 | |

By the medians it sustains 1.28 times as much, with 23% less CPU for a trade. We had expected the [9 to 16% of earlier code](what-limits-the-rate.md#a-profile-guided-build). Two things may flatter it:

- It is trained mostly on this same workload, at a twentieth of the scale. Other programs may gain less.
- The plain build did worse here than `38ee68dc` did on its machine. Against those searches the gain would be 1.16 times.

## Light load

These are the 6 s at 8,000 a second with which each search begins.

| Build | CPU, µs | Cold p50, ms | Cold p99, ms | Largest node, MB |
|---|---|---|---|---|
| `c4310433` | 1,034, 1,015, 1,134 | 200, 199, 199 | 218, 205, 205 | 1,096 to 1,146 |
| `f3a44487`, in turn with it | 1,154, 1,161, 1,218 | 200, 200, 200 | 208, 207, 207 | 1,335 to 1,342 |
| `38ee68dc` | 1,316, 1,119, 1,144 | 201, 199, 199 | 217, 210, 225 | 1,338 to 1,391 |
| `38ee68dc`, in bulk | 1,170, 1,219, 1,145 | 200, 201, 200 | 207, 208, 208 | 1,338 to 1,370 |
| `9928dfd6`, in bulk | 1,216, 1,262, 1,209 | 201, 201, 200 | 211, 226, 221 | 1,333 to 1,376 |
| The same, profile-guided | 869, 867, 884 | 199, 199, 199 | 208, 207, 206 | 1,331 to 1,358 |

## Against the first version

`9adc44c` has no TLS or tokens, so both sides ran without them, by `lab/measure/compare --bench '--scale 0.2'`. It ran in turn with `9928dfd6`, except for the rates of 150 and 250, which ran on another machine.

| Version | Offered a second | Hot in time, % | Cold in time, % | Cold p50, ms | Cold p99, ms | CPU, µs |
|---|--:|---|---|---|---|---|
| First | 50, for 30 s | 100, 100, 100 | 100 | 245 to 246 | 307 to 309 | 19,308 to 21,732 |
| First | 100, for 30 s | 100, 100, 100 | 100 | 245 | 307 | 14,742 to 15,240 |
| First | 150, for 30 s | 84.7, 100, 98.1 | 100 | 245 to 246 | 307 to 309 | 12,866 to 15,683 |
| First | 250, for 30 s | 75.5, 68.6, 68.2 | 100 | 245 to 246 | 307 to 309 | 11,285 to 14,090 |
| First | 8,000, for 10 s | 5.0, 5.3, 5.3 | 99.9 | 254, 252, 250 | 700, 688, 696 | 2,216, 2,294, 2,330 |
| `9928dfd6` | 8,000, for 10 s | 100, 100, 100 | 100 | 199, 211, 199 | 205, 244, 205 | 1,057, 1,327, 1,115 |

The host withheld 34, 126 and 7 s in the three rounds that have both versions. The first version's limit is conflict on the hot objects, and not CPU: it settles about 7,500 of 8,000 a second, nearly all cold.
So the ratio of sustained rates, over 400, mostly measures [adds that share an object](adds-share-an-object.md). Under the same load a trade takes half the CPU.

## One controller, and random keys

These ran on `b3d5e773`, each on a new cluster, with `--node-memory 3GiB --link-delay 30ms --members --tls --bulk`. The host withheld 136, 108 and 22 s in the three rounds, so they are poor evidence of a limit.
One controller had `--scale 0.02 --controllers 1 --nodes 3 --warm-up 4 --seconds 12`. Random keys had `--scale 0.2 --random-keys --threads 5 --warm-up 8 --seconds 30`.

| | Offered | Settled | Cold in time, % | Hot in time, % | CPU, µs | Disk, KB | Sent, KB |
|---|--:|---|---|---|---|---|---|
| One controller | 34,000 | 28,856, 33,021, 30,461 | 85.7, 100, 91.9 | 68.3, 100, 79.6 | 205, 184, 191 | 2.9 to 3.0 | 1.1 |
| One controller | 40,000 | 27,194, 28,444, 33,291 | 66.6, 69.7, 82.4 | 47.4, 50.4, 62.1 | 232, 228, 178 | 3.0 to 3.1 | 1.1 |
| Random keys | 63,000 | 56,260, 60,858, 62,988 | 84.9 †, 96.5, 100 | 70.2, 92.7, 100 | 399, 361, 348 | 4.6, 4.6, 4.7 | 6.7, 6.3, 6.2 |

## Why the aims are missed

| Miss | Cause | What was tried |
|---|---|---|
| The rates, and a trade's CPU | [The machine is full](the-machine-is-full.md), so the rate rises only as a trade gets cheaper. [The profile is flat](cpu-of-a-trade.md#where-the-time-went): apart from `memmove`, no function has 2%. Compression freed the disk, and costs CPU | [Fewer wake-ups, huge pages and one pass over a send](cpu-of-a-trade.md), [fewer merges](fewer-merges.md) and [bundles](messages-of-a-trade.md) were kept. Pinning, spinning and more workers gained nothing. Longer ticks and longer rows of programs cost too much elsewhere. Judging prepares in place was reckoned at 3% at most, and was not built |
| Bytes between nodes | Hops, prepares and results are most of them, and are as large as they were | Compressed entries and bundles were kept. Compressing links was [rejected](messages-of-a-trade.md#what-was-not-built), because a length would tell a watcher about others' objects |
| One controller | A leader judges, applies and compresses on [one thread](fewer-merges.md#on-the-whole-machine) | Checkpoints are now compressed elsewhere. Judging and applying were not moved |

## What got worse, and what is not known

- At 8,000 a second a trade takes 12% more CPU than in the release, and the largest node takes a fifth more memory.
- The median wait at the sustained rate is about 330 ms, where the release has 258 at its lower rate. The two were not compared at one high rate.
- **One controller may have grown slower.** The release kept up with 34,000 in three runs of three, on a quieter machine. They were not run in turn here.
- A new cluster is often late in its first 12 s at a rate that it then sustains. That is so for the release too, and has not been traced.
- The sustained rate with random keys was not searched for. Other workloads and a TypeScript program were not compared with the release.

# The sustained rate after compression

**Finding.** In bulk, `938bef92` sustains 1.22 times the rate of `c4310433`, where the aim is twice. The disk is no longer near its limit, and a trade's CPU has fallen by only 8%.
The gains of [the disk's changes](compressing-the-disk.md) and of [those to the CPU](cpu-of-a-trade.md) were not told apart in this measurement.

| Medians at the sustained rate | `c4310433` | `938bef92` | Aim |
|---|--:|--:|--:|
| Trades a second | 60,000 | 72,930 | 120,000 |
| CPU for a trade, µs | 353 | 326 | 240 |
| Written to disk, KB | 12.0 | 4.3 | 4 |
| Sent between nodes, KB | 7.9 | 5.8 | 4.5 |
| The largest node, MB | 2,191 | 2,161 | 3,070 |
| The median wait at 8,000 a second, ms | 200 | 200 | 200 |

## Method

Plain release builds ran in turn, three times each, on one machine of 32 cores (AMD EPYC). The new build was the generator for both.

```text
hopwire dev --dir DIR --controllers 12 --link-delay 30ms --tls --memory 3GiB
hopwire bench --url URL --scale 0.2 --members --bulk --threads 5 --rate RATE --seconds 30
```

Each search began a new cluster, ran 8,000 a second for 6 s, and warmed up for 12 s. It then took steps of 5 or 10%, as `lab/measure/steps` does, for at most four minutes. All 29 steps were checked, and nothing was wrong.

| Search | Steps, with the percentage of cold in time if any was late | Sustained | CPU, µs | Disk, KB | Cold p50 and p99, ms |
|---|---|--:|--:|--:|---|
| Old 1 | 60,000 (84.3, with a late generator), 54,422, 57,143 | 57,143 | 385 | 15.0 | 279, 350 |
| New 1 | 72,930 (98.9), 66,150, 69,458 | 69,458 | 341 | 4.6 | 326, 496 |
| Old 2 | 57,143, 60,000, 66,150 (99.76), 63,000 (97.4) | 60,000 | 353 | 11.7 | 272, 688 |
| New 2 | 69,458, 72,930, 80,406 (88.9) | 72,930 | 326 | 4.3 | 324, 684 |
| Old 3 | 60,000, 63,000 (92.7) | 60,000 | 347 | 12.0 | 264, 500 |
| New 3 | 72,930, 76,577 (99.61) | 72,930 | 322 | 4.3 | 326, 473 |

The machine's host withheld 50 s of processor time in the first search, 10 s in the second, and under 6 s in the rest.

## What got worse

- At 8,000 a second a trade takes 1,107 to 1,177 µs, for 1,076 to 1,094, and the largest node takes 1,370 MB, for 1,100.
- All three of the new code's warm-ups missed 99.9%, against one of the old code's. They were at higher rates, and the cause was not traced.

A request for each trade, random keys, one controller and the profile-guided build were not measured here.

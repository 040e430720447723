# The sustained rate after bundles

**Finding.** In bulk, `c14184de` sustains a median of 80,400 trades a second, and `c4310433` at least 63,000. That is at most 1.28 times, where the aim is twice. The disk's aim of 4 KB is met, and those of 240 µs and 4.5 KB sent are not.

Plain release builds ran in turn, three times each, on one machine of 32 cores, as in [the measurement before](the-rate-after-compression.md#method). This time each build was its own generator, and there was no step at 8,000 a second.
Every run was checked, and nothing was wrong. Two of the old build's searches ran out of time before a step failed, so theirs are lower bounds.

| Search | Sustained | CPU, µs | Disk, KB | Sent, KB | Other steps, with the percentages of cold and hot in time | Withheld by the host, s |
|---|--:|--:|--:|--:|---|--:|
| Old 1 | 63,000 or more | 354 | 12.1 | 7.9 | 60,000 | 20 |
| New 1 | 76,576 | 310 | 3.9 | 5.5 | 72,930; 80,405 (97.8, 95.3) | 17 |
| Old 2 | 60,000 | 363 | 14.1 | 8.1 | 66,150 (89.4, 80.1); 63,000 (86.7, 77.7) | 280 |
| New 2 | 80,405 | 305 | 3.9 | 5.5 | 76,576; 84,426 (67.0, 53.0, with a late generator) | 141 |
| Old 3 | 63,000 or more | 341 | 13.1 | 7.9 | 60,000 | 76 |
| New 3 | 80,405 | 299 | 4.0 | 5.4 | 84,426 (90.9, 80.3) | 45 |

Each search began with 12 s on a new cluster, at its first rate, and all six of those missed. The old build had 97.2, 26.3 and 94.2% of cold in time, and the new one 98.3, 99.2 and 83.3%.

## One controller

```text
hopwire bench --scale 0.02 --controllers 1 --nodes 3 --node-memory 3GiB --link-delay 30ms --members --tls --bulk --rate 34000 --warm-up 4 --seconds 12
```

| Run | Cold and hot in time | Settled a second | CPU, µs | Withheld by the host, s |
|---|---|--:|--:|--:|
| Old 1 | All | 34,946 | 186 | 0.2 |
| New 1 | All | 33,941 | 168 | 0.1 |
| Old 2 | All | 33,789 | 191 | 0.1 |
| New 2 | 54.2%, 40.0% | 24,030 | 281 | 12.6 |
| Old 3 | All | 34,038 | 190 | 0.1 |
| New 3 | All | 33,114 | 185 | 0.2 |

[An earlier run](fewer-merges.md) had suggested that one controller has grown slower. These neither show that nor rule it out, since only the run that missed had time withheld.
Both agree that a lone controller in overload settles far less than its limit. [The cause was found later](a-leaders-ration.md).

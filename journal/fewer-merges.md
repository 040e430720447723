# Fewer merges, and cheaper pages

**Large runs are merged sixteen at a time, the pages of short-lived runs are compressed at level -1, and checkpoints are compressed off the replica's thread.**
A store's jobs then take a third less processor time, and write 15% less. `FORMAT` stays 17, and no file has a new form.

| Change, on top of the last | Jobs, µs | The replica, µs | Written, bytes | The replica with little memory, µs | |
|---|--:|--:|--:|--:|---|
| None | 25.0 | 11.9 | 1,248 | 91.9 | |
| 1. Sixteen runs in one merge | 20.0 | 12.4 | 979 | 96.8 | Kept |
| 2. A row's lengths are read without serde | 20.0 | 12.5 | 979 | 92.7 | Kept |
| 3. Pages of short-lived runs at level -1 | 16.3 | 12.3 | 1,059 | 79.3 | Kept |
| At level -5, in place of 3 | 14.9 | 12.4 | 1,123 | 78.5 | Not kept: it gives back most of the bytes |
| Segments at level -1, in place of 3 | 19.2 | 12.6 | 1,012 | | Not kept: those bytes stay for ever |

These are for one transaction on one replica, with random keys. The builds are `--profile trial`, and ran side by side on a busy AMD EPYC machine, once each, with a RAM disk.

    store_costs DIR traffic 560000 2000 random      # 36 segments, so two merges of sixteen
    store_costs DIR traffic 150000 48 random        # little memory: a third of the heads fit

Two clusters also ran side by side on ten cores for 80 s, with one controller each and segments of 16 MiB. The stores' threads fell from 109 µs a trade to 74, and the whole from 397 to 363.
The cold p99 fell from 403 ms to 313. That pair includes the changes to the scrubber and to checkpoints below.

    hopwire dev --controllers 1 --nodes 3 --threads 2 --link-delay 30ms --tls --memory 500MiB
    hopwire bench --url URL --scale 0.02 --members --bulk --random-keys --rate 8000 --seconds 80

## The problem

Near its limit [the machine is simply full](the-machine-is-full.md), and the stores' threads take a seventh of it. In a profile with random keys, two thirds of their time was zstd.
Merges took a quarter, since they decompress and compress every page again, and the scrubber an eighth.

## Sixteen at a time

Four runs of one length were merged into one, so a row was written for its segment, for four, for sixteen, and so on. A merge of sixteen runs gives the same file as five merges of four.
So large runs now skip the first step, and nothing else changes: a damaged run is still made again through merges of four, and `c4310433` merges whatever it finds.

- **Only runs of 4 MiB in all wait.** Small ones are cheap to merge, and a quiet store should keep few files.
- **Later steps stay at four.** A look for an absent key asks every run's filter, and this already adds six runs of each kind on average. That is the 0.5 µs that the replica loses.
- **If the sixteen would span too long a time or too many keys,** they are merged in fours as before.
- **The rule reads only what all replicas have alike,** so they still come to the same runs, and can repair each other.
- A merge keeps its inputs in order of their keys, where it used to compare all of them for each row. A walk begins by reading two pages, and not sixteen, since a store that warms its heads begins many.

A short benchmark flatters this change, because it ends before the first merge. The table above has two.

## Level -1

On a page of 4 KB, zstd spends two fifths of its time on codes for single bytes, and level -1 builds none. We first used it for every page of a short-lived run.
A test with objects of 60 KB of random letters then found their pages stored plain, a third longer than before. So pages of 8 KB or more keep level 1.

## Beside an older node

Until protocol 27 is in force, a node leaves its runs plain and merges them in fours. So it has the same files as a peer of `c4310433`, which could
[never finish repairing](compressing-the-disk.md#what-we-got-wrong) a small run from a copy in the other form. Before this, compressed runs were written at once.

## The scrubber

It used to decompress every block. For a run it now checks only the CRC of the stored bytes, which finds whatever has changed since they were written.
History is still unpacked and hashed, because a block that was wrong from the start must be found while peers have it. A run can always be made again.

## Checkpoints

On an idle machine with one controller, some turn took 42 to 66 ms in every two seconds. Three quarters of a checkpoint's time in the turn was zstd, and the maintainer now does that part.
It saves no processor time.

## Light load, and a restart

In a pair of clusters with three nodes, at 2,000 trades a second, a trade took 1,060 µs against 1,092, and the largest node 815 MB against 837.
So most of [the memory that larger segments cost](the-rate-after-compression.md#what-got-worse) remains. The likely cause is the open segment's blocks, which stay in the cache, within its budget.

A node with three replicas, a million objects and segments of 64 MiB was killed three times under 8,000 trades a second, on a busy machine. Its replicas were running 0.9 to 1.1 s after its start,
had applied as much as before after 1.0 to 1.9 s, and were ready after 6.7 to 6.8 s. The last is as it was before compression.

## On the whole machine

`dca8c0ab`, which has many other changes too, ran once for each row on 32 vCPUs, in bulk. It was a `--profile trial` build, so these are not sustained rates, and none kept up. Nothing was wrong.

| | Offered | Settled | Cold in time | CPU, µs | The stores' threads | Written, KB |
|---|--:|--:|--:|--:|--:|--:|
| The headline, for 24 s | 66,000 | 54,888 | 82% | 444 | 54 | 4.4 |
| With `--random-keys` | 66,000 | 58,988 | 88% | 428 | 47 | 5.2 |
| One controller, for 12 s | 34,000 | 22,762 | 63% | 338 | 43 | 3.6 |
| | 40,000 | 17,157 | 32% | 467 | 44 | 4.2 |
| | 46,000 | 15,655 | 26% | 535 | 49 | 4.3 |

The host withheld 5% of the time in the first row, and 2% in the second. [Earlier runs](the-machine-is-full.md) had 51 to 58 µs in the stores' threads and wrote 4.5 KB, so **the gain is not shown here.**
These runs end before the old code would have merged much.

**One controller is far from 60,000, and settles less the more it is offered.** A release build of `d66c905a` had kept up with 34,000 a second, at 190 µs. The two were not run in turn, and their builds differ,
so a regression is neither shown nor ruled out. In `data_path`, judging takes about half of a leader's turn, applying a third, and compressing a ninth. So both of those would have to leave its thread, and neither was moved.

## Not tried

LZ4 would make a page about four times as quick to read, by its published figures. It needs a new form of block, and would write about as much as level -5.

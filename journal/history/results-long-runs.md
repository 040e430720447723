# Long runs, and long pasts

These runs are of code from before [the join](join.md), which lacked [the fixes and their cost](../what-the-fixes-cost.md). [Today's figures](../../docs/results.md) have their own page.

What history costs to keep, and whether a cluster stays the same size while it works. [Sizing](../../docs/sizing.md) draws the
consequences, and [the journal](../what-a-long-run-showed.md) tells what these runs changed.

**With an archive, disk and memory stayed flat for half an hour at 40,000 a second. But only 97.7% of that run's requests were in time.**

| Aim | Measured | |
|---|---|---|
| Disk and memory are flat over half an hour at 40,000 a second | From minute 6 to 36, disks grew by under 5%, and memory by 2% where no objects were added | Met, but [not with every request in time](#thirty-eight-minutes-at-peak) |
| 1.5 KB a transaction over all replicas | 1.2 to 1.3 KB. With random keys 1.6 | Met, and **missed** with random keys |
| 500 bytes in the archive | 366 to 408. With random keys 500, on a small cluster | Met, and only just with random keys |
| At under 8% of the CPU | 9.8%, and 11.0% with random keys. 11.6% if the index closes every three minutes | **Missed** |
| An absent receipt among 58 million in 5 µs | 1.3 µs | Met |
| Such a controller sustains 90% of a new one's rate | Overloaded, both settle about 12,000 a second. The machine drifted by more than 10% | **Not shown** |
| A read at an old cut in five requests, after a year | At most 5 | Met |
| An empty replica of 10 GB of history votes in 30 s | 19 s with an archive, and 85 s without | Met with an archive |
| Other traffic stays 99.9% in time meanwhile | 99.999% and 100% in two runs, and 97.0% in the one that took 19 s | **In part** |

The machines were virtual (AMD EPYC), their processors differ by up to a factor of two, and their network is a tunnel that uses the same
cores. Every row is one run. All builds were `release`, and from before read leases and splits.

## Thirty-eight minutes at peak

Nine nodes of 6 cores, in three regions 60 ms apart, with TLS. Three more machines of 5 cores each ran a generator, and an `s3s-fs` for the
three nodes of one copyset. Sixty controllers held 20 million objects.

```sh
hopwire init --controllers 60 --hosts ... --archive s3://bucket/h --receipt-retention 2m --dated-id-window 2m
# In cluster.toml: seal_every = "20s" and close_index_every = "3m"
hopwire node --name $NAME --memory 3GiB ... &
lab/measure/footprint $! $DATA_DIR $URL > $NAME.jsonl
hopwire bench --url ... --scale 1 --generator $I/3 --region $R --load-only
hopwire bench --url ... --scale 1 --generator $I/3 --region $R --skip-load --members --start-at $T \
  --warm-up 5 --seconds 2280 --report $I.json
```

Means over six minutes, in MiB. The first period fills the retention and the index.

| Minutes | 0 to 6 | 6 to 12 | 12 to 18 | 18 to 24 | 24 to 30 | 30 to 36 |
|---|---|---|---|---|---|---|
| **An ordinary node's disk** | 2,459 | 2,787 | 2,841 | 2,858 | 2,891 | 2,888 |
| Segments | 900 | 1,221 | 1,227 | 1,229 | 1,233 | 1,229 |
| Indexes, open and closed | 1,086 | 1,027 | 1,071 | 1,093 | 1,116 | 1,117 |
| Receipts and tombstones | 95 | 148 | 149 | 150 | 151 | 152 |
| **Its resident memory** | 2,677 | 2,712 | 2,713 | 2,752 | 2,747 | 2,759 |
| **The disk of one that has the largest firm** | 2,846 | 3,401 | 3,460 | 3,487 | 3,525 | 3,558 |
| **Its resident memory** | 2,808 | 2,905 | 2,978 | 3,042 | 3,135 | 3,209 |
| Of which heads | 1,586 | 1,646 | 1,705 | 1,763 | 1,821 | 1,880 |

The second node grows because nobody buys the busiest account's orders, so the workload adds about 500 living objects a second there. Neither disk passed 4.6 GiB, and no
node 3.5 GB of memory or 1,200 open files. The archive took 34 GB of segments and 24 GB of indexes for 90 million transactions.

![The rate and p99 over 38 minutes](../plots/long-run.svg)

Of 40,000 a second, 39,539 settled, at 658 µs of CPU each. 97.8% of cold and 96.9% of hot were in time, and 1.1% never settled. Three quarters of the late ones fell in the twelve
minutes in which all sixty controllers closed their indexes, within the same few seconds. **The run was stopped when its check had read an eighth of the entries.**

Controllers now close at different times. A second run, of nine minutes, had that change. Through its first round of closings no request failed, where 105,000 had.
**But after 340 s it lost 1.0 million of its 21.6,** three quarters of them from one generator. No node logged anything, and storage's threads were no busier than before. We do not know why.
So it is not shown that a cluster sustains this rate with so short a period.

## Bytes and CPU

`hopwire dev --nodes 3` under `hopwire bench --url ... --members --rate 1500 --seconds 240 --seed 1`, with and without `--random-keys`, on a machine that was
heavily shared. `lab/measure/footprint` gave the sizes, and the CPU of the threads that compress, sort, merge, scrub and archive.

| For each transaction | Keys and ids are counters | With 128 random bits | The long run, with counters |
|---|---|---|---|
| Segments, bytes | 335 | 437 | 377 |
| Receipts | 29 | 29 | |
| An index that closes every hour, [from made-up traffic](../sealed-segments.md#what-it-costs) | 31 | 63 | |
| **In the archive** | **366** | **500** | 408 with such an index, and 643 as it was run |
| **Over three replicas, without an archive** | **1.19 KB** | **1.59 KB** | 1.31 KB with such an index |
| Storage's threads, of all CPU | 64 of 655 µs | 76 of 689 | 75 of 650 |

The orders' ids are dated, so their tombstones go. What a replica's own thread spends on appending is not in the last row.

With `--memory 192MiB` and a million objects, the same run kept 169 MiB within the budget, and the process reached 406. It cost 5% more CPU.

## A day's receipts

`store_costs DIR receipts 58000000`, on a machine of 8 cores. They take 1.7 GB of disk and 130 MB of memory, and a look for an absent one takes 1.3 µs.

`lab/measure/long-past receipts --scale 0.017 --rate 12000 --find-rate` puts three nodes with one controller on that machine. A new controller sustained 14,271 a second. The search
on the one with 58 million receipts was stopped, since each of its checks reads them all. Twenty minutes later we ran both by turns, for 30 s each and unchecked. By then the new one was slower too.

| Offered | New: settled, and µs each | With 58 million receipts |
|---|---|---|
| 14,271 | 10,882, at 474 | 12,421, at 392 |
| 14,271 | 12,612, at 410 | 11,768, at 416 |
| 11,000 | 10,990, at 389. All in time | 10,336, at 496. 95% in time |

## Reads at old cuts

`store_costs DIR old-reads 8760` closes a year of hourly indexes, and counts the requests that must follow each other, with nothing cached. A read at a cut takes at most 5.
A page of a quiet object's history [takes up to 285](../sealed-segments.md#what-it-costs).

## Filling an empty replica

`lab/measure/long-past fill` gives one of three controllers a long past, on three nodes with 30 ms links that share 8 cores. Under load, it empties a node that follows. It then does so again,
and kills that node halfway.

| `--transactions` | Store | Archive | `--rate` | Sent | Ready after | Resumed from half | In time |
|---|---|---|---|---|---|---|---|
| 37 million | 12.2 GB | Yes | 5,000 | 2.0 GB | **19 s** | 11 s | **97.0%** |
| 31 million | 10.1 GB | No | 2,000 | 10.1 GB | 85 s | 73 s | 99.999%, unchecked |
| 6 million | 2.0 GB | Yes | 5,000 | 0.5 GB | 5 s | 4 s | 100% |

Each needed one snapshot. The first and the last were checked, and nothing was wrong. Why 3% of the first were late we do not know: its timeline was not kept, and the smaller run did not repeat it.

A transfer has 8 MB in flight, so it goes at about 120 MB a second over such a link. Resuming the second was slow because each file that had arrived cost a round trip. It no longer does, but that was not timed again.

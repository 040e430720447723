# Results: overload, restarts and disk

These runs are of code from before [the join](join.md), which lacked [the fixes and their cost](../what-the-fixes-cost.md). [Today's figures](../../docs/results.md) have their own page.

**Offered three times what it sustains, the cluster goes on settling about nine tenths of that.** Before
[the second design](../overload.md#the-second-design) it fell to 5%. No run had a wrong answer.

| The aim | Clients that obey `Retry-After` | Clients that do not |
|---|---|---|
| 80% of the sustained rate settles | 88% to 92% in the latest three runs, and 100% to 143% in four earlier | 120% in one run. **79%** with one controller short of processor |
| The rest are told `overloaded` at once | Half in 79 ms, but **1% after 1.2 s**: a caller first waits for a second | Not measured |
| Memory is bounded | At most 454 MB a node, against 277 | 502 MB |
| Waits are normal within 5 s | After 1 to 2 s in six runs, and 5 s in one | **No.** Their resends last until their patience of 10 s ends |
| A flooding firm slows only itself | | **In part.** A flood of 100,000 a second costs the others nothing. At 200,000 they lose 12%, and at 300,000 up to half |

These are release builds on one virtual machine with 32 vCPUs (Intel Xeon, model 207), 125 GB and one disk,
with `skewed` on 30 ms links. Each row is one run. **Except in [the latest](#on-a-quiet-machine), other work shared the machine,** and the load average,
which includes the benchmark, was 30 to 105. That matters more than the differences between the commits.
Each node and generator was started in a session of its own, since Linux shares the processor by session.

## Twelve controllers

Scale 0.2. The nodes were pinned to 24 cores, and four or eight generators to the other 8.

```sh
hopwire dev --dir cluster --controllers 12 --link-delay 30ms
bench="hopwire bench --url $URL --scale 0.2"
$bench --load-only
bench="$bench --skip-load --members --warm-up 0"
for i in 0 1 2 3; do
  $bench --generator $i/4 --threads 4 --start-at $T --seconds 15 --report $i.report FLAGS &
done
$bench --start-at $((T + 15)) --seconds 8 --rate 8000 --timeline after.jsonl
wait; hopwire bench --merge ?.report
```

Every run is a step from idle. The first row stands for the sustained rate, though it lasted 10 s and not 30.

| Flags | Commit | Load average | Settled a second | Cold within 2 s | Afterwards, p99 is normal from |
|---|---|---|---|---|---|
| `--rate 36000`, on a new cluster | `736c6a6` | 31 | All | 100%, p99 163 ms | |
| `--rate 40000` | `736c6a6` | 41 | 38,765 | 98.7% | |
| `--rate 120000` | `cd326bd` | 67 | 47,772 † | 31% | 2 s |
| `--rate 120000` | `b984f46` | 45 | 51,509 | 45% | 1 s |
| `--rate 120000` | `489c79e` | 87 | 35,971 † | 5% | 5 s |
| `--rate 120000` | `489c79e` | 73 | 39,640 † | 34% | 1 s |
| `--rate 120000 --accept-overloaded` | `489c79e` | 103 | **23,370** † | 12% | |
| `--rate 120000 --accept-overloaded` | `489c79e` | 98 | 39,619 | 35% | |
| `--rate 120000 --impolite` | `b984f46` | 44 | 43,273 † | 23% | **Not within 8 s** |
| `--rate 32000`, and a flood of 200,000 | `b984f46` | 78 | 30,701 | 98.5% | |

† The generators were short of processor. At p99 they ran 0.3 to 2.7 s late, and they left 2% to 22% of the
requests unsent. The two worst rows are the two in which they were over 2 s late.

- **A full cluster settles more than it sustains.** The busiest controller sets the sustained rate: at
  40,000 its leader used 0.98 of a core. Under overload the largest firm is held back, and the others fill the room.
- **The first second or two are slow,** at a third to two thirds of the later rate on a new cluster.
- **No leader changed** in any of these runs, and about 1% of attempts were withdrawn.
- The flood's figures are of one generator in four: 82% of its requests were served, and the rest refused.
- The rows for `cd326bd`, `b984f46` and `736c6a6` have those commits' overload control, on a tree a few commits older.

### On a quiet machine

The same commands at `aad67ff`, with nothing else running. With all 32 cores to share, that commit sustains 38,466.
Every generator sends a flood of its own, so the flood is four times `--flood`, or as much as eight cores can send.

| Flags | Flood sent a second | Settled a second | Cold within 2 s | Afterwards, p99 is normal from |
|---|---|---|---|---|
| `--rate 114000`, three times | | 33,718 †, 35,217, 34,790 | 31%, 33%, 32% | 1 s each time |
| `--rate 32000 --flood 25000` | 100,000 | All | 100%, p99 180 ms | |
| `--rate 32000 --flood 50000` | 200,000 | 28,471 | 88% | |
| `--rate 32000 --flood 100000`, twice | 300,000 to 345,000 | 29,095, 25,165 | 90%, 80% | |
| `--rate 32000 --flood 200000`, twice | 280,000 to 355,000 | **17,178** †, 27,826 † | 52%, 87% | 2 s, in the first |
| `--rate 16000 --flood 100000` | 320,000 | All | 99.8%, p99 852 ms | |

**A large enough flood does hurt the others,** more than the earlier runs showed. The likely cause is that saying no takes
processor too, and a cluster near its limit has none to spare. `942e268` settled 21,508 † and 16,065 † under the two
largest floods, so this is not new.

One more run, at 32,000 with no flood, kept up. But the 8,000 a second that followed it had a p99 of 1 to 3.6 s for five
seconds. The four generators were then reading every history back for their check, and we did not separate their cores from the cluster's.

## Six controllers

Scale 0.05, at `489c79e` unless marked. The nodes had 9 cores. In the last three rows they had 11, of which
the busiest controller's three replicas shared just one.

| Flags | Settled a second | Cold within 2 s | |
|---|---|---|---|
| `--rate 10000 --flood 100000` | All | 100% | The flooder lost 4%. The others' p50 rose from 95 to about 250 ms |
| `--rate 10000`, with the busiest leader paused | All | 100% | Nothing was barred. p99 was 1.3 s in the worst second |
| `--rate 13000`, at `736c6a6` | All | 100% | 200 were barred on their way, and none refused |
| `--rate 30000 --patience 5` | 15,464 | 54% | |
| `--rate 30000 --patience 5 --impolite` | 10,273 | 33% | Each request was sent 3.9 times |

Sixty controllers on separate machines have not been run with this design.

## Restarts

This section and the next are of commit `21bc596`, on the same machine at scale 0.2.

A follower was killed with SIGKILL and started again, while the cluster was idle. The page
cache was warm. The time follows the log since the checkpoint, and not the history.

| After | Its disk | Log entries since its checkpoint | To `/readyz` |
|---|---|---|---|
| Founding | 1 MB | 2 | 0.23 s |
| Loading 4 million objects | 82 MB | 727 | 0.67 s |
| 1.4 million transactions | 202 MB | 5,193 | 0.73 s |
| 2.6 million | 306 MB | 0 | 0.16 s |
| 2.6 million, on the busiest controller | 508 MB | 0 | 0.15 s |

## Disk

Over all replicas, by `du` and by `write_bytes` in `/proc/PID/io`:

| | Bytes |
|---|---|
| Kept for each transaction, over the first 1.4 million | 3,280 |
| The same, over the next 1.2 million | 3,050 |
| Written for each transaction, over the first 1.4 million | 15,700 |
| The loaded cluster, before any transaction | 3.1 GB, of which 0.9 is logs |

The logs stayed near 1.1 GB in all. At 8,000 a second the rest grows by about 90 GB an hour.

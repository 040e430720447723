# The machine is full

**Finding.** When trades begin to be late, the nodes seem to use only 24 to 26 of 32 cores. But the rest cannot be had: nothing that filled them raised the rate.
Only a cheaper trade does. No setting of the pool or of the kernel's scheduler was changed.

| Setting | Settled a second, mean of 6 | Cores idle | |
|---|--:|--:|---|
| As it is (mean of 12) | 60,000 | 10 to 12% | |
| A worker spins for 2 ms before it sleeps | 61,000 | 4 to 6% | No gain |
| Each node is pinned to five cores, and two that all share | 61,000 | 10 to 13% | No gain |
| Each worker is pinned to a core | 62,000 | 9 to 11% | Within the noise |
| `SCHED_BATCH` for workers, clients' threads and stores' threads | 59,000 | 10 to 13% | No gain |
| The governor hears a third of the program queue's wait | 60,000 | 8 to 11% | No gain, and the median wait rose from about 550 ms to 900 |
| `SCHED_IDLE` for the stores' threads | 64,000 | 8 to 10% | Not kept: see below |

Each of six clusters was offered 82,000 a second for 66 s, and changed its setting every 6 s, in a shuffled order. The last 4 s of each were counted. Two clusters had six workers a node instead of five,
and settled no more. The build was `--profile trial`, which is slower than a release, on 32 vCPUs of an AMD EPYC machine. Every run was checked, and nothing was wrong.
The switches and the script are in the commit "Trial: switch placement, spinning and the governor's measure in a running cluster".

    hopwire dev --controllers 12 --link-delay 30ms --tls --memory 3GiB
    hopwire bench --url URL --scale 0.2 --members --bulk --threads 5 --rate 82000

## What does not bind

| Suspect | Found |
|---|---|
| The disk | A sync took 1 to 4 ms on average, and commits were hardly ever in arrears |
| One node | The busiest used 1 to 3% more than the mean |
| One leader | A task waited no longer than the longest single turn, which was 50 to 150 ms. [Checkpoints](fewer-merges.md#checkpoints) were among those turns |
| The governor | It always acted on the program queue, whose oldest had waited 200 to 350 ms. When it let more in, no more settled |

The generator takes 2.7 cores, and the nodes 25.6. For each settled trade that is 300 µs in workers, 55 in the stores' threads, 50 in clients' threads and 44 in the generator.
About 3.3 cores are idle, in scraps.

## A cost that grew with overload

While any one vote was overdue, its leader read all of its pending votes every 10 ms. That took 1.5% of the samples in one overloaded cluster.
It now reads them all every 200 ms, as it did while none was overdue, and in between only those that may become so. In a pair of overloaded clusters with one controller each,
that code's own share fell from 0.18% to 0.09%. The first case was not run again.

## What we got wrong

- **We thought that the kernel placed threads badly,** because workers waited 100 to 200 µs a trade for a core while cores were idle. Spinning halved the idle time, and a trade's time rose by as much.
  The likely cause is that two vCPUs share each core, so that an idle one speeds its sibling up. The machine does not say so.
- **`SCHED_IDLE` looked like 7%.** But a setting lasted only 6 s, so the stores may just have put their work off. One turn took 250 ms meanwhile, and beside a busy neighbour such threads would get no time at all.
- **We suspected the C library's `memmove`,** which has 6% of the samples. Without its AVX-512 and `rep movsb` forms a trade took 416 µs, against 417 in a cluster beside it. So that time is spent waiting for memory.
- **Nor is it the allocator's upkeep.** With jemalloc's caches swept 64 times less often a trade took 438 µs, with slabs of 64 KB too 443, and with neither 441.

A first set of runs was spoilt by the machine's host, which withheld 10 to 20% of its time.

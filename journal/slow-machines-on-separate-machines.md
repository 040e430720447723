# The new admission and balancer on separate machines

**Finding.** On 18 machines whose hosts withheld much time, the new code wrote under half of the bytes, and in most runs settled more than the old. But **an overload still lowers what is settled,** with a core idle on the average machine,
and the balancer does not rest while trades are refused. Nothing was wrong in any run. No decision follows yet: [the last section](#what-to-try-next) lists what to try.

## The questions

On one machine a slow node is made by stopping it or by busy loops, and all nodes share one disk and one kernel. In a cloud some machines are always weak, in ways that nobody chose.
`c4310433` reached its limit there with over half of its cores unused, and an overload did lasting harm. Only separate machines can show whether that has changed.

| Question | The smallest cluster that answers it |
|---|---|
| On the same machines, does the new code sustain more than the old, and what stops it then? | 18 nodes of 4 cores. Nine seldom include a weak machine |
| Offered half as much again as it sustains, does it still settle 90% of that, and is it in time again afterwards? | The same. The lasting harm first showed with 18 |
| Do the nodes that step aside match the machines whose time is withheld, and does the balancer rest? | The same |
| Are the seconds after a region's loss and its return in time? | The same |

## The runs

There were 18 nodes of 4 cores (AMD EPYC) in three regions 60 ms apart, with a generator of 8 cores in each. The cluster began with 36 controllers, and nothing was split by hand.
The traffic was `skewed` at `--scale 0.5`, with `--members --bulk --random-keys --patience 4` and TLS, for 30 s after 10 s of warm-up. Each node had `--memory 6GiB`.
*Old* is `73d24434` and *new* is `673edc13`, which lacks the governor's later tuning (`1adeec21`). Both are builds of the `trial` profile, driven by the new generator. The machines' network takes about 0.9 of each node's cores.

Each row is one checked run, in this order, and each block is a new cluster on the same machines. **The hosts grew busier as the runs went on, so rows can be compared only where the withheld time is alike.**

| Code | Offered | Settled | Cold within 2 s | CPU, µs | Disk, KB | Sent, KB | Cores withheld: mean, worst | Changes of the map a minute |
|---|--:|--:|--:|--:|--:|--:|---|--:|
| New | 56,000, its first load | 40,900 | 72.8% | 778 | 8.5 | 11.9 | Not recorded | |
| | 56,000 | 49,400 | 86.3% | 673 | 6.8 | 11.9 | Not recorded | |
| | 70,000 | 40,300 | 57.4% | 809 | 7.3 | 12.1 | Not recorded | |
| | 64,000 | 38,300 | 60.2% | 846 | 8.6 | 12.3 | 0.25, 1.5 | 37 |
| | 64,000, balancer off | 31,900 | 49.5% | 940 | 7.7 | 11.7 | 0.43, 2.1 | 0 |
| Old | 56,000, its first load | 38,100 | 66.9% | 797 | 19.4 | 15.0 | 0.33, 1.0 | 99 |
| | 56,000 | 38,700 | 68.7% | 805 | 17.3 | 15.6 | 0.29, 1.0 | 70 |
| | 42,000 | 17,500 | 41.8% | 1,435 | 26.0 | 18.7 | 0.64, 2.2 | 70 |
| New | 42,000, its first load | 28,700 | 67.6% | 987 | 9.8 | 12.4 | 0.55, 2.0 | 66 |
| | **28,000** | 28,000 | 99.99% | 885 | 7.0 | 12.1 | 0.41, 1.8 | 35 |
| | 20,000, with a region's loss | 20,000 | 99.08% | 1,021 | 8.7 | 12.5 | 0.31, 1.6 | 0 |

The last run took 65 s, and six machines were cut off for 25 s of it. Its withheld time and changes are of its first 30 s. One move of a replica changes the map several times.

## The answers

1. **The sustained rates were not found.** The only rate that was in time is 28,000, on the new code, with two machines short of over 1.5 cores. The old code was not tried at that rate. The steps began too high, at what 18 better machines had once settled.
2. **An overload still costs throughput.** The new code settled 49,400 of 56,000, and in the next run 40,300 of 70,000. A run at 28,000 was in time directly after an overload.
3. **The right nodes step aside, but late, and they return too soon.** Those that stepped aside were mostly those with the most time withheld. But in the run at 64,000, the machine that lacked 1.5 cores asked for its full share for 19 s on end, and lagged in most of those seconds.
   In that run the machines that lagged changed from second to second, and several had little time withheld.
4. **The balancer rests only while nothing is refused.** It changed the map about half as often as the old one, or as often in a new cluster. It also split eight controllers in three runs, though no split could add a core.
5. **A region's loss was late for 5 s,** with 83 to 92% in time in the first four seconds and in the one before the cut. The aim is 3 s. **Its return was in time in every second.**

## What else they showed

- **A node's CPU hardly falls when admission holds trades back.** It used 1.8 cores at 38,600 a second, 1.7 at 32,000 and 1.6 at 28,600. It made about 3,800 writes to its peers a second at each of those rates.
  So much of a busy node's cost goes with its ticks, links and groups, and not with its trades. If so, the governor cuts deeply for little relief, and each cut makes a trade dearer. This fits the figures, but no trial has shown it.
- **Threads waited for a core longer than they ran.** On two nodes each of the five workers had run for 57 s, and had waited for 62 and 92 s. Four storage threads, which ran for 100 s in all, compete with them on equal terms. The network's own threads have a higher priority.
- **Healthy links were called down.** After two of the overloads, `hopwire status` listed two and seven links whose traffic went by way of a third node. That adds work just when there is least to spare.
- **Bytes between nodes stay at 12 KB,** where six nodes send 7. Compression saved 3 KB, and a trade makes about three hops of 2 KB each.

## What to try next

| Try | Why |
|---|---|
| Lengthen the ticks of a lagging node, and of those that write to it, before refusing trades | It would cut the cost that admission does not reach |
| Run the stores' threads at a lower priority until they have a backlog | They take a fifth of the node's time, in bursts, and no trade waits for them |
| Let a node that lags alone shed its programs, whatever its speed | Only a node that is slower than its peers steps aside today |
| Make no move or split while many nodes lag | Neither adds a core, and both take some |
| Do not call a link down for a delay that is the peer's own | A detour cannot shorten it |
| Begin the next search low, and change builds between single runs | The hosts changed more in ten minutes than the code did |

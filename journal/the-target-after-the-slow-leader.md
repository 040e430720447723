# The target, after the slow leader

**Finding.** The target is still missed, but by less. A new cluster of 36 machines was offered 150,000 trades a second. From 30 s on, for ten minutes, 98.95% of cold and 98.36% of hot trades were in time, leaving out the 3 s after a region's loss. The aim is 99.9%.
**Nothing was wrong in 99 million checked requests.** From 150 to 262 s, where [`80eaa815`](where-the-time-goes-at-full-size.md) had 96% and 95% in time, this run had 99.94% and 99.92%.

Three things hold 98% of the late trades, and none of them is a backlog that feeds itself.

| What | Late | Why |
|---|--:|---|
| The first 62 s | 1,736,000 | The parts of the largest firm's controller stayed on its three machines |
| The 12 s from a region's loss | 486,000 | Three controllers were left with one sound node, and one whose host withheld five of its eight cores |
| The 27 s from that region's return | 188,000 | A few of the other nodes lagged while it caught up, and then a lead went back to a node that could not carry it |

## The run

It has the shape of [the earlier one](where-the-time-goes-at-full-size.md#the-runs): 36 virtual machines of 8 cores (AMD EPYC) in three regions 60 ms apart, six generators, and one machine for the backup and the operator.
The build was a plain release build of `25e1692f`. Nodes had TLS, `--memory 14GiB`, larger TCP buffers and 10 traces a second. All else was at its default, and nothing was split or moved by hand.

```sh
hopwire bench --url $URL --generator $I/6 --region $R --scale 1 --accounts 48500 --skip-load --start-at $T \
  --members --bulk --random-keys --rate 150000 --warm-up 0 --seconds 660 --patience 4 --threads 6 --report gen-$I.json
```

Each machine ran `lab/measure/machines record`, and each node's also `perf` at 99 samples a second. `lab/measure/lateness` made the tables.

**This is one run, and its hosts were not those of the earlier one.** They withheld 0.7 cores from the average machine, where those had withheld 1.0. But west-10 lacked 5.1 cores all through the run, and east-4 lacked 3.1.
The same computation took from 0.27 to 0.64 s on different machines.

| Seconds | What happened | Settled, a second | Cold in time | Hot in time | Late | Clients' p50 and p99, ms |
|---|---|--:|--:|--:|--:|--:|
| 0 to 30 | The whole load began at once | 113,300 | 73.16% | 57.00% | 1,261,000 | 729, never |
| 30 to 62 | Splits and copies went on | 139,800 | 90.62% | 83.40% | 475,000 | 631, never |
| 62 to 290 | A deployment at 200 s, and a feed from 225 to 245 s | 150,200 | 99.91% | 99.79% | 33,300 | 455, 946 |
| 290 to 310 | The leader of the busiest account was stopped for 80 ms in every 100 | 149,800 | 99.88% | 99.64% | 4,000 | 449, 1,278 |
| 310 to 382 | No fault of ours | 150,000 | 99.99% | 99.99% | 231 | 387, 827 |
| 382 to 394 | A region was cut off at 383 s, and then killed | 114,700 | 73.08% | 71.67% | 486,000 | 705, never |
| 394 to 423 | It stayed away | 151,400 | 99.94% | 99.95% | 2,200 | 569, 1,147 |
| 423 to 450 | It started again, with no page cache and no boot note | 146,100 | 95.57% | 92.62% | 188,000 | 643, never |
| 450 to 631 | No fault of ours | 150,300 | 99.99% | 99.98% | 2,400 | 391, 803 |
| **30 to 631, without 382 to 386** | | **149,200** | **98.95%** | **98.36%** | **978,000** | **449, 2,212** |
| 632 to 660 | Every node was killed, and started at once | 92,000 | 56.80% | 55.58% | 1,819,000 | 729, never |

"Never" means that over 1% did not settle within the clients' 4 s. A trade belongs to the second of its arrival, so the seconds that are left out begin with the one in which the cut began.

## The aims

| Aim | At `80eaa815` | This run | |
|---|---|---|---|
| A new cluster is in time from 30 s on | From 150 s | From 62 s | Missed |
| From then on 99.9% of cold and of hot are in time, with a region lost and back | 96% and 95% with no fault | 98.95% and 98.36%. From 62 s until the loss it was 99.92% and 99.82% | Missed |
| The same, while the region is away | 62% and 50% | 95.07% and 94.79%. From 11 s after the loss it was 99.94% and 99.95% | Missed |
| A region's return makes none late | The cluster nearly stopped for 5 s | 188,000 were late. The worst second settled 123,000 | Missed |
| A stalled leader makes under 1,000 late | 55,000 to 85,000, on one machine at a tenth of this rate | 4,100. It lost its two leads after 1.0 and 1.7 s | Missed at this size |
| A deployment turns none away | 102,000 | None was told `contended` or was late in the next 10 s | Met by this build. [`83a1182a`](deployments-under-load.md#the-wait-for-the-compiler) has since made a new version wait for its native code again |
| The typical wait is 360 ms, and the slowest 1% take 1,000 | 447 and 2,357 | 432 and 1,509. In the last 161 s it was 370 and 889 | Missed |
| A backup stays within 5 s | 90 s behind | Up to 14 s behind in the first 78 s. After that 2.4 s in the median, and over 5 s in 11 of 553 seconds | Missed |
| A feed follows | 50,000 a second | About 70,000 a second, after 7 s in which it printed little. It was 14 s behind after 20 s | Missed |
| A cluster that restarts as a whole serves after 6 to 8 s | The first trades settled after 13 s, and 90% of the rate after 24 | After 8 s and 14 s | At the bound |

Three times the sustained rate, and a stall of all three nodes of a controller, were not tried here.

## Where the time goes

### The phases

Times are in seconds from the start of each phase.

| Phase | The limit, and how it was counted | Half | 90% | Last | Why the last were last |
|---|---|--:|--:|--:|---|
| The nodes start | Not counted | 1.5 | 1.5 | 1.6 | There is no tail |
| Loading 200 million objects, by 24 loaders | 41: the 11,900 core-seconds that it used, over 288 cores | 146 | 170 | 246 | A slower machine. The last two loaders had the three controllers of west-10 |
| The first load, until each machine last lagged in the first 80 s | 0: 150,000 a second need 138 of the 263 cores that the hosts granted | 0 | 33 | 69 | More work. They were the three machines of the largest firm's controller |
| 94.7 million trades at 150,000 a second | 330: 917 µs each, over 263 cores. That is 287,000 a second | 631 | 631 | 631 | Arrivals are scheduled, so all end together. 92.9 million settled |
| A region returns, until each of its 12 nodes is ready | Not counted | 26 | 39 | 51 | More work. The last had a replica that was being moved when the region was lost, and was sent two checkpoints |
| Every node restarts, until it is ready | 6, which the directory waits by design | 8.3 | 26 | 75 | Slower machines: west-10, east-4 and north-12 lacked cores. But west-1 had its cores and took 38 s, and we did not trace why |
| The check of 582 million entries, by six generators | 148: about 1,180 core-seconds each, over 8 cores | 233 | 487 | 487 | A slower machine. The two generators of the west read three controllers from west-10 |

There were two loaders for each controller, and so 24 requests in flight where the earlier run had 12. The loading is still bound by the loader.

This is what the average node's machine did with its 8 cores. "Sending" is all the processor time outside Hopwire's process, most of which is the machine's network.

| Span | Computing | Sending | Waiting for the disk | Withheld by the host | Idle, and waiting for what |
|---|--:|--:|--:|--:|---|
| Loading, the first 146 s | 1.3 | 0.6 | 0.1 | 0.6 | 5.4, for the loader |
| Trades, 0 to 62 s | 3.0 | 1.0 | 0.1 | 0.9 | 2.8, for admission, which three lagging nodes held back |
| Trades, 62 to 382 s | 2.7 | 1.1 | 0.1 | 0.7 | 3.2, for work |
| The 24 survivors, 394 to 423 s | 3.4 | 1.2 | 0.1 | 0.5 | 2.6, for work |
| The returning region, its first 26 s | 3.3 | 0.7 | 0.6 | 0.4 | 2.8 |
| The restart, its first 12 s | 2.7 | 1.4 | 0.2 | 0.5 | 3.2, mostly for the directory |

From 62 to 382 s a trade cost 656 µs in the nodes and 261 µs outside them, made 18 messages and 2.8 hops, and sent 12.6 KB. That is much as before. Of the 2.7 cores, workers took 2.0, HTTP 0.4, the stores 0.3 and the log 0.05.
The workers also spent 1.0 cores' worth of time runnable but not running. The profile is flat, and its largest function is the workers' `memmove`, with 0.18 cores.

### One request

These are in milliseconds, from the nodes' traces, which leave out requests that were not admitted. "Typical" is the mean of the tenth around the median. The limit is 180, for three round trips.

| Span | Request | In all | Running and hopping | Attempts that were given up | Votes | Seals |
|---|---|--:|--:|--:|--:|--:|
| The first load, 0 to 62 s | Typical | 596 | 82 | 5 | 265 | 245 |
| | Slowest 1% | 2,969 | 457 | 1,595 | 568 | 350 |
| Calm, 470 to 631 s | Typical | 370 | 38 | 1 | 165 | 166 |
| | Slowest 1% | 889 | 161 | 73 | 359 | 297 |
| All of 30 to 631 s | Typical | 432 | 38 | 3 | 198 | 194 |
| | Slowest 1% | 1,509 | 303 | 347 | 472 | 386 |

A round of votes should take 90 ms. In the calm span its first vote came after 112, and its last after 165.

### Why trades were late

Before the restart, 2.45 million trades were late. Each second's late trades are charged here to the node that lagged most around it.

| That node | Of all | From 62 s on, without 382 to 386 s |
|---|--:|--:|
| Had taken a lead or a new part within 5 s, and had its cores | 38% | 61% |
| Had done so, and lacked 1.5 cores or more | 2% | 11% |
| Had led for longer, and had its cores | 38% | 12% |
| Had led for longer, and lacked cores | 19% | 0% |
| Led nothing | 2% | 12% |
| No node lagged | 1% | 4% |

From 62 s until the loss, leads moved 22 times, or once in 15 s, where they had moved every 3 s. Six of those heirs then lagged for half a second or more.

| Seconds | Late | Machines | What happened |
|---|--:|---|---|
| 0 to 62 | 1,736,000 | east-2, north-2, west-2 | These had the largest firm's controller, and west-2 was the slowest machine of all. That controller was first split at 13 s, and again at 27, 31, 57 and 60 s. Its first copy stalled at 26 s, and no part had a replica elsewhere until 69 s. The three nodes went on sealing nearly all that they voted on, while admission refused the rest |
| 96 to 103 | 22,700 | west-2 | Four parts' leads went to west-2, their preferred node, within 1.6 s |
| 171 to 180 | 9,000 | north-4, west-12 | north-4 lost three cores, and its heir had also stepped aside |
| 289 to 293 | 4,100 | north-6, east-6 | Our stall |
| 382 to 394 | 486,000 | east-10, west-10 | Thirteen leads moved within a second of the loss. But every commit of three controllers now needed west-10. One lead went to it, and stayed for 2.3 s. east-10 lagged with five cores idle, and was elected again for both of its own |
| 423 to 444 | 124,000 | east-10, east-2, west-2 | The survivors sent the region what it had missed. One busy part's lead went from west-2 to east-2, and back 5 s later |
| 444 to 450 | 64,000 | north-2 | It took a busy lead back 22 s after its start, while its stores and HTTP threads took 2.8 cores. The twelve leads that went back after that made 2,200 late in all |

Our charging is by time and not by request, and the causes in the last column are read from the samples. None was confirmed by a trial.

## The backup

`hopwire backup --follow` began with the cluster. The backup came to 178 GB, and its machine had 24 GB free. So it wrote and synced every byte on a real disk, and a script freed the blocks of its oldest files, which kept their names and sizes.
That script also suspended the one thread that reads the backup back, which would have found the holes. **So the lag is real, but it leaves out that reading, and this backup could not be restored.**

While the objects were loaded it saved 260 MB a second, and was at most 3.8 s behind. Then our script failed, and the disk was full for 160 s. The backup waited that out, and had caught up as the trades began.
Beside the trades it saved 220 MB a second, on two cores. It was over 5 s behind in 55 of the first 77 seconds, in seven after the region's loss, and in four more while its own host withheld cores.
It was 17 s behind after the restart, and was within 5 s again before the trades ended.

## What was not checked

- **The build is not the final code.** Later commits changed deployments, the choice of a lane and `/readyz`, among other things.
- The lost region kept its unsynced writes, so this was no loss of power.
- The balancer was turned off for the check, after the last trade.
- We did not try a restore, an audit, an overload, joins, drains, the profile-guided build, or the highest rate that is sustained.

There was no panic and no error in the logs. The largest node had 9.7 GiB at 620 s, and the fullest disk 10.5 GiB at the end.

## What stands in the way

None of these has been tried.

| Try | The measurement that calls for it |
|---|---|
| Have the largest firm's parts leave their three machines sooner, or begin elsewhere | No part had a replica elsewhere for 69 s, and those machines were charged with two thirds of all late trades |
| Move every replica off a machine that has lacked most of its cores for minutes | west-10 led nothing from 1 s on, and made no trade late that we could see until the region was lost. It still had its three replicas then, and it also made the tails of the loading and of the check |
| Give a preferred node its leads back one at a time over the whole cluster, and none while it is still busy with its return | The spells at 96 and 445 s made 87,000 late, and ten minutes allow 90,000 |

## The questions

[At `80eaa815`](where-the-time-goes-at-full-size.md) the target was missed by its tail: three quarters of the late trades came while a node lagged that had just taken over a lead.
The changes since then were tried on one machine of 32 cores. That machine carries half of the rate on a fiftieth of the objects, its host withholds little, and it has never shown the spells of 7 to 10 s that followed a change of leader.

| Question | The smallest cluster that answers it |
|---|---|
| Is a new cluster with 200 million objects in time at 150,000 a second from 30 s on, and for ten minutes, through a deployment, a stalled leader, and a region's loss and return? | 36 nodes of 8 cores in three regions, and six generators. That is the target's own size, and the shape of the earlier run, so the two compare |
| Where does the time go now, and which node and cause does each late second belong to? | The same run |
| Do a backup and a feed follow at that rate, and how soon does the cluster serve after every node is killed? | The same run, and one more machine |
| Do the scripts work on separate machines, and can such a machine's disk take a backup's 200 MB a second? | Three nodes, three generators and the backup's machine, for a few minutes |
| Before that run: what makes the spells of 7 to 10 s after a change of leader, and do the first changes end them? | A third of the target: 12 nodes of 8 cores at about 55,000 a second, for under four minutes. Each node and controller then has its share of the full load, on a host that withholds time |

## The probe, at a third of the size

Twelve nodes of 8 cores with 40 million objects were offered 55,000 a second for 215 s. The build was a `trial` build of `fffcc480`, which had only the first changes to deposing, to a leader's order of work and to the balancer.
The hosts withheld 0.5 cores from the average machine. Nothing was wrong in 11.8 million requests.

**No backlog fed itself any more.** Lagging leaders sealed about as many attempts as they voted on, and their profiles were flat. The spells that remained had other causes.

| Seconds | Late | What happened |
|---|--:|---|
| 0 to 79 | 1,300 | One split made nearly all of them. A deployment made none late |
| 79 to 94 | 74,000 | We stalled the leader of the busiest account, and it was deposed in 0.7 s. Its heir, west-2, already led two controllers and lacked one to two cores. It lagged for 9 s, while it lowered its share over 7 s. Then it gave up all three leads at once, which made 40,000 of these late |
| 113 to 124 | 11,200 | Two leads went back to west-2, their preferred node. A follower shows no lag, so it had looked well again |
| 124 to 127 | 41,800 | A region was cut off |
| 127 to 165 | 51,700 | west-2 lagged mildly, with a core idle. The cluster settled about the rate that was offered, but its median wait doubled, and admission refused up to 6,800 a second. The region started again at 152 s |
| 165 to 179 | 129,900 | A host withheld 2 to 4 cores from east-1, which kept two busy leads for 3 s. It had stepped aside, so admission did not hear its lag. Both leads then went to one heir, and 20,000 to 25,000 a second were refused for 3 s more |
| 207 to 215 | 84,500 | After a restart of every node, west-2 took two leads back while it was still reading its objects into memory, and gave them up 6 s later |

**So a long spell was an heir that was too small for all that it then led,** or a lead that went back to such a node. Leads that went back to sound nodes made under 500 late each.
A following backup, which had not yet been changed, was 4 to 14 s behind on an idle machine.

# The target for ten minutes

**Finding.** The target is not met. A new cluster was offered 150,000 trades a second from its first second, and over ten minutes with every fault 96.7% of cold and 95.3% of hot were in time, where the aim is 99.9%.
It settled the whole rate from its 46th second, and also without a region. Nothing was wrong in any check.
**Decision.** Six small changes to splits and to the balancer, each for a cause that a run showed. None changes what nodes send or store.

| What a run showed | Change | What is known of its own gain |
|---|---|---|
| A: one node led every part of the largest firm, and lagged for over two minutes, while the two replicas beside it led nothing | In an overload, a node that keeps lagging shares out its leads, without waiting for a move, a split or a rest (`a0dd6e28`) | In the balancer's model it ends an overload that otherwise lasts. **Run F does not show it:** the leads moved only at 76 s, since that node had stepped aside and the parts were being split |
| A: the first split left 93% of the work in one half, which then counted as one hot object, and was not split for 36 s | The sample counts each transaction once, and not each key (`35679036`). Our explanation is that the busiest firm's shared objects are leased, so its transactions claim few keys | In B the first split fell inside the firm |
| A: a split is open for 5 to 9 s, and each waited for the last | In an overload no split waits for another (`a0dd6e28`) | Nine splits in the first 45 s of F, where A made nine in 140 s |
| B: the preferred leader had stepped aside, so the real leader's time was not counted, and the split came at 35 s | The busiest replica's time counts (`a0dd6e28`) | Only in the model |
| C: a copy of the largest controller was ordered in the first seconds. Taking it back took 80 s, probably because a follower was far behind, and the split waited for that | No copy begins while a controller's load is rising (`a0dd6e28`) | Only in the model. In F no such copy began |
| A: 10 s into a region's loss, six moves within that region were sent to other regions, one of them for a drain without force | Such a move waits for its region (`2ae02035`) | In F no move was sent elsewhere |

F also had newer processors than A, and a profile-guided build. So **the two runs do not measure these changes.**

## The questions

[The last run](the-target-on-a-new-cluster.md) was of four minutes, on a `trial` build. One machine of 32 cores sustains half of the target on a fiftieth of its objects, and cannot lose its page cache, so it cannot answer these.

| Question | The smallest cluster that answers it |
|---|---|
| Is anything that was acknowledged lost when a minority of the machines lose power under load, or all of them? | Six nodes of 2 cores, and a generator. Only a loss of power drops what was not synced |
| Does a new cluster with default settings settle 150,000 a second in time for ten minutes, while a machine is replaced, others join and drain, and a region is lost? Does the check end in ten minutes? | 36 nodes of 8 cores, three spare machines, and two generators in each region |
| What do those machines sustain with no fault, what stops them, and where does a trade's CPU go? | The same |
| Does a backup follow at that rate? | The same |
| Does each doubling of the machines give 1.8 times the rate? | 9, 18 and 36 nodes of 4 cores |
| Has a trade grown dearer since `c4310433`? | Nine nodes of 4 cores, with the two builds in turn |

## The aims

| Aim | Run F | |
|---|---|---|
| 99.9% of hot, of cold and of the worst firm within 2 s, for ten minutes | 95.25%, 96.68% and 92.4% | Missed |
| A machine dies and is replaced, with 99.9% in time | Its replicas were whole again within 70 s of `hopwire replace`. In the 100 s from its death, 99.61% of cold and 99.46% of hot | Ended, but missed |
| Machines join and drain, likewise | Two joined and were given replicas, and two drained in 99 s. In those 200 s, 99.6% were in time. From the drain's start it was 99.97% | Ended. The joins missed, and the drains met it |
| In time from 3 s after a region's loss, the return included | From 3 s after the loss until the return, 99.93% of cold and 99.90% of hot, with three seconds under 99.9%. The return made 5 s late, at 94 to 98% | Missed, narrowly for the loss |
| The check ends in ten minutes, with nothing wrong | 210 to 389 s for 551 million entries, with 0 wrong in 90 million requests. In A one generator of six took 626 s | Met in F |
| 300,000 a second with no fault | About 150,000, and even that only in the minutes when no host stalled a leader. Offered 270,000, it settled 250,000, of which many were late | Missed |
| Each doubling gives 1.8 times, and 36 machines of 4 cores sustain 200,000 | 49,000, 73,000 and 95,000, which is 1.5 and 1.3 times | Missed |
| A backup follows at the target's rate | It never caught up | Not shown |
| No loss of power loses what was acknowledged | Nothing was lost | Met |

## The runs on 36 machines of 8 cores

The machines were virtual (AMD EPYC), in three regions 60 ms apart, and their network took about one of each node's cores. Each node had `--memory 14GiB` and larger TCP buffers, and the rest were defaults.
Nothing was split or moved by hand, and **the load was not raised by degrees.** There was no archive, since by default one lets nothing go within an hour. The fullest disk still had 11 of its 24 GB free.
The profile-guided builds all use one profile, which was taken on `f3a44487` by the steps of `scripts/build-trained`.

```sh
hopwire bench --url $URL --generator $I/6 --region $R --scale 1 --accounts 48500 --skip-load \
  --members --bulk --random-keys --rate 150000 --warm-up 2 --seconds 600 --patience 4 --threads 6
```

A to E shared one set of machines, whose hosts grew busier. F had others, with a newer processor. The figures are those of all six generators together, and every run of this table was checked, with 0 wrong.

| Run | Build | Objects, millions | Offered, for so long | Settled | Cold and hot within 2 s | CPU, µs | Cores withheld: mean, worst |
|---|---|--:|---|--:|---|--:|---|
| A, new, with the faults | Release, `f3a44487` | 200 | 150,000, 600 s | 138,900 | 90.8%, 85.6% | 739 | 1.1, 3.3 |
| B, new | `trial`, with the first three changes | 20 | 150,000, 80 s | 100,600 | 64.1%, 49.5% | 1,025 | 1.6, 5.6 |
| C, new | Profile-guided, the same | 20 | 150,000, 120 s | 102,700 | 63.8%, 51.0% | 818 | 1.7, 5.7 |
| D, C's cluster | The same | 20 | 110,000, 30 s | 87,900 | 76.0%, 63.9% | 854 | 1.9, 5.1 |
| E, the same, beside a backup, two checks and a profiler | The same | 20 | 150,000, 70 s | 72,500 | 43.8%, 39.0% | 1,075 | 2.1, 4.9 |
| F, new, with the faults | Profile-guided, `8dba8d6b` with all six changes | 200 | 150,000, 600 s | 146,500 | 96.7%, 95.3% | 557 | 0.9, 1.8 |

The withheld time of B and C is of their last 30 s. **With a quarter of the machines short of three cores or more, the cluster did not sustain even 110,000,** though the average machine had three cores idle.

### By phase

The faults came at the same times in both runs, to within 4 s. The dead machine lost its power, and `hopwire replace` ran on a spare one 20 s later.

| Seconds of F | What happened | A: settled | Cold, hot | F: settled | Cold, hot |
|---|---|--:|---|--:|---|
| 0 to 55 | The first load | 120,400 until the death | 77.9%, 65.6% | 123,200 | 78.3%, 64.8% |
| 55 to 181 | No fault | | | 150,000 | 99.78%, 99.78% |
| 181 to 281 | A machine dies, and is replaced | 142,600 | 92.7%, 87.0% | 150,000 | 99.61%, 99.46% |
| 281 to 311 | Two join | 147,300 | 95.1%, 94.5% | 148,200 | 97.6%, 97.0% |
| 311 to 481 | Two drain | 150,200 | 99.42%, 99.22% | 150,300 | 99.97%, 99.97% |
| 481 to 484 | A region is cut off | 104,400 | 58.2%, 51.3% | 103,500 | 86.4%, 81.8% |
| 484 to 526 | It stays away | 139,900 | 90.8%, 86.8% | 152,700 | 99.93%, 99.90% |
| 526 to 560 | It returns, and catches up | 149,500 | 96.9%, 94.8% | 148,200 | 98.1%, 98.1% |
| 560 to 600 | No fault of ours | 150,300 | 99.95%, 99.86% | 136,900 | 86.4%, 84.8% |

Three things made F late.

1. **The first 46 s hold three fifths of all that was late.** The largest firm's controller has about seven times an ordinary one's work. Its first split was made at 16 s, and its parts stayed on the same three nodes for over a minute.
   Ten minutes allow 90,000 late trades, so no cluster that must first find out where to split can meet the aim from its first second.
2. **A leader whose host stalls it.** At 559 s one machine lost 4.4 to 5.9 of its cores for seven seconds. It led three controllers, one of them a part of the largest firm, and their replicas in the returned region were still catching up.
   It gave up its programs within two seconds, but its leads only after about six. For four seconds 4 to 20% were in time, and that spell holds over a quarter of all that was late.
   The shorter spells at 147, 294 and 304 s each came as some machine lost five or six cores. The last two fell just after the joins, so the joins may not be to blame.
3. **Changes of leader.** The death made 10 s a little late, the region's loss 3 s, and its return 5 s. Its nodes were in full service again 24 to 56 s or more after the return.

The balancer did not rest: from 160 s on it nearly always had three to nine moves under way for the sake of load. The overload at 560 s set off four more splits, which left 51 controllers.

### The machines of F

Cores used, idle and withheld, over the ten minutes. East 6 died, and west 8 and north 9 were drained.

| Node | East | West | North |
|--:|---|---|---|
| 1 | 3.5, 3.5, 0.6 | 3.5, 2.9, 1.3 | 3.2, 3.9, 0.7 |
| 2 | 4.1, 3.0, 0.5 | 3.9, 3.1, 0.6 | 3.3, 2.9, 1.6 |
| 3 | 3.9, 3.8, 0.1 | 3.5, 3.1, 1.1 | 3.6, 3.8, 0.3 |
| 4 | 3.7, 3.4, 0.8 | 3.9, 3.4, 0.8 | 3.2, 2.9, 1.8 |
| 5 | 4.4, 2.7, 0.8 | 3.3, 3.5, 0.9 | 3.2, 4.2, 0.3 |
| 6 | 3.6, 3.1, 0.9 | 3.5, 2.7, 1.6 | 2.8, 3.6, 1.4 |
| 7 | 3.0, 4.2, 0.5 | 3.2, 3.3, 1.2 | 2.9, 3.1, 1.8 |
| 8 | 2.7, 4.1, 0.9 | 1.9, 5.5, 0.5 | 3.1, 3.9, 0.7 |
| 9 | 2.9, 4.3, 0.4 | 2.9, 3.0, 1.7 | 2.4, 5.4, 0.1 |
| 10 | 3.0, 4.3, 0.4 | 3.2, 4.1, 0.4 | 2.9, 3.8, 1.1 |
| 11 | 3.2, 3.2, 1.3 | 2.9, 4.2, 0.7 | 2.9, 3.4, 1.4 |
| 12 | 3.9, 4.1, 0.3 | 3.1, 3.3, 1.3 | 2.7, 3.7, 1.3 |

In A the means were 3.6 used and 3.1 idle.

### With no fault

After its check, F's cluster was offered these rates in turn, each for 30 s after 5 s of warm-up. **They were not checked,** since each check would have taken seven minutes.

| Offered | Settled | Cold and hot within 2 s | CPU, µs | Cores used, idle, withheld | Most withheld | Nodes that lagged, and that stepped aside |
|--:|--:|---|--:|---|--:|---|
| 180,000 | 178,700 | 92.0%, 89.4% | 558 | 3.8, 2.8, 1.2 | 4.4 | 11, 14 |
| 220,000 | 206,600 | 88.9%, 86.2% | 522 | 4.1, 2.7, 1.0 | 4.8 | 15, 10 |
| 270,000 | 249,800 | 87.5%, 84.3% | 482 | 4.4, 2.4, 1.0 | 4.9 | 18, 16 |

**What stops it is the worst machine of each second, and not the sum of the cores.** Half as much load again was hardly later, and over two cores stayed idle on the average machine.
The nodes lagged by turns, and a trade needs about four leaders. We did not have machines whose hosts withhold nothing, so we cannot say what those would sustain.

**For 600,000 a second,** this is reckoned and not measured. At 480 µs the nodes need 290 cores, which is about 85 such machines as busy as those of the last row, or 130 to bear a region's loss.
But a doubling gives only 1.3 times today, so the messages for each trade must first stop growing with the nodes. A stalled leader must also cost under a second, since more machines have more stalls.
[The limits of one account, of the bytes and of the check](thirty-six-machines.md#what-would-stop-600000-a-second) remain as well.

### Where a trade's CPU goes

In F a trade made 2.9 hops and 18 messages, sent 13 KB, and took 557 µs. With a region gone it took 432 µs. Much of the cost goes with the number of nodes and links, and not with the trades, as the table of growth shows too.

Two machines were profiled for 8 s in E. On the one whose host withheld little, half of the samples were idle. Of the rest, workers took 52%, HTTP 17%, the stores and the log 7%, and the machines' own network 22%.
By code, the kernel took about a third, the gateway and the controllers 6% each, copying 6%, the executor, zstd and the allocator 3% each. The profile is flat.
On the other, whose host withheld about five cores, the kernel took nearly three quarters, much of it spinning on locks. So a host that stalls a machine also makes its work dearer.

### The backup

In E a backup began on a spare machine, five minutes behind the cluster. It copied 25 GB in 190 s, at up to about 250 MB a second, and then its disk was full. It had never caught up.
Beside the overloaded cluster its cut advanced only 18 s in two minutes, though it went on copying, so one range held the cut back. We did not trace which. A fair trial needs a larger disk, and a backup that begins with the cluster.

## Growth

Machines of 4 cores, with two controllers for each node, `--scale` 0.25, 0.5 and 1, `--members --bulk --patience 4`, and one generator in each region. Each row is 30 s after 10 s of warm-up, in this order, on one cluster for each size.
The build is profile-guided, with all the changes but the one for rising loads. Every run was checked, with 0 wrong, but in the last two of 36 one generator's check was stopped before its end.

| Nodes | Offered | Settled | Cold and hot within 2 s | CPU, µs | Messages | Sent, KB | Cores used, idle, withheld |
|--:|--:|--:|---|--:|--:|--:|---|
| 9 | 24,000 | 24,100 | All | 504 | 13.7 | 8.4 | 2.3, 1.4, 0.3 |
| | 33,000 | 32,900 | All | 416 | 10.7 | 8.2 | 2.5, 1.3, 0.3 |
| | 43,000 | 43,100 | All | 349 | 8.5 | 7.8 | 2.6, 1.1, 0.3 |
| | 53,000 | 53,100 | 99.61%, 98.77% | 311 | 7.3 | 7.6 | 2.7, 1.2, 0.1 |
| | **49,000** | 49,200 | 99.99%, 99.99% | 327 | 7.6 | 8.3 | 2.6, 1.2, 0.1 |
| 18 | 40,000 | 40,200 | 99.30%, 98.67% | 579 | 18.4 | 10.5 | 2.1, 1.4, 0.4 |
| | 50,000 | 50,000 | All | 503 | 16.5 | 10.7 | 2.2, 1.3, 0.3 |
| | 64,000 | 64,100 | All | 433 | 14.5 | 10.1 | 2.4, 1.2, 0.2 |
| | 80,000 | 80,600 | 98.95%, 97.14% | 388 | 12.0 | 9.9 | 2.6, 1.1, 0.2 |
| | **73,000** | 72,900 | All | 414 | 14.1 | 10.4 | 2.6, 1.1, 0.2 |
| 36 | 70,000 | 71,200 | 99.83%, 99.59% | 577 | 22.3 | 11.2 | 1.9, 1.8, 0.3 |
| | 85,000 | 84,900 | 99.97%, 99.96% | 564 | 22.0 | 12.4 | 2.3, 1.3, 0.2 |
| | 110,000 | 104,100 | 91.8%, 89.3% | 511 | 20.4 | 11.5 | 2.3, 1.2, 0.4 |
| | 105,000 | 101,000 | 94.9%, 92.3% | 516 | 20.9 | 11.4 | 2.3, 1.3, 0.3 |
| | **95,000** | 95,300 | All, 99.99% | 539 | 21.7 | 12.9 | 2.4, 1.3, 0.2 |

`c4310433` sustained 28,000, 40,000 to 56,000, and 80,000, on other machines. **The cheaper trade of this round fades as nodes multiply,** since a bundle holds only what one gateway asks of one leader in one turn.
At the limit a trade makes 7.6 messages on nine nodes, and 22 on 36. A node has used about 2.5 of its 4 cores at each limit.

## Against `c4310433`

**This question is not answered.** Release builds of the two were to run in turn on nine machines of 4 cores, and that was tried on two sets of machines. Both times the old build's benchmark found its objects missing, and made no run.
It was given today's Tallyhall, and the script had been rehearsed only with the new build. On one machine afterwards the old build refused that module as `invalid_module`, so the objects had very likely never been made.

The release build of `f3a44487` ran three times on each set, with `--scale 0.1`, and all was in time and checked. At 22,000 a second a trade took 558 to 603 µs, and at 26,000 it took 497 to 504.
On other machines and at `--scale 0.25`, `c4310433` had taken 566 µs at 20,000 and 488 at 28,000. So at these rates there is no sign of a large change either way.

## Loss of power

Six nodes of 2 cores took 8,000 a second for 140 s, on a `trial` build of `f3a44487`. A loss of power killed a node and dropped all that it had not synced, and its boot note was deleted as a reboot would.
One region lost power, then one machine of another, and then all six together. After the first two the cluster served by itself. After the third it was closed, and one restart with `--closure` and the last probe's identifier opened it, 27 s after the cut.
The check found 0 wrong in 1,136,997 requests, and `hopwire audit` found the record sound. That is one run.

## What to try next

| Try | Why |
|---|---|
| Have a leader that is denied its cores hand over within a second | One such spell cost nearly ten times what ten minutes allow |
| Send one message to each peer for each tick, over all its controllers and gateways | Messages for each trade treble from 9 nodes to 36 |
| Split a controller in several parts at once, each with another leader from its birth | The first 46 s |
| Let a controller split while a move is being taken back | Run C |
| Let a node's slowness fade while its replicas move | In A the loading of the objects had one node rated at 47%, and that figure stood for minutes |
| Do not move the lead of a controller whose one thread is full | On three nodes with one overloaded controller, the lead was seen to go round every 6.5 s. That was not traced |
| Do not take a split between two firms for futile | The sample makes that rare, but a firm with few, large transactions could still meet it |

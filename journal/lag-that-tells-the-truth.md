# What the governor is told

**Decision.** A program queue's lag is the time that it will take to drain, and not its oldest job's wait. A node says when its lag has gone. While requests are held back, ticks last 16 ms between distant regions,
and votes and programs get a second before they are tried again. A weak node yields its leads only for a lag that outlasts one stall. The balancer moves work in an overload only off a node that keeps lagging, onto one that seldom does.

| Option | Verdict |
|---|---|
| The oldest job's wait (before) | The fair queue puts a whole backlog on the busiest caller, so it read several times too high. It also went on rising while the queue drained |
| **The time to drain, but at least a third of the oldest wait** | Kept. With a quarter, up to 600 programs a second were launched twice |
| Believe a lag for as long as it is, with no news of its end (before) | After a lag of 500 ms, thresholds were cut for another 500 ms with every queue empty |
| Never cut the flow below 60% of its usual level, and do not ratchet the threshold down to what was admitted | No gain that the noise did not hide, and more withdrawals. Not kept |
| A target of 160 ms | The same |
| Run 64 programs between turns, instead of 16 | The same rate. Not kept |
| **Ticks of 16 ms while requests are held back** | Kept: 5% more settled on 8% less processor time |
| **A second for votes and programs in an overload** | Kept. Withdrawals were how an overload collapsed |
| Run the stores' threads at the lowest priority | Not kept. They already have a niceness of 3, and cold reads wait in their queue |

## The problem

[On separate machines](slow-machines-on-separate-machines.md) an overload lowered the settled rate while cores were idle. We traced every lag sample and threshold of nine nodes with a core each, at `--scale 0.05` with 30 ms links.

1. **Nearly every lag was a program queue on the three nodes of the largest firm,** at 200 to 500 ms while their mailboxes waited 5 to 30 ms. Thresholds swung between 3 and 2,700 within four seconds.
2. **After a region's loss the backlog came in at once, and the cut that followed outlasted it.** For 1.5 s every queue was empty, while thresholds of 0 to 3 admitted a third of what the nodes could do.
3. **A node beside twelve busy loops did step aside at once, but it still led,** and so it was heard. What it told was its program queue of 2 s, which no other node would add to. That held everybody to a third for 3 s.
4. **When nodes were also stopped at random, up to 4,400 attempts a second were withdrawn,** and as few as a third of the programs that started were settled. Votes took 400 to 900 ms, against a timeout of 600.
5. **Half of the yielded leads followed a single stall of 200 to 300 ms,** which had ended by then. Each cost two changes of leader.
6. **Every node that heard a distant laggard told its whole region.** With 36 nodes that all lag, that is 430,000 messages a second. This was found by reading.

## Trials with switches

The switches changed every 4 or 5 s within one run at 20,000 to 22,000 offered, and each figure is the mean of five or six such spells. These runs were not checked.
The host's other cores were full of builds, and the same code settled anything from 7,000 to 19,000 a second, so only differences of a tenth or more mean anything.

| Code | Settled a second | Cores used, of 9 | With random stalls: settled | And withdrawn a second |
|---|--:|--:|--:|--:|
| Before | 13,300 | 7.8 | 5,900 | 38 |
| The time to drain, and news of a lag's end | 15,000 | 8.5 | 6,400 | 580 |
| And ticks of 16 ms | 15,700 | 7.8 | 5,600 | 1,270 |
| And a node is weak below 87% of its peers' speed, not 75% | | | 6,500 | 820 |

So a truer signal let more in, and the timeouts then threw some of it away. That is why they now stretch. The simulator showed the same more harshly: beside stalls, the truer signal alone settled 12,300 where the old settled 17,900.

The switches are in the commit *Try switches on the governor, the ticks and the door's queue*.

One scenario of the simulator then failed, in which all three disks of a controller are slow. Its leader had always stepped aside and handed over to a follower that was as slow, after which nothing waited for a commit and so nothing was held back.
A node now steps aside for its disk only if a replica beside it has a quicker one.

## Figures

These runs are checked, and nothing was wrong in any. *Before* is `d66c905a` and *after* is `2f3829ba`, in `trial` builds and in turn, on a quiet virtual machine of 32 hardware threads (AMD EPYC). Two clusters ran at once, on 16 threads each.

```sh
shape="--nodes 9 --controllers 9 --threads 1 --memory 600MiB --scale 0.05 --region-cores 3 --node-cores 1 --data /dev/shm/day"
day() { lab/measure/bad-days "$@" $shape --bench='--threads 6 --patience 3'; }
day steady --rate 17000 --seconds 10
day overload --rate 12000 --surge 2.15 --seconds 18 --slow 1    # and --surge 4.25
day region --rate 12000 --at 2 --until 10 --seconds 15          # and with 18 nodes and controllers, --region-cores 4 and no --node-cores
day stampede --rate 5000 --seconds 18
```

| Day | Before | After |
|---|---|---|
| 17,000 a second: cold in time | Not run | 94.6%, 100%, 94.1% |
| 25,800 offered: settled a second | 9,314; 12,234; 11,359 | 13,289; 18,392; 16,601 |
| And seconds late after it | 6, 2, 3 | 3, 4, 1 |
| 51,000 offered: settled a second | Not run | 11,850; 14,793; 14,508 |
| A region is paused: cold in time meanwhile | 56.8%, 71.6%, 70.8% | 81.6%, 96.5%, 77.7% |
| And seconds late, of 8 | 8, 8, 8 | 8, 3, 8 |
| The same with 18 nodes | Not run | 86.2%, 89.0%, 98.5%, and late for 7, 8 and 3 s |
| The stampede: cold in time after the loss | Not run | 81.2%, 72.3%, 83.3% |

**The aim of 90% in an overload is met in two runs of three at 1.5 times, and in none at three times. The aim for a region is met in one of three, and the stampede's in none.**
Two regions settled only 9,800 to 11,800 a second, so 12,000 was an overload for them, and not a backlog. At 7,000 on the busy host, one unchecked run was in time from 1 s after the loss, and one of the old code from 3 s.

About 3% of the stampede's receipts fail without being refused. That is about what its new connections send to the paused region, once each, in the 800 ms before they find it silent. This is reckoned, and was not traced.

We also closed a caller's queue after 0.8 s of waits in vain, instead of 2 s, which would let two tests of the queue judge from 3 s again. In a region's loss at 14,500 a second, 74, 72 and 78% were in time, against 70, 66 and 78%.
That shows nothing about a backlog that does drain, for which the 2 s were chosen, so they stay, and those tests still judge from 5 s and 4 s.

## Nodes that returned too soon

On 36 machines the one node that lagged stepped aside several times, and was back at its whole share within 6 s each time. Once it no longer measured as weak, its share rose whatever its lag.
Now the share goes on following the lag until it is whole, unless over a quarter of the node's peers lag too. The governor hears it meanwhile. This has run only in the regulator's model and the simulator.
A node that lags without ever looking weak still keeps all its clients.

## Sound links that were called down

On 36 machines `hopwire status` listed up to 17 links as down, even with no load. Thirteen of those began at one node. A node whose machine or network stands still holds up its own pings on every link, and two such stalls within 8 s made it avoid them all.
It now counts no lapse across a late round of its own, or while three quarters of its peers do not answer. The simulator shows that with a network that stalls. That this was the cause on those machines is a guess. Its peers may still avoid their links to it.

## The balancer

In an overload it took any node that was 30% busy to be at its limit, and moved work to any that was a fifth less busy. Uneven machines always offer such a pair. It now needs the lags themselves, which the directory's nodes hear anyway.
A node that keeps lagging while four in five do not counts as slower, as it did before [the balancer was made to rest](a-balancer-that-rests.md). That no longer follows from a general overload, or from one replica whose thread is full.

`BUSY` counts only the workers, which take about two thirds of a node's processor time. On separate machines the limit came at about the 60% that was called *near* it, with nothing left for the loss of a region. So a real node is now near its limit at 40%.
That is reckoned from those runs, and has not been compared on them.

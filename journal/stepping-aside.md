# Stepping aside

**Decision.** Each node decides its own *service*: a state (serving, follower only or out) and a share of its usual programs and clients.
A node lowers its share only while it lags **and** has an impairment that most of its peers lack. Meanwhile the governor does not hear it.
Apart from that, programs go round a queue at any node, in proportion to what they would gain. [The manual](../docs/architecture/load.md#slow-and-returning-nodes) has the rules.

| Option | Verdict |
|---|---|
| Every node's lag lowers every threshold (the release) | One node that is stopped half of the time leaves 66 to 85% of requests in time, since admitting less cannot cure it |
| A node that lags steps aside | An earlier trial: a healthy node stepped aside at a hiccup and took the only place, and 48% were in time |
| A node that gets under 70% of its cores steps aside altogether | An earlier trial: 100% in time. But a node with 60% of its core did worse than before, and a cloud's permanently weak machines would carry nothing |
| A central ratekeeper chooses who steps aside | Not built. It needs a leader and a round trip more, and the median of one's peers gives the same bound without either |
| **A share that the node moves by its own lag, if it is weak beside its peers** | Built |
| The same, with no way round a healthy node's queue | Built first. One busy node's program queue stood at 500 ms while eight nodes were idle. See [below](#one-queue-still-set-the-rate) |

## Figures

Nine nodes and nine controllers ran with a core each, and the generator had three, on a 32-core host whose other cores were full of builds and tests. The balancer was on, and every run was checked, with nothing wrong.
This cluster held 14,000 a second in one run of 10 s, which we take as its sustained rate. We did not search for the limit. *Before* is `73d24434`, and *after* is `1adeec21`'s admission.

```sh
shape="--nodes 9 --controllers 9 --threads 1 --memory 600MiB --scale 0.05 --region-cores 3 --node-cores 1 --data /dev/shm/day"
day() { lab/measure/bad-days "$@" $shape --bench='--threads 3 --patience 3'; }
day slow --rate 10000 --at 2 --until 12 --seconds 14
day region --rate 9500 --at 2 --until 11 --seconds 22 --return-loops 6
day overload --rate 9500 --surge 2.2 --seconds 24 --slow 1
```

| Day | Before, one run | After, three runs | Aim |
|---|---|---|---|
| A leader is stopped half of the time: cold and hot in time | 98.3% and 95.9% | 100% of both, each time | Met. How far the sustained rate falls was not measured |
| A region is paused: seconds late | 4 | 2, 2, 1 | Met. Of those that arrived in the 2 s before the pause, 2 to 5% are late too, as they were before |
| It returns beside six busy loops: cold in time | 99.88%, and late for 5 s | 99.998%, 100%, 100% | Met |
| 1.5 times the sustained rate, with one such leader: settled a second | Not run | 14,027; 11,814; 12,950 | That is 100, 84 and 93%, for an aim of 90%. One miss |
| The same: seconds late after it ends | Not run | 1, 1, 1 | Met |
| Three times the sustained rate | Not run | No valid run | In the one try the generator was 2 s late, and 8,859 a second settled |

Eighteen nodes were not run. Only the last two steps below were measured by themselves, so the separate gains of the share, the way round a queue and the new gains are not known.

| Step | Slow leader, cold in time | Region paused, seconds late | 1.5 times, settled |
|---|---|---|---|
| The share alone, on a host that gave every node about half of its core | 79%, against 80% before | | |
| With the way round a queue and gentler gains (`8e83c9c6`). The balancer was off, and the rates were 11,000, 10,000 and 21,600 | 99.66% | 4 | 12,385 |
| A weak node keeps its leads while only its programs wait | 78%, 100%, 100%, 100% | 5 | 10,856 |
| A queue closes after 2 s and not 1 s, and the threshold rises twice as fast | 100%, three times | 2, 2, 1 | 11,814 to 14,027 |

The run with 78% was on cores that others were using, so that the healthy nodes got only about two thirds of theirs. The weak node took between 1 and 2 s to look weak beside them, and throttled everybody meanwhile.
At the third step, a region that was killed and restarted beside busy loops had every second in time from the kill on, in one run.
With `--flood 40000` beside 8,000 a second, at the second step, 99.5% of the others' cold trades were in time. All the late ones arrived in the flood's first 3 s.

## What is left

- **A weak node's work goes to only two others.** Groups are placed in sets of three nodes, so the two that share its groups take all its programs and leads. In the overloads it was those two that lagged, while the other six used about 85% of their cores.
  That is the likely cause of the miss above. They could pass their own clients on, or the balancer could move replicas off a node that stays weak. Neither is built.
- **The start of an overload costs a second or two.** The threshold appears late, and is then cut too far. The worst single second settled 4,286, at the third step.
- **A flood makes others late for its first seconds,** until its queue closes. We did not try holding back the refusals of a client that ignores `Retry-After`.
- **The simulator's scenario is harsher than a real node.** Its threads are never preempted, so one long turn silences a node. There a leader with half of its speed cut an overloaded cluster to about half of its rate for 3 s.

## What counts as weak

The node is told one figure, ten times a second: the percentage that it gets of the processor time that it asks for.

| Measure | Why not alone |
|---|---|
| CPU used while work waits | A node whose one hot replica fills one thread uses a quarter of four cores, and is denied nothing |
| Time that threads wait for a core (`schedstat`) | A node has more threads than cores, so a busy one waits for itself. It also misses a hypervisor and a stopped process |
| Steal | It misses neighbours on the same kernel |
| Late timers | A sleeping thread is woken ahead of a busy neighbour, so it misses those too |

So waits and steal are added, and capped at the part of its cores that the node neither used nor left idle. Late timers are a second estimate, with a like cap, and the worse one counts.
On a host that was busy with builds, all nine nodes measured 45 to 70%, and the one that was stopped for half of the time measured 30%.

A node is weak below three quarters of its peers' median. Fewer than half can be, and none acts unless half of its peers are in full service.
Nodes exchange these figures only while one is in doubt, and measure nothing without a load. So idle clusters and most tests send no new message.

**Our first version made four of nine nodes step aside when all were slowed alike.** Each compared its own smoothed figure with its peers' older ones, and the verdict was then held for 3 s.
Now a node tells its peers its worst recent figure, and it is the figure that is held, not the verdict.

## One queue still set the rate

We first deleted *sparing*, by which programs avoided one lagging node for 5 s, and put nothing in its place. A trace of nine real nodes under overload showed why that was wrong.
Nearly every lag was in the program queue of a single node, which changed every second or two. It stood at 500 ms while the others' were empty, and windows fell to 2.
Programs are the one kind of work that any replica can do. So a node now tells how long they wait, and each sender diverts a fraction that grows with the difference.
It has no state, needs no minimum size of cluster, and does little when all queues are equally long.

## The governor swung

In the same trace a caller's window went from 600 to 2 and back about every 2 s. A move shows in the lag some 250 ms later, and the integral gain was about eight times too high for that delay.
It is now a quarter of what it was near the target, and grows with the square of the excess. The threshold rises most quickly while the flow is below its recent level, as in TCP's slow start.

The simulator showed a second fault. **The worse a node lagged, the less it was heard.** Its housekeeping waited behind long turns, and so spoke twice a second, but each report was believed for 100 ms.
The others raised their thresholds meanwhile. Housekeeping now goes to the front of the queue, and a lag is believed for as long as it is.
For the same reason a weak leader took 3 s to hand over, since it watched its heir for several heartbeats. A yielding leader now begins at once, and yields as soon as its turns wait three times the target.
At first a long program queue made it yield too. That handover caused 2,300 retries, for a queue that would have drained by itself.

The switches with which we compared gains are in `3a3cfa63`. In the simulator, with no weak node, the old gains settled 2,340 to 2,590 a second of 4,000 offered, and the new ones 2,700 to 2,780.

## What it replaced, and what remains

| Mechanism | Now |
|---|---|
| Spared | Deleted |
| A node that is far behind, or stranded | Both are the state *out*. The bit in pings that carried them remains, because protocol 26 has only that. Each replica still measures its own arrears, which is the input |
| Slowness by lag | Deleted. The balancer reads the service instead |
| Hindered | Remains, for a leader that lacks the time or has a full disk. It also keeps a group from going short, which a weak leader must still do |
| Disk probation | Remains. It also serves the directory, idle groups and clusters under protocol 26, and its field is in a released message. An orderly handover waits for the slow disk, so resigning is still the last resort |

The directory's leader does not yield. Nobody has measured whether it should.

## The rules for fairness

`Shares` and a new `FairQueue` are in the model. The queue serves programs, a lane's postponed transactions and a replica's backlog, which now charges by bytes.
Three places keep their own comparison. The API's memory and a gateway's places hold their counts in other tables, and a lane's load multiplies the free room.

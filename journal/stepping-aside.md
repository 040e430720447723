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
It is now a quarter of what it was near the target, and grows with the square of the excess. The threshold rises quickly only while the flow is well below its recent level, as in TCP's slow start.

The simulator showed a second fault. **The worse a node lagged, the less it was heard.** Its housekeeping waited behind long turns, and so spoke twice a second, but each report was believed for 100 ms.
The others raised their thresholds meanwhile. Housekeeping now goes to the front of the queue, and a lag is believed for as long as it is.
For the same reason a weak leader took 3 s to hand over, since it watched its heir for several heartbeats. A yielding leader now begins at once, and yields as soon as its lag is three times the target.

## What it replaced, and what remains

| Mechanism | Now |
|---|---|
| Spared | Deleted |
| A node that is far behind, or stranded | Both are the state *out*. The bit in pings that carried them remains, because protocol 26 has only that. Each replica still measures its own arrears, which is the input |
| Slowness by lag | A node that has stepped aside reports no lag to the balancer |
| Hindered | Remains, for a leader that lacks the time or has a full disk. It also keeps a group from going short, which a weak leader must still do |
| Disk probation | Remains. It also serves the directory, idle groups and clusters under protocol 26, and its field is in a released message. An orderly handover waits for the slow disk, so resigning is still the last resort |

The directory's leader does not yield. Nobody has measured whether it should.

## The rules for fairness

`Shares` and a new `FairQueue` are in the model. The queue serves programs, a lane's postponed transactions and a replica's backlog, which now charges by bytes.
Three places keep their own comparison. The API's memory and a gateway's places hold their counts in other tables, and a lane's load multiplies the free room.

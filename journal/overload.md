# Overload

**Decision.** Admission is decided once, at the node where a request enters. Each caller has a window there, which shrinks while work waits
too long on *any* node that transactions pass through. What exceeds it waits outside, unparsed, and what has been let in is finished.

| Design | Offered far too much |
|---|---|
| A limit on open transactions | 216 a second settled of 8,000 |
| Every node refuses by a rank that the request drew | Fell to 5% of the rate, at twelve controllers |
| [A window for each caller](#the-second-design), applied at gateways and at controllers | No collapse, but four places decided, and controllers threw away work that others had done |
| **The same window, at the entrance alone. A node that lags tells the others** | One place. Its price: one slow group holds back work that would never have touched it |

In the last, a node's lag is the least of its latest four samples, as in CoDel, and the aim is 80 ms. Steering by single samples took every hiccup of a
busy machine for an overload. The price is real: two disks that take 400 ms in one group cut sends to other controllers from 1,000 a second to 230.

The rest of this page tells how the window was found, on the old node and in its words: the *bar* is now the threshold, and a *rank* a priority.

## The problem

The first version had one defence: 4,096 open transactions per node. On a saturated machine, offered
8,000 a second, it settled 216, sent 2,509 messages for each, and left 38,000 requests `unknown`. Once
queues passed the timeouts, programs were launched again and attempts withdrawn, and that was more
work. The cluster has to refuse work before that point, and refuse the right work.

## What to measure

| Signal | Why not, or why |
|---|---|
| Open transactions | A dead leader multiplies them for a second, and then nothing should be refused |
| How long transactions take | The same, and one contended object would throttle everything |
| A node's busy time | Batching makes a node look fully busy long before it is |
| **Queueing delay, by a probe to a sibling** | Faults give no reading rather than a high one |

Only the last was built. A follower probes its leader, so an overloaded leader slows all three regions
without any further message.

## Whom to refuse

A transaction visits five nodes. If each refused a third at random, nine in ten would die somewhere,
most after costing work. So a request draws one rank at its gateway and every node refuses from the
top, as WeChat's DAGOR does. Drawing the rank between zero and the *caller's recent rate* gives max-min
fairness for nothing: with the bar at r, every caller gets the lesser of its rate and r.

Rates are counted per gateway. A firm that floods every node at once is held to the bar at each, so it
can still take more than a large firm that uses three.

## What failed

**The first control law oscillated.** It cut the allowance in proportion to the lag, and went on
cutting while a long queue was already draining. The unit test of a tenfold flood caught it: a modest
caller lost 3 requests in 100 in the troughs. On a model with 100 to 200 ms of dead time, a gain of 0.04
with a derivative weight of 2 kept a node 86 to 98% busy, with troughs at 40% of capacity; 0.02 with a
weight of 5 to 10 kept it 98 to 99% busy with troughs above 65%. The proportional term is now capped,
and the first cut is computed from how fast the queue grew.

**Probes alone left a hole.** With the processors taken away by other work, echoes came too late to
count, the lag read as zero, and the gate opened: 11 a second settled out of 20,000. A node now also
counts how late its own ticks are.

**It took failovers for overloads.** The gate now bears a queue until it reaches 250 ms or has lasted a
second. [The runs on real machines](history/faults-on-real-machines.md) tell how we found that.

## Figures

These are from before that change. Four controllers on three cores of a busy machine, 30 ms
links, `skewed`, one 8 s run each, with `hopwire bench --accept-overloaded`:

| Offered | Settled | `overloaded` within, p99 | p99 of those settled |
|---|---|---|---|
| 6,000 | 5,263 | 90 ms | 262 ms |
| 9,000 | 6,082 | 98 ms | 309 ms |
| 22,000 | 5,049 | 414 ms | 1,212 ms |
| 40,000 | 1,781 | 1,696 ms | 2,572 ms |

At seven times its capacity the cluster spends its time saying no: a refusal still costs an HTTP/2
stream and the parsing of its arguments.

On the same cluster, beside 3,000 a second of ordinary traffic, a firm flooding at 15,000 a second
(`--flood`) was served in full and nobody was refused. At 30,000 it lost 15% and the others 0.5%.

## At twelve controllers, resends defeat it

These runs, at `21bc596`, are from one 32-core machine that sustained 22,008 a second.
Offered 66,000 by clients that accept a refusal, it settled 30,354. Offered the same by clients that
resend, it settled **1,130**. What we saw:

- **Resends multiply the load.** Each request was sent 7.7 times, and the nodes said `overloaded`
  8.6 million times, against 0.6 million without resends.
- **Saying no took the processors.** By the names of functions in a 3 s profile of all nodes, HTTP and
  JSON had 39%, allocating and copying 22%, and the protocol and programs together 9%. The gate is asked
  only after the body is read and parsed, and its arguments encoded.
- **The machine was full, and no node was.** The generator took 12 cores, and the busiest node 0.6.
  Generators on machines of their own would leave the nodes more. We did not try that.
- **What was admitted was mostly wasted.** The link's p99 reached 1.4 s, past the timeouts of 0.5 to
  0.8 s. Of 1.2 million programs started, 160,000 committed. 175,000 were relaunched, and 121,000
  attempts withdrawn. The counts include the run at 8,000 that followed.

**It feeds itself.** At 27,000 a second, beside builds, it settled about 25,000 for ten seconds while
refusing a few. Their resends added up, and fifteen seconds later it settled 1,000. So the sustained
rate is the edge of a cliff, and losing cores for a while can push a cluster over it.

Our guess was that the benchmark's clients were to blame, since they ignore `Retry-After`. That was half
right. Pausing for 1 to 1.5 s, they got 19,359 a second, but it was down to 9,805 after 15 s and still
falling. Waits were normal only 11 s after the end, when the last of them had given up.

## The second design

The small rig below is six controllers at scale 0.05 on 30 ms links, with the nodes pinned to nine cores
and the generator to seven others. Each figure is one run of 6 to 12 s. Builds ran beside all of them.

### The cause was not the resends

We expected dear refusals and rude clients. But on four cores the old build, offered just 6,000 a
second, fell to 200 within three seconds, and its profile was flat. The counters told more. Offered
27,000 for 12 s, it **started 249,000 programs and committed 4,541**, with 101,000 relaunches and 25,000
withdrawals. The gate was not being overwhelmed. It was open.

- **It bore 250 ms at each node, and a transaction queues about ten times.** So the timeouts of 0.5 and
  0.6 s fired before the gate did anything.
- **It had to bear that much,** because its only other answer was a refusal, and a failover must cause none.
- **It limited a rate.** Most of a transaction's work comes long after it is admitted, so by the time the
  lag showed, seconds of work were already inside. And each correction was at most 15%.

### The attempts

| | What changed | What we saw |
|---|---|---|
| 1 | The gate acts at 50 ms. Barred requests wait at the gateway, unparsed, and draw a new rank. Gateways are told the bar | No collapse: 8,185 a second of 27,000 offered. But at 7,000, below capacity, **14% were not settled**. A hiccup barred the largest firm, one request was unlucky nine times, and the firm was marked as over its share |
| 2 | Each caller waits in a line, first come first served (`ab52c54`) | 99.94% at 7,000. But 5,478 of 30,000: a node's bar swung between 1 and 10,000 a second every few seconds, and two programs in three were turned back on their way |
| 3 | **A rank is the caller's open requests, so a bar is a window.** Gateways also apply a bar that many controllers share (`6ea64a3`) | 100% at 13,000, and **13,499 of 36,000**. Bars stayed mostly within a factor of five |
| 4 | A caller that is often refused counts for more (`3a802ff`) | Before it, a flood of 100,000 a second cost the others 17%: it had a share at each of 21 gateways, and the largest firm at three. In the end none, though other work had made the nodes faster by then |
| 5 | A gateway's open requests may only double in 0.4 s (`cd326bd`) | Before it, a step to 40,000 cost three seconds at a third to a half of the rate, and 24,000 withdrawals. At twelve controllers about 1% of attempts are still withdrawn |
| 6 | One cut takes at most half of the worst rank, and a caller counts for more only once three quarters are refused (`736c6a6`) | 4 had gone too far. Twelve controllers settled 33,695 of 40,000 with the busiest node at 0.65 of a core: it looked as if hiccups shut the largest firm out, and its refusals kept it out. After, 38,765 with that node at 0.98, though on a quieter machine |
| 7 | A gateway remembers which controller sent a request back (`489c79e`) | With one controller short of processor and rude clients, 774,000 programs were started for 107,000 commits. After, 292,000 for 119,000 |

The comparison of 2 and 3 is not clean. Between them we found that the builds were taking the nodes'
cores in spite of their idle priority, since Linux shares the processor between sessions first. From the
second run of 3 on, each node had a session of its own. The first run of 3 settled 5,265, with four
seconds of almost nothing and then about 10,000. We chose the window for what the gates' logs showed, and
for the reason TCP has one: it lets less in the moment answers slow down, with no measurement to wait for.

**Waiting outside is what lets the gate be quick.** A queue at the door has no timeouts running, so the gate
can overreact to a hiccup at no cost but time. Only a caller that has waited a second in vain is refused.

**Clients pay for resends out of successes:** one for ten, and ten a second. We did not hold back first
sends, as adaptive throttling does. A client that refuses its own caller's work would flatter the figures,
and the node is the one that knows whose work to refuse.

**A busy machine still costs the largest firm.** A node that is kept off its core looks just like a full one.
With attempt 5, and builds starving the generator so that it sent in bursts, twelve controllers settled
only 24,600 of 36,000. We did not run the first design beside it, so we cannot say that it would have done worse.

### What the tests found

- **A full window looked like no traffic.** A model in the unit tests settled into bursts with empty periods
  between them. The gate took each for a trickle that could not be the cause of lag, and raised the bar,
  which held the queue at four times its target. It now judges by the last few periods.
- **A healed partition looked like a queue.** A fifth of the simulator's seeds now have gates that shut at
  8 ms, so that work is refused among the faults: 2,168 times in 1,500 seeds, and 849 on another's behalf.
  A few of them refused work after healing, because probes that had sat out the fault were read as lag.
  Only probes sent during the present spell of close watching count now. As a planted bug we let bars never
  expire, and 12 seeds of 200 caught it.

### Not tried

- **Holding back the answer to a resend that comes too early.** It would enforce `Retry-After` on rude
  clients, at the price of a table of refused keys and of memory for each that waits.
- **Refusing before the router.** A refusal still costs an HTTP/2 stream, a token's hash and reading the
  body. Leaving the body unread would reset streams, and HTTP/2 libraries hang up after too many.
- **Stretching timeouts by the lag, and a lane for heartbeats.** With the queues short, no leader
  changed for overload in any run from the second of attempt 3 on.

# Overload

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
second. [The runs on real machines](faults-on-real-machines.md) tell how we found that.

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

[The tables](../docs/results-overload.md) are from one 32-core machine that sustained 22,008 a second.
Offered 66,000 by clients that accept a refusal, it settled 30,354. Offered the same by clients that
resend, it settled **1,130**. That is not mended. What we saw:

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

None of these has been tried:

- Ask the gate before reading the body, so that a refusal costs only its headers.
- Give clients a budget for resends, as a share of what succeeds. No pause bounds the load while new
  requests keep coming and each old one is kept for 10 s.
- Let `Retry-After` grow with the share that is refused. It is always 1 s.

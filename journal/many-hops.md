# Transactions of many hops, past the limit

**Decision.** A gateway launches a program again only when it is overdue by the trips that others are taking. And admission counts a
request as several if the programs that come home have made many hops.

| Settled a second of `slow-reads` (24 hops) | Offered 2,500 | Offered 5,000 | Ended `unknown`, of the latter |
|---|---|---|---|
| A relaunch waits for three usual trips | 927 | 300 | 9,494 |
| **And admission weighs by hops** | **1,201** | **1,690** | **243** |

Each is one run of 8 s, of a debug build on four cores of a shared machine, which kept up with 1,500 a second:
`hopwire bench --scale 0.005 --controllers 6 --link-delay 30ms --members --tls --patience 5 --rate 0 --beside slow-reads:RATE`.

## The problem

A release build that kept up with 1,000 a second settled 324 when it was offered 4,000. It started 71,818 programs, of which 54,468 were
second and later launches, and committed 2,485. A program queues at each hop, so 24 queues of the 80 ms that admission aims for are four
times the 500 ms after which it was taken for lost.

## The wrong guess

We took the relaunches for the cause, and mending them alone gained nothing. Trips went from 20 ms to seconds at once, before any slow one
had come home to say so. **Admission had not acted at all.** It bars nothing while a node admits under 200 a second, since such a trickle cannot
be the cause of any lag. But six nodes' trickles of these transactions were most of what the cluster could do.

So the trickle is divided by a sixth of the usual hops, and the lag that is aimed for is up to halved. Programs of six hops or fewer are
treated as before. The weighing was not measured without the first change.

## What is left

- A transaction that is dear for another reason, such as gathering many objects at once, still counts as one.
- A few programs of many hops among many short ones are still launched again in an overload.

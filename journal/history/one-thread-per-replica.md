# One thread per replica

## The problem
The aim is 40,000 transactions a second at 300 µs of CPU each, summed over every replica, with 39
processes on 32 cores. Prototypes before the project put a program's run at 45 µs and a Raft entry
at 0.7 to 4 µs, but one TCP write, sent and received, at 46 to 390 µs on small VMs, nearly whatever
its size. So the budget goes on wake-ups and system calls, and the node is built to make few.

## What was chosen
- **One thread** runs the peer sockets, the HTTP server and the replica. There are already more
  processes than cores, so a second busy thread adds no capacity, and each hand-off adds a wake-up.
  HTTP has since moved to a thread of its own.
- **A turn** takes everything that has arrived, advances the replica once, and makes one write to
  each peer. No timer waited for a batch to fill; [a busy node now rests](cpu-per-transaction.md).
- **One more thread** syncs the log, taking all that was queued during its last sync.
- **One connection per pair**, used both ways. A replacement machine is answered on the connection
  it dialled, so it can rejoin before the directory has its address, even in a directory seat.

A multi-threaded runtime, and a reader and a writer task behind a channel for each peer, were set
aside by this reasoning. They were not built or measured.

The price: whatever the replica does, such as reading an old history from disk or validating a
module, delays every message and request on that node. And one replica cannot use a second core.

## What it costs
`hopwire dev --controllers 3 --link-delay 30ms`, release build. A throwaway HTTP/2 script sent
`pay` between 20,000 accounts, evenly paced over all nine replicas, for 5 s. Figures are per
payment, summed over the twelve nodes' `/metrics`. **The machine was badly oversubscribed** by
builds (load average 66 to 84 on 32 cores).

| Loop | A second | CPU µs | Turns | Messages | Peer writes | Syncs |
|---|---|---|---|---|---|---|
| As chosen | 1,000 | 1,493 | 16.0 | 14.8 | 13.1 | 5.4 |
| As chosen, two runs | 8,000 | 277, 237 | 2.1, 1.6 | 7.9, 7.6 | 2.7, 1.9 | 0.69, 0.48 |
| Not letting request handlers run first | 8,000 | 413, 201 | 4.4, 1.3 | 9.0, 7.6 | 4.8, 1.5 | 1.47, 0.26 |
| Advancing after every input | 8,000 | 295, 496 | 1.6, 4.5 | 7.6, 9.2 | 2.0, 5.2 | 0.48, 1.69 |

An idle node used 0.6% of a core.

The comparison that I meant to make failed: two runs of one loop differ by more than the loops do.
So going to the back of the queue before a turn is kept on reasoning alone.

What the rows do show is that CPU follows turns, at very roughly 100 µs plus 85 a turn. And they
show a trap. A process that is kept waiting for a core finds more at each turn, so **a busy machine
makes this design look cheap**. At a low rate nearly every message has a turn and a write to itself,
and a payment costs five times the budget. On a quiet machine expect something between the two. If
cost matters at middling rates, the next thing to try is a least time between turns.

## The injected delay
Waits are judged in round trips of the link, so a sloppy delay would blur every result. Lateness of
150 sleeps of 30 ms, started at random phases, at load average 44:

| Timer | p50 µs | p90 µs |
|---|---|---|
| `tokio::time::sleep` | 1,164 | 1,272 |
| A `timerfd`, rounded up to 250 µs | 200 | 306 |

Tokio's would have added 2.3 ms to a round trip of 60. With the `timerfd` the link probe measured a
mean of 60.6 to 60.8 ms idle, and 61.2 to 63.4 ms in the runs above. The rounding caps the wake-ups
that the delay causes at 4,000 a second. It also merges writes that a real link would have kept
apart, so peer writes read a little low when a delay is injected. The `timerfd`, and a clock that
counts suspension, tie the node to Linux.

Frames are held at the sender, so a node that is killed takes its last 30 ms of messages with it.
News of a closed connection is delayed too; otherwise failover would look faster than distance allows.

## Faults, tried by hand on real processes
| Done to a node | What happened |
|---|---|
| Four bytes overwritten in each file of its store | It set the data aside and was ready again in 0.4 s |
| Directory removed, on a controller and on the directory | Ready in 0.4 s and 0.3 s |
| `dir-b` started empty on new ports, with nobody told | Ready in 0.4 s |
| A limit on file size below what it had to write | It stopped, naming the file, and rejoined when started again |

These held a handful of transactions, so the times say nothing about large stores.

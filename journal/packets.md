# Packets

**One rule batches everything: do it at once, unless it has been done since the last tick, and otherwise at the next**
(`server/src/batching.rs`). It governs writes to each link, syncs of the log, and the hand-offs to and from clients' threads. No
thread rests. Ticks come every 0.5 ms where regions are close, and every 1 ms beside a round trip of 20 ms or more. A busy node doubles
that, and beside a long link does so twice. At first it was far links and the log that had longer ticks, whatever the load, as in the
bold row below. [Tails and ticks](tails-and-ticks.md) says why that changed.

| One-way delay | Near links and clients, ms | Far links | The log | CPU µs a transaction | p50 / p99 ms |
|---|---|---|---|---|---|
| 30 ms | 1 | 1 | 1 | 882, 752 | 72.7 / 86, 71.2 / 75 |
| | 1 | 2 | 1 | 770, 713 | 72.7 / 77, 72.7 / 79 |
| | **1** | **2** | **2** | **728, 622** | **74.8 / 80, 73.7 / 78** |
| | 1 | 4 | 2 | 661, 682 | 77.3 / 83, 77.3 / 82 |
| | 2 | 2 | 2 | 645, 575 | 79.4 / 87, 77.8 / 86 |
| | *A process for each replica, resting (ed27496), at scale 0.2* | | | *2,163* | *70.1 / 93* |
| None | 1 | 1 | 1 | 843 | 11.3 / 16 |
| | **0.5** | **0.5** | **0.5** | **1,077** | **7.8 / 12** |
| | No throttle | | | 1,808 | 7.0 / 14 |

Each figure is one run of 5 s on a 32-vCPU AMD EPYC machine that ran nothing else, with the intervals switched by hand:

    hopwire bench --scale 0.02 --controllers 12 --nodes 6 --link-delay 30ms --rate 8000 --seconds 5

The same setting differed by up to 17% between two runs, so trust only the order of the rows. They were taken with "within the last
interval" for "since the last tick". The latter, as kept, was 0.5 ms faster with no delay, and no different with it.

The intervals matter at moderate load, and hardly at the limit, where work gathers by itself. At 50,000 a second with no delay,
a transaction cost 444 µs with 1 ms and 467 with no throttle at all.

## The problem
A write, sent and received, costs tens of microseconds on a virtual machine, nearly whatever its size, and most of that is waking the
receiver. When each replica was a process, one at [sixty controllers](history/sixty-controllers.md) had 130 peers and few of its messages
shared a packet. Hopwire's own thread used a third of a core, and moving its packets used more than twice that. Now a node's replicas
share one link to each peer, and a busy link costs one write a tick, however much it carries.

## What else a link does
- **It is dialled when first needed,** and carries both directions. When both ends dial at once they agree on one connection.
- **Long transfers take a second connection,** so no heartbeat queues behind a snapshot or a scan.
- **Acknowledgements are delayed,** to ride on the next write. Linux drops that whenever one has waited in vain, so we ask again
  after each read. With another change that took a leader from about 14,400 packets a second to 11,800.
- **Reno replaces BBR,** which every 10 s holds a connection to four packets a round trip. The evidence is thin.
- **Linux lets a connection have 4 MB in flight,** which over 60 ms is under 70 MB a second. A process cannot raise that without
  privileges, and more connections would mean more writes, so it is [left to the operator](../docs/operating.md).

## What this replaced
Each of these saved packets for a process that was one replica. The figures are from 2-core machines in three sites, 60 ms apart.

| Mechanism | What it gave | What it cost |
|---|---|---|
| [Resting between turns](history/cpu-per-transaction.md), deaf to the sockets, for up to 8 ms | 30,000 a second on one machine, from 21,600 | About ten rests for each transaction: a p50 of two round trips under load |
| A funnel: four quiet neighbours carried all the busiest replica's traffic | 5,900 packets a second there, from 20,200 | One more hop and up to 3 ms, four times over. The first funnel closed after a stall, just when it was needed |
| Dialling likely peers at the start | A step from nothing to 40,000 a second no longer took 15 s | Thousands of handshakes. A node now has few peers |

UDP would save the packets that are acknowledgements. We did not try it, since it means our own congestion control and encryption.

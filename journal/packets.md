# Packets

**The problem.** At [sixty controllers](sixty-controllers.md) a replica has 130 peers, and few of its
messages share a packet. On our 2-core machines the network is a tunnel that runs on those same cores.
Hopwire's own thread used a third of a core, and moving its packets used more than twice that. The
busiest controller had a packet from every node of its region for every transaction.

Figures are from 2-core virtual machines (AMD EPYC, some at half the speed of others) in three sites,
60 ms apart, with TLS. **Each is one run of 14 to 18 s, on noisy hosts.** Packets are the interface's
counters, in and out together. The variants were switched from the environment, as in `cf92524`.

## Every node

Twelve controllers at 8,000 a second:

| Variant | An ordinary leader: packets a second | Its syncs | Cold p50 / p99, ms |
|---|---|---|---|
| As it was | 17,000 | 1,370 | 96 / 169, and 87 / 152 in a run of 60 s |
| One connection a pair, and Reno for BBR | 17,200 | 1,532 | 88 / 134 |
| And an entry every 2 ms at most | about 14,400 | 460 | 88 / 133 |
| And acknowledgements delayed, and all outcomes unhurried | 11,800 | 460 | Not taken |

- **One entry a beat.** A leader made an entry, three syncs and four packets for nearly every vote.
  Now it waits a thirtieth of its group's round trip, and four times that if it has only outcomes.
  Replicas that are close to each other do not wait at all.
- **One connection.** When two nodes dialled each other at once, each wrote to its own, so every packet
  needed another to acknowledge it. Making them agree **saved nothing that we could see**, because a
  leader's links to other regions carry traffic one way only. It stays because the next point needs it.
- **Delayed acknowledgements.** Linux drops them whenever one has waited in vain, so we ask again after
  each read.
- **Reno.** These machines default to BBR, which every 10 s holds a connection to four packets a round
  trip. The busiest leader's log needs 10 MB a second. We changed it on that reasoning. The evidence is
  thin: the row above, and one run at 40,000 in which BBR settled 95% in time and Reno 100%, with
  other settings changed too.
- **Dialling ahead.** A node now dials its likely peers as it starts. With that, and with
  [cheaper handshakes](access.md), a step from nothing to 40,000 no longer takes 15 s to absorb.
- Making every outcome wait for company was dropped. On a link with 16 messages a second little company
  comes, and a reader of the object would wait for it.

## The busiest replica

No batching helps a node whose 60 neighbours each have one message for it. The options were to send
it fewer messages, or to send them from fewer nodes.

It already has the fewest: a program in, the program out, a prepare in, a report out. Hubs for the
whole region would double everyone's packets to save those of three nodes. So only a replica with twice
the median load gets a **funnel** (`traffic/funnel.rs`): four quiet neighbours that carry all its traffic.

| At 30,000 a second, the busiest leader | Packets a second | The tunnel, % of a core |
|---|---|---|
| Relaying only, at 20,000 a second, with the funnel open a quarter of the time | 11,000 | 35 |
| Six aides, every 2 ms | 7,300 | 30 |
| Four aides, every 4 ms | 6,400 | 26 |
| **Four aides, every 3 ms** | 5,800 | 25 |
| The same at 48,000 a second | 6,300 | 20 |

Once the controller [stayed up](staying-upright.md), we took the funnel out again, at 40,000, some 25
minutes after the run with it:

| | The busiest leader's packets | Its followers' | Within 2 s | Cold p50 / p99, ms |
|---|---|---|---|---|
| With | 5,900 | 5,000 | 100% | 127 / 262 |
| Without | 20,200 | 19,000 | 99.5% | 133 / 528 |

We had expected it to fall over without, and it did not. But it missed the 99.9%. The funnel costs one
more hop and up to 3 ms on each of a transaction's four messages, and more packets for each aide.

**The first funnel failed just when it was needed.** A way was given up after 100 ms of silence, and
aides were dismissed when their load rose. A stall of the busy replica does both, so it came out of the
stall to the full rain of packets. Ways now last 400 ms, and the funnel stays open for 5 s. The price is
that a silently dead aide loses its share of messages for that long. They are sent again.

It also chose aides by load alone, and picked one on a host that took a third of its time. A stop now
says whether its node is running late.

## What did not help

| At 40,000 a second | Packets of a leader / a follower | Cold p50, ms |
|---|---|---|
| Relaying for busy controllers only, as kept | 12,100 / 8,600 | 141 |
| Relaying for all | 9,400 / 9,300 | 146 |
| The same, with longer rests between turns | 8,500 / 8,600 | 160 |

Relaying evens the load, and does not lessen it. Longer rests save a tenth of the packets, and every
transaction pays for them ten times.

**What is left.** An ordinary node still handles 9,000 to 14,000 packets a second at 40,000, and the
machines are 94% busy at the median, measured from outside. That is why a transaction takes two round
trips there and not 1.35. UDP would save the third of them that are acknowledgements. We did not try it,
since it means our own congestion control and encryption.

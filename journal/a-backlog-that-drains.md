# A backlog that drains

**Decision.** A leader finishes attempts before it begins any, and begins those that can still be finished. Nobody sends it a request again merely because it is slow, and nothing that waits is looked at on every tick.
The commit protocol and its timeouts are as they were. The only new message is a bundle of reports for a replica.

**This ends the backlog that feeds itself. It does not end the late trades of a stalled leader,** which are set by how long the controller commits nothing, and by the room that the cluster has to catch up.

| Option | Verdict |
|---|---|
| All requests in their order of arrival (before) | Once the queue is as long as a gateway's patience, every vote is wasted, and each brings a retry |
| Seals, outcomes and withdrawals first, and prepares in their order until they are given up | Tried on `80eaa815`, where it saved a quarter of the late trades. The leader still votes on each prepare just before its withdrawal comes |
| The same, but drop a prepare at half of the patience | Tried there, and worse. It dropped prepares that the leader had room for |
| Vote No on a stale prepare | Not built. A gateway takes a No without a reason for contention, so it would need a new reason |
| The newest prepare first | Not built. A hiccup of 200 ms would then leave the oldest waiting until they are withdrawn |
| **Those three first, then the prepares under half of the patience in order of age, and then the older ones, youngest first** | Kept |
| **Recovery keeps its attempts in the order in which they are due, and asks in bundles** | Kept |
| Recovery asks 2,048 questions in every tick | Withdrawn. It made a slow leader's turn long enough to lose its lead |
| **It asks about a sixteenth of its doubts in a tick, from 64 to 512** | Kept |
| **A seal, a prepare or an inquiry is sent again only on a sign that it was lost** | Kept |
| **No outcome follows a withdrawal** | Kept |
| **Programs that wait for an election or a lease are woken by it** | Kept |

## The problem

[At full size](where-the-time-goes-at-full-size.md), 77% of the late trades came while a new leader lagged. One voted Yes 54,000 times in 6 s and sealed 147 of those attempts. Another got rid of only 2,000 of its 58,000 pending votes a second.
That figure is explained by `Recovery::tick`. It acted on 64 votes in a tick, and sorted all the others to find them, so a tick took about 30 ms.

## The order of a leader's work

The rule is in `node/src/ration.rs`, and acts only once a turn has more than [its ration](a-leaders-ration.md). Prepares wait in a map by attempt, so a copy takes no second place, and a withdrawal takes its prepare out.
Their age is the attempt's, by cluster time, since a prepare may have waited in a socket or at an earlier leader. Each of the two queues holds 65,536 requests, and then drops its oldest.

It is safe because a request is only delayed or dropped, as it may be on any link, so the model needed no change.

- A withdrawal, an abort or an inquiry that overtakes its prepare logs a No. A seal or a commit follows a Yes that is already in the log.
- A stale prepare is not voted down, since it may be the copy of one that has its Yes.
- A bundle's positions stay with its seals and outcomes.
- A lane's prepares keep their order, since a batch falls if it overtakes the one ahead. So do a sole participant's, whose Yes commits however late it comes.

## What else fed the backlog

With that rule in place, we had every replica print four times a second what had come and what it had taken. **Our first guess, that the order was enough, was wrong.** A stalled leader then spent whole turns on the requests that go first, and took no prepare at all.

| What a leader was sent, or did | Seen | Now |
|---|---|---|
| Each seal again every 200 ms, though a round takes that long at full size | 7,800 to 9,700 seals in 250 ms, where about 4,000 were new | Only if the controller is silent, or has reported on an attempt that began after the seal was sent |
| Each prepare again once a later one had its vote | The new order made that true of all that were passed over | An old one is not sent again to a leader that lags |
| A withdrawal and then an outcome for each attempt | 11,000 of each in 250 ms | The withdrawal alone. It waits for a new leader as long as an outcome does |
| Every other participant's inquiries | 5,600 in 250 ms | The first round spares a leader that lags, since the arbiter usually decides by then |
| A gateway's inquiry about a sole participant's late vote, five times a second | In the simulator, below | As for a prepare |
| An answer to each repeated request, in a message of its own | By the code | Bundled |
| A former leader passed each request on singly, with the positions of up to 53 controllers and a note of who leads | By the code | Bundled, with one note for each node and turn |

Three more costs were paid at every tick, and grew with what waited.

- **A gateway stepped every late attempt at every tick,** because a resend that was not made stayed due. That was about 4% of a profile of a takeover. It now looks every 50 ms.
- **Programs that waited for an election tried again and again.** In the simulator 150 of them waited 3,300 times. The rest between tries grew with their number, so 5,000 would sleep for up to 250 ms after the leader was there.
- **The lease keeper looked at every waiting program on every renewal from any controller.** By the code that is 350 times a second with 53 controllers, on every node, just while one controller's leases have lapsed. It now looks at one program for each object. We did not measure this one.

A profile of a takeover with up to 13,000 pending votes on a controller showed nothing else that grows with them. A busy tally's holders and proposals are still lists, and part of the 6% in `memmove` may be theirs.

## Figures

Nine nodes had one core each, with three controllers and links of 30 ms. They were `trial` builds, run in turn, and nothing was wrong in 5.6 million checked requests.
Builds on the machine's other cores slowed these by a varying amount. On a quiet machine the median wait is under 300 ms, and the last column shows how far each run was from that.
**Only the fall in messages is beyond the noise. These runs show no change's gain in late trades,** and no quiet machine has measured that yet.

| At 13,000 a second, the leader is stopped for 80% of 6 s | Thousands late | Thousands of wasted Yes votes | Thousands of messages | Median wait before the fault, ms |
|---|---|---|---|---|
| `e62025fe` | 74, 112, 72 | 58, 185, 39 | 1,300, 1,231, 1,185 | 328, 346, 375 |
| With the order, and the recovery in bundles | 58, 77, 80 | 45, 58, 79 | 821, 785, 815 | 381, 340, 399 |

| At 13,000, all three of its nodes are stopped for half of 6 s | Thousands late | Thousands of wasted Yes votes | Thousands of messages | Median wait before the fault, ms |
|---|---|---|---|---|
| `e62025fe` | 110, 110, 97 | 73, 125, 59 | 1,272, 1,196, 1,301 | 877, 297, 332 |
| With the order, and the recovery in bundles | 106, 106, 98 | 73, 81, 119 | 737, 790, 842 | 618, 424, 453 |

Neither of those builds deposes a slow leader. The next rows are of `25e1692f`, which does, with parts of this change switched off by hand. All have the recovery in bundles.

| At 12,000, the leader is paused for 1.5 s | Thousands late | Thousands of wasted Yes votes | Thousands of messages | Median wait before the fault, ms |
|---|---|---|---|---|
| Neither the order, nor the fewer resends and tries | 22, 77, 8 | 3, 49, 4 | 696, 675, 737 | 418, 938, 367 |
| The order | 6, 46, 38 | 4, 25, 16 | 704, 734, 707 | 369, 659, 532 |
| Both | 42, 14, 20 | 14, 5, 4 | 717, 722, 721 | 1,999, 346, 332 |

| At 11,000, all three of its nodes are stopped for half of 6 s | Thousands late | Thousands of wasted Yes votes | Thousands of messages | Median wait before the fault, ms |
|---|---|---|---|---|
| Neither | 62, 68, 44 | 70, 55, 20 | 772, 751, 776 | 309, 457, 301 |
| The order | 46, 62, 42 | 77, 63, 33 | 878, 786, 817 | 328, 680, 315 |
| Both | 40, 68, 65 | 28, 75, 106 | 809, 862, 881 | 317, 281, 283 |

**The aim of under 5,000 late, with three stalled nodes, is missed by far.** Half of these nodes' time was probably less than the load needs.
In the calm seconds of those last runs a trade took 634 to 694 µs of processor time with neither, and 663 to 687 with both. We did not measure the highest sustained rate.

The simulator has no such noise. When 149 prepares reached a leader together with their withdrawals, it voted Yes on all of them before, and on none after. A leader that was 250 ms behind was sent 73 seals twice before, and none after.
On twelve machines, with the order and the recovery in bundles, no backlog fed itself through a stalled leader, a lost region and a restart, and `Recovery::tick` was in no profile.

### A collapse in the simulator

`stepping_aside::an_overload_beside_a_weak_machine_does_not_collapse_and_leaves_no_harm` failed on the way. Each message costs a node 1 ms there, so a turn with 500 reports is half a second of silence, and the followers elect another leader.
That one inherits the same overdue votes. We ran the unchanged scenario on other seeds, to tell a cause from luck. It demands 4,500 settled in its last 3 s.

| Questions in a tick | Inquiries about a late sole vote | Seeds that failed | The least that settled |
|---|---|--:|--:|
| 64, with the old resends of prepares | Every 200 ms | 2 of 10 | 3,184 |
| 2,048 | Every 200 ms | 5 of 10 | 1,351 |
| 64 | Every 200 ms | 2 of 10 | 3,092 |
| 2,048 | Once, and then on a sign of loss | 1 of 10 | 3,045 |
| 2,048 | On a sign of loss | 0 of 10 | 5,139 |
| 256 | On a sign of loss | 1 of 10 | 2,651 |
| **A sixteenth, from 64** | **On a sign of loss** | 0 of 20 | 6,550 |

So the collapse was probably there before, and the test's own seed had missed it.

## Why trades stay late after the votes flow again

We traced a pause of 1.5 s at 13,000 trades a second, on nodes that settled up to 17,000. Hardly a vote is wasted after the takeover. The lateness is a queue.

1. **The controller commits nothing for about 1.3 s.** Its heir calls itself leader after 0.75 s, and needs half a second more for its first commit. Meanwhile its leases lapse, and every trade waits.
2. **About 17,000 trades have piled up by then,** in the gateways, before the leases and outside admission. With 4,000 a second to spare, they take 4 s to drain.
3. **Those inside are let go at once,** at over twice the usual rate. Every queue fills, and a trade takes about 900 ms inside until they have gone. With its wait outside, that is over 2 s.

So only a shorter stop, or more room, cuts that spell. With all three of a controller's nodes stalled, a voluntary handover stopped its commits for up to 1.7 s, and three followed each other. That was before followers deposed slow leaders.

## What is left

- **A round of votes still takes 155 to 200 ms at full size, where 90 is the limit.** We counted its waits, and built nothing. With ticks of 8 ms, each of five writes to a link waits 4 ms on average, and the far follower's sync waits 4.
  The leader's entry waits 11: it is proposed when the last sync ends, and the next sync begins a tick after that one began. That is 35 ms, and twice as much while requests are held back. The slowest of several participants counts.
  To propose just before the sync, and to end the sync just before the links' tick, would save about 11 ms of a round at no more writes.
- **Mailboxes still have no bound.** Only what a turn has put off has one.
- **A sole participant's prepares go before those of several.** Admission hears the wait of both, so the latter are not starved for long. We did not measure such a mixture.

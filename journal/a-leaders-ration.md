# A leader's turn takes a ration of the requests

**Decision.** One turn of a replica takes at most 1,024 of the requests for its leader, and all its other inputs. The rest wait in their order, and the wait of the oldest counts as lag.
Nothing that is sent or stored changes. This keeps an overloaded controller's leases and heartbeats going. **A gain in its rate is not shown:** the one pair on a quieter machine gained a third, and three sets of three pairs on a busy one gained nothing clear.
It does not raise that controller's limit, so the aim of 60,000 a second is still missed.

| Option | Verdict |
|---|---|
| A turn takes all that has arrived (before) | Turns grew to 250 to 550 ms. Leases lapsed, most requests were inquiries, and followers elected another leader |
| **A ration of requests for each turn** | Kept. The longest turns were 40 to 100 ms, and hardly any program waited for a lease |
| Count a leader's turn three times in its lag | Tried once with slowed replicas, and no better: 5,345 a second against 6,096 |
| Inquire of a leader that lags only about attempts that were overtaken | Tried once without the ration. There were still 18,500 inquiries, and 8,400 programs waited for a lease |
| With the ration, also resend no prepare or seal to such a leader for 600 ms | Tried twice. No gain that the noise did not hide |
| Judge, apply and compress on different threads | Not built. Only that can raise the limit |

The switches, and the means of slowing a replica, are in the commit "Try fewer resends to a leader that lags, with slowed replicas".

## The cause

A profile of the whole nodes was flat, and no thread was full. So we timed the replica's turns by kind of input, and counted the requests by kind.

- **The limit is the leader's one thread.** A trade costs it 24 to 36 µs of processor time, for a prepare and an outcome. About two fifths go on judging, and about half on applying and proposing.
- **A vote takes about five of that leader's turns.** It waits for one, and is judged in the next. An entry is proposed only once the last is synced, and the sync, the followers' answers and the commit are each seen in a later turn.
  So a queue that is served in whole turns is waited through five times. Admission steers toward turns of 80 ms, and overshoots that severalfold when an overload begins.
- **A slow vote then makes more work.** After a second its gateway inquires, and does so again every 200 ms. In one second a leader took 9,852 prepares and 27,735 inquiries, in three turns.
- **The leases lapse,** since their renewals take the same five turns. Up to 30% of all programs then waited for the next lease, and arrived together.
- **A turn of 557 ms cost the leader its lead,** and that second settled nothing.

We first suspected the programs that a busy replica serves in its turn. They took about 3% of it.

## Figures

All runs were checked, and nothing was wrong. They are `trial` builds on cores that builds and tests were using too, so the same code settled anything from 10,000 to 27,000 a second.

```sh
hopwire bench --scale 0.01 --controllers 1 --nodes 3 --node-memory 3GiB --link-delay 30ms --members --bulk --rate 70000 --warm-up 4 --seconds 8 --patience 3 --threads 4
```

| Twelve cores, in turn | Settled a second, before | After | Programs that waited for a lease, before | After |
|---|---|---|---|---|
| One pair with the switches, while the machine's load was under 80 | 27,173 | 36,738 | 71,889 | 0 |
| Three pairs at a load of about 210, with a late generator | 13,255; 10,200; 20,178 | 12,895; 13,304; 17,421 | 7,183; 12,669; 18,396 | 3; 26; 0 |

In the first pair, the seconds ranged from 15,200 to 38,600 before, and from 33,800 to 41,600 after. The leader had 108,262 inquiries before, and none after.
**The three pairs show no gain in the rate.** At such a load a thread waited for a core longer than it ran, and that set the rate.

To make the leader's thread the limit on such a machine, we had each of a replica's turns sleep until it had lasted four times its processor time, and cut the ration to 256. These were offered 24,000 a second, on eight cores.

| Slowed replicas, in turn | Before | After |
|---|---|---|
| Settled a second | 7,944; 7,530; 6,956 | 7,138; 7,631; 7,579 |
| Settled in the worst second | 1,900; none; 3,400 | 3,500; 5,100; 5,900 |
| The leader's longest turn, ms | 376, 551, 431 | 77, 59, 82 |
| Inquiries | 28,734; 39,585; 29,156 | 11,309; 7,487; 7,386 |
| Programs that waited for a lease | 5,162; 6,112; 5,914 | 164; 0; 0 |
| Changes of the preferred leader | 1, 1, 1 | 2, 2, 2 |

So the rate is steadier, and no higher. The balancer moved the lead once more, and the leader took 13 to 15% more prepares than outcomes, where it had taken at most 5% more. Those are probably resends.

With three controllers at `--scale 0.02`, offered 60,000 a second on twelve busy cores, three pairs settled 30,491, 25,104 and 23,006 before, and 22,315, 29,303 and 28,214 after. The generator was 95 ms late in the worst of those.

## A second reading

A reader who had not written it found no order on which safety or liveness rests. This was a reading, and nothing was run.

- **Requests keep their order,** from all senders and across turns. Once one is put off, so is every later one.
- **Only other inputs overtake them,** such as reads, reports, programs and the log's messages. A request that is put off is judged against the state of its own turn, just as one that a slow link had held.
- **After a change of leader or a split,** it is passed on, kept for the next leader or voted down as misrouted, like any late request. If the replica leaves its node, the surplus is dropped, and the senders ask again.
- **The surplus always drains,** since each turn takes at least one input from it and asks for another turn at once.
- **No number bounds it,** and its bytes are not counted among those that wait. Neither were the mailbox's. Only admission holds it down, and the cost of a slow turn is now that fewer requests are served, where before the next turn grew.

## What is left

- **No quiet machine has measured this,** and it has not run on nine nodes at three times their limit, or on a large new cluster. The ration acts only where one leader has over 1,024 requests waiting.
- **The balancer moves the lead of a full controller from node to node,** about every 6.5 s, although it lags wherever it is. Each move cost about 0.6 s in which little settled.
- **The threshold starts far too high.** With 40 firms it began at 366 open requests for each, and took 1.4 s to come down to 7, while the leader's queue grew to 800 ms. It then settled near 35.
- The simulator's storms do not draw the ration, and their turns seldom reach it. We ran 36 seeds with a ration of two, and all passed.

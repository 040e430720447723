# Deposing a slow leader

**Decision.** A follower takes the lead unasked when its leader is late with a commit **and** the leader's node is clearly the slower. A lead moves only to a node that has clearly more time for it, one at a time, and returns slowly.
A node that goes on lagging alone passes on its programs and clients, as a weak one does. Admission holds back only what a lagging node leads. [The manual](../docs/architecture/load.md#slow-and-returning-nodes) has the rules.

| Option | Verdict |
|---|---|
| The leader notices, and hands over in order (the release) | A handover takes the leader several turns, which are what it lacks. It kept its lead for 2 to 5 s. Among three weak nodes each handover stopped all commits for 1.5 s |
| A shorter election timeout | Not built. A leader that runs for 20 ms in every 100 is never silent for long, and every hiccup of a host would cost an election |
| Followers depose any leader that is late | Not built. A leader with too much work is late too, and its heir would be as late, so an overload would pass the lead round |
| The same, unless the leader has lately said that it has its cores | Not built. One stall of 300 ms leaves it no time to say so, and would cost a move just as the stall ended |
| Followers stop being loyal, and hold an ordinary election | Not built. It needs both followers, so it would do nothing while a region is away |
| **One follower stands as if it had been asked to, if the leader is late and has said that it is slow** | Built. The heir serves 0.6 to 0.8 s after the stall begins |
| Every node that has lately been slow waits 15 s for a lead | Built first. It also kept the leads from a region that returned short of processor time, which a scenario of the simulator forbids. Now only a node that was slow as a leader waits |

## The problem

[At full size](where-the-time-goes-at-full-size.md), three quarters of the late trades came while a node lagged that had just taken a lead, and leads moved every 3 s.
On one machine, killing a leader made almost no trade late, and stopping the same leader for 80 ms in every 100 made about 65,000 late.

## How a follower judges

A follower learns of a commit as soon as its leader could, from the other follower or from the directory. The leader names its commit in every append and heartbeat.
So the time for which the follower knows more than the leader has said measures the leader's queues and turns, and needs no new message. A sound leader that is idle takes up to a round trip and a heartbeat.

Our first limit was a fixed 150 ms. A test then deposed an idle leader of the directory, whose followers know of a commit half a round trip before it does. The limit is now a round trip and 120 ms.

The speeds are those that nodes already tell each other while one is in doubt. The wait counts only from when the leader was known to be slow, so a single stall moves nothing, and a second one within 3 s does.
**This does rely on the leader for one message.** Its housekeeping goes ahead of all other tasks, so a node that cannot send that message is silent, and the election's timeout covers it.

No rule of safety changed. In both models, `lab/spec/src/granted` and `lab/spec/src/quorum`, a replica may already stand at any step, so they cover this as they are.
`nothing_is_lost_however_wrongly_the_replicas_rank_each_other` runs the real group through storms of faults while every replica is told at random that the others are weaker.

One traced run, in seconds from the start of the stall:

| The leader says that it is slow | A follower decides | It stands | The directory grants the term | The heir serves |
|--:|--:|--:|--:|--:|
| 0.20 | 0.45 | 0.52 | 0.64 | 0.73 |

**Our wrong guess was that this would be enough.** In that very run 95,667 trades were late, on cores that builds had slowed. A sound leader of another controller fell further behind for 4.5 s, while admission let in a sixth of what it could carry.
[Its backlog fed itself](a-backlog-that-drains.md), and had to be mended too.

## Figures

Nine nodes had one core each, with three controllers, 30 ms links and the balancer off. Tallyhall was offered 15,000 a second for 12 s, and for 15 s in the return. Each figure is the trades that were not settled within 2 s.
The builds were `trial` builds, run in turn, two at a time, on a quiet virtual machine of 32 cores (AMD EPYC). All 36 runs were checked, and nothing was wrong.
The script was a scratch one, without TLS. The days `slow --stopped 0.8`, `slow-group` and `slow-return --stopped 0.8` of `lab/measure/bad-days` have the same faults.

| Build | The leader is stopped for 80 ms in every 100, for 6 s | All three of its nodes are, for 50 ms in every 100 | It is killed, and stalled for 4 s as it starts again |
|---|---|---|---|
| Before, `e62025fe` | 105,156; 68,924; 54,237 | 107,335; 91,758; 101,770 | 39,759; 12,098; 13,987 |
| Only [the leader's order of work](a-backlog-that-drains.md), `9889f40e` | 32,944; 47,413; 38,909 | 93,412; 82,341; 91,635 | 15,723; 19,483; 9,906 |
| Only the deposing, the rules for heirs and being out at a start, from `aa6f4362` | 56,315; 3,784; 723 | 78,887; 42,546; 84,083 | 15; 3,726; 14,227 |
| Those and all the rest of this page, `018041eb` | 443; 2,972; 1,809 | 62,476; 55,521; 62,275 | 0; 30; 110 |
| The aim | Under 1,000 | Under 5,000 | None |

**The first aim is met in one run of three, the second in none, and the third in one.** Three stalled nodes now have one election or none, where they had three.
On another machine, where the typical wait was 205 ms and not 250 to 300, the first two changes together had 343 late for the stalled leader and none for the three nodes, in one run each.

A second comparison, made in the same way on another machine, has the final code. Nothing was wrong in its 24 runs.

| Build | One leader is stalled | Three nodes are | Three nodes, at 10,000 a second | A slow return |
|---|---|---|---|---|
| The first two changes together, `aa6f4362` | 36,020; 2,591; 495 | 59,114; 58,962; 54,766 | 91; 0; 143 | 1,453; 40; 0 |
| The final code, `ff657b46` | 1,210; 659; 1,132 | 50,583; 51,044; 50,933 | 0; 0; 0 | 11; 100; 0 |

**So what stands in the way of the second aim is an overload, which no move can cure.** Three nodes with half of their cores carry 10,000 a second, and not 15,000. They should still do better in it, since 47,000 to 68,000 Yes votes were wasted in each such run.

### The rate on one machine

Release builds of `e62025fe` and `e06df37c` ran in turn, on a virtual machine of 32 cores, and nothing was wrong. The search was `DEV_FLAGS='--memory 3GiB' lab/measure/steps BINARY 66000 --threads 8`, cut off after three steps.

| | Before | After |
|---|---|---|
| Sustained rate | Under 59,864; 66,000; 69,300 | 59,864; 69,300; 69,300 |
| CPU for a trade at 66,000, µs | 398; 363; 340 | 363; 337; 336 |
| Cold p99 at 66,000, ms | Never; 831; 391 | 3,178; 395; 391 |
| Settled a second, of 54,000 offered to six nodes of one core | 17,614; 21,099; 21,419 | 20,809; 25,663; 22,359 |
| Seconds late after that overload | 2; 1; 1 | 2; 2; 2 |

**No fall is seen, and no gain is shown.** The host withheld 190 core-seconds in the first run, and the machine then grew quicker, which favours the later build. The third pair is the fairest.
The six nodes sustained 21,000 a second for 10 s in both builds, and their limit was not found. So that overload was at most 2.6 times the sustained rate, and the aim for three times was not measured.

## What twelve machines then showed

[A probe at a third of the full size](the-target-after-the-slow-leader.md) had the deposing and the first changes to the backlog. No backlog fed itself there, and the heir served after 0.66 s. Yet the stall made 74,000 trades late.

| What it showed | Change |
|---|---|
| The heir was next in the ring, and already led two controllers on a slow machine. The other follower led one | The leader's groups are dealt out to the followers that lead least. Every replica computes the same deal, so two leads do not choose one heir at once |
| That heir lagged for 9 s, and then gave up all three leads together, which made a second spell | A node gives up one lead every 1.5 s, the borrowed ones first, and sooner if it has several. An heir must be 1.4 times as quick, or have 1.3 times the time for each lead |
| Leads went back to that node four times, since as a follower it seemed well. That cost about 96,000 late trades | A node that has lost a lead for lack of time takes none back for a minute |
| One of those went to a replica that was still reading its objects into memory | Such a replica is handed no lead |
| A node with all its cores lagged for 25 s at its whole share, and admission held back the cluster for it | A node that goes on lagging while its peers have room cuts its share too. Its cause is `busy` |
| A weak node led the directory while every group was short, so each commit waited for it | A weak node gives up the directory's lead first |

**These six were made together in the last quarter of an hour before the run at full size, so their separate gains are not known.** The last rests on reasoning, since the probe did not trace those commits.

We did not stop all returns of leads under load. A cluster that is always loaded would then keep every lead in two regions after an outage, and the probe's returns to sound nodes cost only 0 to 500 late trades each.

[An earlier trial](stepping-aside.md) of stepping aside for lag alone failed, because a healthy node left altogether at a hiccup. Now the lag must be usual over about a second, only the share moves at first, and admission still counts that lag.
A busy node also keeps its queue for requests, since a flood at one node would otherwise have its polite callers told `not_ready`.

## Admission

A lagging node used to hold back every controller with a replica on it, which at full size is four of 53 where it leads one or two. It also held back all the requests that entered there.
Now it holds back the controllers that it leads, and its own clients only while its gateways or programs wait. A node that leads nothing still holds back what it follows. This has unit tests, and was not measured by itself.

A node that is starting is now out as soon as any work waits there, until it is ready. Before, that needed a load, which it could see only once it had written to its log.
The figures above, and those at full size, are of a first version, in which every node was out from its start. That made an idle cluster ready later, and so shifted every scenario of the simulator.
Four of 814 then failed. [One was a bug that is now fixed](bugs/gateway-believes-a-stand-in-lane.md). [The other three are not traced](bugs/scenarios-that-a-later-start-fails.md), and pass only because their timing is as it was.

## What is left

- **Hundreds to thousands of trades are still late when a leader is stalled.** In two traced runs on quiet cores, nearly all arrived in the stall's first second. Clients go on sending to that node for about 0.8 s, so those are the likely ones.
- **A lead can go back to a node that is still catching up elsewhere.** [At full size](the-target-after-the-slow-leader.md) one such move cost 64,000 late trades, and four leads that went to one node together cost 22,700.
- **A node that lags because of a controller that it follows holds back the one that it leads.** Its programs go elsewhere, which should cure most such lags. This was found by reading.
- **Leads can gather on one node for a while.** A tester once saw all four leads of a starved cluster stay on one of three nodes for over 25 s after short stalls. No request failed. That is probably the probation, and was not traced.
- **A leader that is slow with all its cores is not deposed.** It gives up a lead by itself, which takes a second or more.
- **A move still costs about 0.4 s,** which is six round trips, and leases lapse meanwhile. The heir could ask the directory before the leader stops, which would save one.
- **The speed that is compared is processor time, and not work.** A machine with slower processors counts as sound until it is busy.

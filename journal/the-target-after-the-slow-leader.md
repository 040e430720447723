# The target, after the slow leader

**The run has not been made yet.** This entry has the questions that it is to answer.

## The questions

[At `80eaa815`](where-the-time-goes-at-full-size.md) the target was missed by its tail: three quarters of the late trades came while a node lagged that had just taken over a lead.
The changes since then were tried on one machine of 32 cores. That machine carries half of the rate on a fiftieth of the objects, its host withholds little, and it has never shown the spells of 7 to 10 s that followed a change of leader.

| Question | The smallest cluster that answers it |
|---|---|
| Is a new cluster with 200 million objects in time at 150,000 a second from 30 s on, and for ten minutes, through a deployment, a stalled leader, and a region's loss and return? | 36 nodes of 8 cores in three regions, and six generators. That is the target's own size, and the shape of the earlier run, so the two compare |
| Where does the time go now, and which node and cause does each late second belong to? | The same run |
| Do a backup and a feed follow at that rate, and how soon does the cluster serve after every node is killed? | The same run, and one more machine |
| Do the scripts work on separate machines, and can such a machine's disk take a backup's 200 MB a second? | Three nodes, three generators and the backup's machine, for a few minutes |
| Before that run: what makes the spells of 7 to 10 s after a change of leader, and do the first changes end them? | A third of the target: 12 nodes of 8 cores at about 55,000 a second, for under four minutes. Each node and controller then has its share of the full load, on a host that withholds time |

## The probe, at a third of the size

Twelve nodes of 8 cores with 40 million objects were offered 55,000 a second for 215 s. The build was a `trial` build of `fffcc480`, which had only the first changes to deposing, to a leader's order of work and to the balancer.
The hosts withheld 0.5 cores from the average machine. Nothing was wrong in 11.8 million requests.

**No backlog fed itself any more.** Lagging leaders sealed about as many attempts as they voted on, and their profiles were flat. The spells that remained had other causes.

| Seconds | Late | What happened |
|---|--:|---|
| 0 to 79 | 1,300 | One split made nearly all of them. A deployment made none late |
| 79 to 94 | 74,000 | We stalled the leader of the busiest account, and it was deposed in 0.7 s. Its heir, west-2, already led two controllers and lacked one to two cores. It lagged for 9 s, while it lowered its share over 7 s. Then it gave up all three leads at once, which made 40,000 of these late |
| 113 to 124 | 11,200 | Two leads went back to west-2, their preferred node. A follower shows no lag, so it had looked well again |
| 124 to 127 | 41,800 | A region was cut off |
| 127 to 165 | 51,700 | west-2 lagged mildly, with a core idle. The cluster settled about the rate that was offered, but its median wait doubled, and admission refused up to 6,800 a second. The region started again at 152 s |
| 165 to 179 | 129,900 | A host withheld 2 to 4 cores from east-1, which kept two busy leads for 3 s. It had stepped aside, so admission did not hear its lag. Both leads then went to one heir, and 20,000 to 25,000 a second were refused for 3 s more |
| 207 to 215 | 84,500 | After a restart of every node, west-2 took two leads back while it was still reading its objects into memory, and gave them up 6 s later |

**So a long spell was an heir that was too small for all that it then led,** or a lead that went back to such a node. Leads that went back to sound nodes made under 500 late each.
A following backup, which had not yet been changed, was 4 to 14 s behind on an idle machine.

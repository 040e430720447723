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

# The joined tree's seeds

**Decision.** A seed fails past a budget of steps. The judge of durability demands the commit rule itself. Storms also make
all three disks of a controller forget, and break links between whole groups and regions. This entry has the failures that were not stalls of requests.

| Seed | What was seen | Cause | Fix |
|---|---|---|---|
| 7301399, at `35bfb3a4` | It never ended | Two nodes passed a program back and forth | A program counts its redirections |
| 7300463, at `35bfb3a4` | A report on an entry that is on one disk | The judge counted the wrong members | A stricter judge |
| 1457, at `4da50fa1` | A loss was shown after one emptied disk | A laggard showed an old refusal while the directory was silent | `9015ac79` had mended it |
| 3142, at `2f29c15a` | A transfer began again for ever | Each try had the same patience | It doubles |
| 445843322935, at `406c1f55`, and 492630379611, at `7e631c65` | A newcomer was not filled in 25 s | The leader's checkpoint had a damaged file that nothing would mend | It takes another at once |
| 884519020479, at `78ea6907` | A block that no replica could mend | The storm had harmed all three copies | It scrubs before disks forget |
| 884519020614, at `78ea6907` | A move had not ended | The judge took a pause between waves of moves for their end | It waits for a map that stands |
| 83543064514, at `3ef26adb` | A node lacked a revocation after 9 s | Its clock had stood still for 6.4 s. A later freeze of 4 ms cut the judge's allowance for that short | The longer one counts |

## A program that went back and forth
A node restarted on an empty disk, with an old map, by which a controller lay on its neighbour. By the neighbour's map the controller had moved to that
node. Detours between replicas were counted, but a hop to where an object should be was not. The link duplicated one message in five, so the copies
multiplied, and a million events were waiting after 0.75 simulated seconds. With no duplication, a scripted scene sent one program back 2,526 times.

| Option | Against | |
|---|---|---|
| Count such a hop as a detour | The first detour also decides whether a slow disk is waited for, and three are too few | Not built |
| Go home after a few | The gateway launches it to the same node again, and a healthy controller is called unreachable | Not built |
| **After each round trip try another replica, and go home after all three** | One more byte in a program | Built |

A run now fails after 100 million events, or with a million waiting. The second stopped this seed in 28 s. Neither stops a loop within one turn.

## An entry that seemed to be on one disk
Entry 77 had been written on five nodes, and the directory had logged a landmark at 78. That entry listed new members, and two of them had synced it. The leader's
disk then lost 78. After its restart it knew 77 to be committed, but had the earlier members, of which it alone had 77. Nothing was lost.

The judge had demanded two disks among the reporter's members, which was the rebuild's rule. It now demands all of those members, or else two members of a landmark
that covers the entry and that the directory has been heard to tell. So a commit on two disks with no landmark fails too, which passed before.
Planted, that failed 12 seeds of 12.

## A loss that was none
The seed needs `--trial forgetful-disks --trial broken-links` at that commit. On three nodes, one lagged and restarted, and another came back empty.
The directory was silent from 13.9 s, and waited for the empty node to make its replica again. The laggard's logs were below their landmarks, and the judge gave its verdict at 19.9 s.
No log had a hole. `one_empty_disk_beside_a_restarted_laggard…` plays that scene, and it heals.

The first guess was [a hole beside an empty disk](join-groups.md#what-is-left). That stop stays. It takes two damaged disks, and to excuse the empty one would
discard the last copy of a commit if the third disk were old.

## A transfer that began again
Each transfer that is given up doubles the patience with the next, up to 32 times. Waiting for the leader's own read without limit was not built, since a
store relies on being given up when a file has been replaced under its export. The seed was not replayed. A scripted first read of 1 s, with a patience of 150 ms, fails without the fix.

## A checkpoint that could not be sent
A file of the durable checkpoint can rot and then be replaced in the live store, so that nothing mends it. Every transfer stalled at that chunk until the next
checkpoint, 20 s later. The doubling made that worse: a transfer was still waiting out 16 s of patience when the seed failed. The store now says when an export is spoiled.
The leader then takes a checkpoint, if it has applied anything since the last, and begins again as soon as that is durable.

The first seed passes with only this change. The second stalled at one chunk until its next checkpoint too, but was not replayed.

## Two errors of the storm
Healing starts a node that is down and scrubs it at once, when it has opened no store. So rot on one replica went unnoticed until the other two disks had been emptied.

A node that had been given up came back, and eight replicas moved home, two at a time. The judge looked between two waves, and so gave the rest the 10 s for draining, and not
the 25 s for moves. Both limits stand. Both seeds pass on their commit with only these changes, and the first still empties the same two disks.

## A leader that slept through an order
In seed 804220558575, at `1dbe7b69`, a dead node's replica was moved away. The node came back, and 1.4 s after it had left the group, the balancer ordered it in again.
A node tells only a peer's own groups of its return, so the leader still doubted it, and slept on. The doubt then lapsed, which woke nobody.

| Option | Against | |
|---|---|---|
| A timer for the lapse | A sleeping group with a dead member is to keep no timer. Three storms of consensus failed for that | Dropped |
| **A group drops its doubt of a newcomer's node** | If that node is still dead, the leader is awake until the doubt is repeated, within a second | Built |

Either changes the seed's story, so the evidence is `a_sleeping_leader_feeds_a_newcomer…`, which fails without the fix.

## A stop that the judge overlooked
In seed 156517970691, at `500b5803`, a split never ended. Its child had a landmark on just two disks, and both forgot, so it rightly stopped and said so.
But the trial looked only at groups with keys, saw no stop, and gave no real disk back. Now a child that has a replica must also go on or say why not.
With only that change the seed has the same faults, stops, goes on once one disk is back, and passes its audit. No scripted test plays this.

## A leak that was none
In seed 9300175 of the storms that forget dated ids, a node went from 0 stranded requests to 13 during a long fault. They were 13 inquiries to leaderless groups, which
came every second and were kept for 0.4 s. One census fell between two rounds, and the other just after one. For that table, both now take the fewest and the most of eleven looks over a second.
Neither may grow, and the slack is as it was. A second reader found that the fewest alone, which came first, would miss a growing peak.

## A replica that was ready too soon
In seed 477650957908, at `402d6855`, a directory of three stopped for good, and said so. An emptied replica had rejoined with a bar of 99, and later reports raised that to 118.
A checkpoint took it to 100, where it said that it was ready, though it still could not tell its reach. So the storm felt free to damage the leader's log, as an operator might have.
The two could then have committed the leader's lost end, for all that anybody could show.

Now a replica is ready only once it is whole. Keeping the bar from rising was not built, since safety rests on the bar. With the fix the storm spares the leader,
so the evidence is `it_has_not_caught_up_while_later_reports…`, which fails without it.

## How often a seed fails
Of 16 finished batches of 1,000 fresh seeds, from `cf3bfe4d` to `0e9953c1`, three seeds failed: 804220558575, 156517970691 and 477650957908. Two more batches were cut short, with no failure shown.
All of those ran before the mend of the last, `e64cbba4`, on which 30 seeds passed. Of 300 storms that fill the room for letters none failed, and of 300 that forget dated ids, only 9300175.

## What the seeds draw
| Of seeds 0 to 999 | |
|---|---|
| Fewer nodes than controllers' replicas | 409 |
| Moves | 401 |
| Splits | 589 |
| Forgetful disks | 254 |
| Wild clocks | 118 |
| A fault that lasts minutes | 59 |

A thousand fresh seeds at `de4ed1d0` granted 6,511 leases, applied 11,042 splits on replicas, and began 3,529 moves.

Three disks forget only at a moment when a landmark covers every commit, since a later one may be lost in silence. Of 200 seeds that were all put through the
trial, 26 stopped for three disks, said so, and went on with every commit once two were back. With claims granted below the landmark, 11 of 40 such seeds failed.

A profile is flat: copying takes 6%, allocating about as much, and no other function 3%. There is no cheap way to make seeds much faster.

## What is left
- A replica with a gap gives up a peer's checkpoint after 2 s without progress, and that does not double.
- Nothing cancels the reads of a transfer that was given up.
- Of 4,000 fresh seeds at `e8040011`, two failed, and neither has been traced. Both fail in the same way at `0e9953c1`.
  142594558077 does not end: a million events are waiting at 220 s. In 142594558591 a node is not ready after 25 s of calm.

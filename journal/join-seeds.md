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

The first guess was [a hole beside an empty disk](bugs/empty-disk-beside-a-hole.md). That stop stays, since to excuse the empty one would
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

## Two nodes that never went back to their link
In seed 142594558591, at `e8040011`, two of three nodes each had the third as their bearer, and then one was cut from it for good. Their own link was sound,
and their direct pings arrived. But each answered those only by its own way, through the lost bearer. So one never got a pong, took both peers for suspects,
and had five replicas without a leader after 25 s. It is a stall with no end, and touches no data. A scripted scene also leaves a node unready if the bearer dies.

| Option | Against | |
|---|---|---|
| Forget a bearer as soon as it is overdue | One late pong would put all traffic back on a link that flaps | Not built |
| Always answer by the way that the ping came, too | More pongs on every link that is gone round | Not built |
| **Do so while the node's own way is lost** | | Built |

The seed has the same cut with the fix, and passes its audit. Both `two_nodes_go_back_to_their_mended_link…` tests fail without it.

## A storm that was none
Seed 142594558077, at `e8040011`, had a million events waiting at 220 s. The first guess was that messages multiplied. They did not.
Six nodes could not reach three for 229 s, and that cut held every message. A flat 4,850 a second went into it, or 270 on each link, with a ping every 30 ms.
Pings and pongs were 87% of them, and those through bearers 56%. A silent peer was sought less often after 100 rounds, but one that spoke and could not hear was sought in every round for ever.

| Option | Against | |
|---|---|---|
| Leave what a cut holds out of the simulator's count | It loosens a limit of the test | [Built later](bugs/held-messages-trip-the-simulator.md) |
| **Count the 100 rounds from the last pong** | After 10 s, a way to a deaf peer is tried in every fourth round, as to a silent one. The link itself is still tried in each | Built |

A peer that speaks after a silence is sought in every round again, as before. With the fix the seed has the same cut, 0.3 s earlier, and passes its audit.
`a_node_that_has_long_been_deaf…` fails without it, with 80 pings through the bearer in 4 s both early and late.

## How often a seed fails
Of 16 finished batches of 1,000 fresh seeds, from `cf3bfe4d` to `0e9953c1`, three seeds failed: 804220558575, 156517970691 and 477650957908. Two more batches were cut short, with no failure shown.
All of those ran before the mend of the last, `e64cbba4`, on which 30 seeds passed. Of 300 storms that fill the room for letters none failed, and of 300 that forget dated ids, only 9300175.
Of 4,000 fresh seeds at `e8040011`, two failed: 142594558077 and 142594558591. Both fail in the same way at `0e9953c1`.

## After the join
Of 10,000 fresh seeds at `4a6b2460`, from 442788380000, 9,997 passed.

- **442788380023 and 442788389490 are mended.** In the first, a running log found that all its entries of the directory had rotted, and gave up their segment. The power failed before the end note's next sync,
  so the replica woke believing that it had reached 193, and not 204. The simulator's model of the log caught that, and no client was harmed. The model could have been
  told to allow it, since rot that nobody has yet noticed does the same. Instead a log now syncs its note with each batch of a repair.
  A cut between that batch's sync and the note's still loses the reach: 4 of 10 tries at each of those three operations. So did cuts before the batch, which is unnoticed rot again, so this was left.
- **442788385428, at `4a6b2460`.** A move had not ended after 10 s of calm, but nothing was stuck. A node came back, and seven replicas moved home, two at a time. Five were children of splits,
  and each wave of those waited 3 s for a parent to make them, which it never would. A node takes a child for one born there if its replica has the parent's id, and two groups
  that have had equally many orders give the same ids. The last would have started 0.7 s after the judge gave up. Now a replica that is only moving in does not wait.
  A directed test fails without that. The seed itself was not run again. The judge is unchanged, and has a flaw: `await_last_move` returns at its first look
  if no move has been ordered yet, so these moves got the 10 s for draining, and not their own 25 s.
- **The fuzzer of messages** forged a landmark far past a leader's log, and the leader committed what it alone had. It now ignores such a landmark. A forged one *within* its log
  would still pass, since peers are trusted not to lie, and that would fail the fuzzer falsely.

## A program that crowded itself out
Seeds 1254251737094 and 1254251737634, at `4a6b2460`, failed in one run of CI: a healed cluster answered a lone request `overloaded`.
The first guess was a budget that leaked. None did. Both seeds had drawn 200 KB for all that waits on a node, and only an *empty* pool took
a program of more than half of that. These programs had prefetched, and their own fetches waited at a replica on the same node.
In one seed the program left no room for its fetch. In the other, the fetch left no room for the program to grow. Reading the code showed a third way:
a program that waits long is launched again, to the same node, and the second launch was refused for the first.

| Option | Against | |
|---|---|---|
| Excuse the refusal where the pool is tiny | It loosens the test | Not built |
| A fetch on the asker's node counts for nothing | A fetch can outlive its gathering, so a member could fill a replica's places unpaid. A read left over from another request would still be in the way | Not built |
| **The pool always takes one thing of any size and 64 KiB of others** | A node may hold 64 KiB more | Built |
| **A gateway waits on if one of two launches finds no memory** | In a real shortage, a slow program is refused one launch later | Built |

The three `a_lone_…program…` tests in `memory_shares.rs` fail without these.

## A throttle that no storm reached
Since gateways [throttle by a window](../crates/gateway/src/throttle.rs), a burst of 16 always passes. Storms spread their calls over all nodes, so `Throttled` fell from 251 of
10,000 seeds to none of 1,000, and the test of rare paths would mostly have failed. The flooded seeds, one in twenty, now begin with a stampede at one node, before their usual storm.
Of 36 such seeds, 25 were throttled.

## A post just after a leap
Of 2,000 storms that fill the room for letters, at `a9b41191`, three failed: 71000130, 71000321 and 71000652. CI runs 40, so one run in 17 would have failed.
In each, cluster time leapt while the judge waited for calm, and its next call came within a second. That call posted a letter, found no room, and was told `too_old`.
The judge excuses `contended` for such a post, and `too_old` only if time leaps *during* the call. But for a second after a leap, a gateway says `too_old` in place of `contended`.
[The promises](../docs/promises.md) say so, and `nor_are_those_that_come_within_a_second_after_the_leap` demands it. So the judge was wrong.

| Option | Against | |
|---|---|---|
| Say `contended` | The gateway cannot tell a full room from what the leap has upset | Not built |
| Make no call for a second after a leap | Other calls succeed then, and should be made to | Not built |
| **Such a post does not count, and another call is made** | It needs a tiny room that was seen to turn a letter away, and a node whose time has just jumped | Built |

The three seeds pass with only that change. A seed that passed before has the same story.

## The odds of a run of CI
| Drawn afresh | In a run | Run since its last mend | Failed |
|---|---|---|---|
| Storms | 715 | 16,250, on many commits from `82969f5d` on | 0 |
| Storms that fill the room for letters | 40 | 4,000, half of them at `0da2b0b0` | 0 |
| Storms that forget dated ids | 24 | 4,000, of which 3,000 at `0da2b0b0` | 0 |
| Exact replays | 8 | 265, at `a9b41191` | 0 |
| Each of ten property tests | 1 | 168 to 3,000 | 0 |

That bounds the risk only loosely: at one failure in 10,000 storms, which these runs do not rule out, one run in 13 would fail.
The rarest path is `stops_for_a_loss`, in 1.15% of 15,000 seeds, so 715 seeds miss some path about once in 4,000 runs.

To aim at a rare failure is far cheaper than to wait for it. With a tiny pool, large pages, no storm and 150 calls to the healed cluster,
3 of 80 seeds crowded a program out before that mend, and none after it.

## A read that outlasted a drawn patience
Seed 1634592997078, the only failure of about 11,000 on `66c7aeff`, had a calm cluster answer `unreachable`. The program read an old cut, for which one job of the disk was drawn
to take 478 ms, and that seed's gateways give up after 161 ms. So the node did as its timing told it, and the test's premise, that nothing is in the call's way, was false.

| Option | Against | |
|---|---|---|
| Cap slow jobs at a third of the drawn patience while new work is demanded | A second reader noted that longer jobs, which should succeed, were no longer tried | `0f90d080`, undone |
| **Draw jobs as before. A call does not count if it is told `unreachable`, and a job that began during it outlasts the patience, with one round trip** | | Built |

Another call is then made, so as many must succeed. With the usual patience no job is that long, and nothing is excused.
A second reader found two flaws, which are left. With a short patience, a long job that the call never waited for excuses it too. And two shorter jobs in a row, or one that began before the call,
can still fail a seed falsely, as they could before the cap. To mend both, the simulator would have to know which jobs a call has waited for. The seed passes on the later tree, and was not replayed on its own commit.

## A program that its own copies crowded out
Seeds 697421251048 and 3775119749044, two of about 5,800 on `0f90d080`, had a healed cluster with a tiny pool tell a lone program `overloaded`. A node keeps a copy of the first messages on an idle link,
until the link has answered. Each copy of a hop kept that hop's portion of the pool, so a program that came back a few times found its own copies in the way.
They now count as messages in transit, and one that finds no room there is not kept. Both seeds pass with that alone.
`a_lone_program_is_not_crowded_out_by_the_copies_that_are_kept_of_its_hops` was seen to fail. The first guess, that a portion was taken twice on the way out, was wrong.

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
Nothing: the patience of a replica with a gap, and the reads of a transfer that was given up, [were mended later](bugs/resends-fill-a-slow-link.md).

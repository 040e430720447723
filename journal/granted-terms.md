# Granted terms

**Decision.** The directory's log is the only authority on a controller's term and members. A controller's replica asks nobody at its
start, and no majority elects it. The directory keeps Raft's own elections and joint changes, and commits on three voters. Any two
disks may then come back old or empty at once, and nothing is lost in silence.

| Option | Against | |
|---|---|---|
| The rebuild's: a start asks the voters, and two disks commit | Two forgetful disks lose commits | What it had |
| The released tree's: the same, with a reach and a lineage for each replica, and a third disk or a landmark | It assumes three fixed seats. In a move, two members and a newcomer count as three disks, the two forget, and nobody asks the third | Failed in a model |
| Let two replicas commit without the directory, if their votes elect | Two forgetful disks lose commits | Failed in a model |
| The same, if only a running one of the two can lead | Restarting both needs the old override | Modelled, not built |
| **Grant terms, and commit on three named incarnations or under a landmark** | An election takes two commits of the directory's, and no controller elects without it | Built |

The rules and their reasons are at the tops of `consensus/src/record.rs`, `group/granted/` and `group/quorum/`. `lab/spec` has both
schemes as models, `granted` and `quorum`, each with a counterexample for every rule.

## Terms
A *members entry* lists a controller's three replicas. A *full* one also names an incarnation of each, and a *short* one does not. A *landmark*
is a position in the log that the directory has logged. A *claim* asks the directory for a term. A disk *forgets* if it comes back empty or old.

## What it costs
In the crate's tests, with 30 ms between any two nodes and a directory that logs at once:

| | ms |
|---|---|
| Until all three of a full group have applied an entry | at most 66 |
| The same in a short group | at most 96, and the directory's own commit |
| The entry that is under way when a follower dies | at most 260 |
| From a leader's silent death until the next serves | at most 1,100 |
| The pause of a handover | at most 400 |

A busy full group asks for four landmarks a second, and an idle one for none. In a full group a follower applies one crossing later than in the
rebuild, as in the released tree. Throughput on real machines has not been measured.

## Choices within it
- **The library elects and commits nothing.** Told that the peers are learners, it ignores handovers and asks nobody for votes. Told that the directory has three
  voters, it commits on two. So in both schemes it has this replica and one that never answers as voters, and only matches logs. Elections took 130 lines for the directory.
- **Every reply is the whole record.** There is no grant or refusal to match with a request: the replica judges the record with the directory's own function.
  So a trial claim is a mere inquiry, replies can go to all members, and loss, repetition and order do not matter.
- **A term that was never granted is used again.** The first plan had the directory refuse rivals for a second, which needs a clock in a logged decision.
  Rivals now ask for the same term, so one wins and nobody outbids. A replica that sees a fresh grant waits the second itself.
- **Followers of a short group ask for the landmark too.** One that has synced knows of two disks half a round trip before its leader.
- **A lone survivor claims only once a newcomer answers.** Claiming after 5 s of silence, whoever answers, would let any replica that is cut off take a term, and
  would need a leader that never resigns.
- **A leader that is moved out lists its successors short,** and hands over. Under a full landmark it would be dropped first, which costs an election's timeout.
- **A leader resigns after 3 s without a landmark.** At first it led on. Its owner then piled up entries, gateways took the silence for contention, and
  a peer that could reach the directory never took over.
- **Requests follow the directory's leader.** With thirty groups on three nodes and the directory's leader killed, only ten had committed after 700 ms:
  requests went to the dead node for 600 ms. Forgetting it when its link breaks, sending unanswered requests on, and holding inquiries until there is a leader
  brought all thirty within the old limit. The three were measured only together.
- **Going full waits 3 s, and up to 12 s after relapses,** unless the group is idle. With 24 s, and no exception, idle groups stayed awake in 3 of 755 storms.
- **Being named does not gate readiness.** A replica is ready once it has applied an entry made since its start. That entry's landmark is short or names it, so the
  next restart is already safe.
- **A replica whose commits the leader lacks stops alone.** The released tree stopped the group. By then the group has answered from its new history, so stopping saves nothing.
- **Of two voters, a gone one is replaced by the demoted member.** That mends the rebuild's stop after a demotion and a death, for which no flag helped.
  Without the operator's word it cannot be safe: the other voter may only be cut off.
- **`--gone` spreads** in the directory's questions and reports, and a replica stops listening to that machine before it reports. So one node's word is enough,
  and a machine that runs after all is shut out.
- **A copy is given up only by a map as new as the last order that it saw.** The log says whose it is and that order's epoch. A new replica sets its
  predecessor's log aside, though it would be no worse than an old disk.

## What went wrong
- A follower learned commits from a later leader's introduction before it had entered that term. It could then have counted a later term's landmark for its own. Found by reading.
- A log whose end could not be read was rewritten at the start, before anybody had what it lacked. Found by a test of the released tree.
- A replica with a gap took a checkpoint from a disk whose history its own commits contradict. Found by another.
- A peer that came back empty in the middle of such a transfer sent its empty checkpoint. The storm found that.
- Three voters that must all agree split the vote when two stood at once. The later now gives up its trial, once in a term.
- A second round of asking moved every seed, and one that a test of erratic disks uses made a leader resign. It was no accident of the change: 6 of 100 seeds did.
  Waiting four or five heartbeats left 3 and 2, and was too slow for a disk that is really slow. Judging a follower by its worst sync of 2 s, and not 1 s, left none.
- With a whole quorum of the directory's disks empty, it elected a laggard, where the released tree stopped. The tests of that had been ported for controllers only.
  Found by reading. Those disks now vote for nobody, even if the survivor happens to have everything, until a real disk is back. A leader that runs on still fills them.
- A laggard went on showing that it was below the landmark while the directory was what had stopped.

## What is left
- A directory of three has no defence of its own against two forgetful disks, if either is old and not empty. Only [what the nodes remember](the-directory.md) notices them.
- A quorum of the directory's disks that are empty follow a leader that they had deposed, if it was paused with its clock. The model shows it. Only the nodes notice that, too.
- Work in a split's upper half waits 1.08 s on 30 ms links. The rebuild took under a second, and the limit in `splits::service` was raised. The child takes 330 ms to serve: 150 for
  greetings and the trial, 60 for the grant, 120 for its first landmark. Skipping the trial opens it short, and gave 1.12 s. Claiming while the trial is under way is untried.
- A member keeps its group short if it is always behind by half as much again as the other two take to sync, within 100 to 400 ms.
- A stale `--gone` counts again on a disk that is restored from before the flag was first given.
- The models leave out timers, snapshots and gaps. The crate's storms have them.

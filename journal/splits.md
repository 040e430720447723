# Splits

**Decision.** A controller splits in place. Its leader bars the upper half of its keys, waits until nothing is pending there, and logs
the split. Each replica then makes the child beside itself, from hard links. Moving the child is a separate, ordinary move.

| What to do with attempts that are under way | What it takes |
|---|---|
| Send them on to the child | Unsound. Recovery counts the participants that an attempt began with, and commits without the child |
| Copy their votes to the child | Sound in a model, and nothing waits. But the parent must keep each outcome until the child has asked, and the child must ask nobody else. Without either rule it aborts half of a commit |
| **Let them end first** | The child starts with no votes, and the commit protocol does not change. That half waits: 580 ms at worst in the simulator, with 30 ms links. The other half does not |

## The problem

Everything named `...@firm` lay on one controller, whose votes are serial. The largest firm's was in 30% of all transactions, so `skewed`
sustained 40,000 a second on machines where `even` sustained 100,000. No move can help a controller that is too large for any node.

## The other choices

- **The directory orders, and the parent's log decides.** The order reserves the child's id and stops both groups from moving. Giving up
  is logged too, or the next leader could split after the directory had been told that it would not.
- **Nodes hear of a split from the child's leader,** and not from the directory. A committed split is true whoever tells of it, so no request waits for a poll.
- **The key is the median of 1,024 recent claims.** It falls between two homes unless one of them is most of the load.
- **A scan names keys, and not a controller.** Both halves have the shared past on disk, and a reader with an old map would see it twice, or
  miss the child's present. Now the gateway asks whoever owns those keys, and the feed, the audit and the checkers have no code for splits.
- **Hard links,** so each store deletes only its own names, and nobody counts references. The price is that each half keeps the other's
  rows in the old segments, and that a file which had not yet been archived is uploaded by both.
- **The parent takes no checkpoint until the child is confirmed.** A snapshot of the parent has nothing of the child, so a follower
  that was sent one could never make it, and the child's state might lie on one disk.
- **A child skips [asking its peers](disks-that-lie.md) only if the split names its parent's incarnation.** Otherwise it could not be born with one
  node dead. An empty folder is no proof, since an old disk applies the split afresh.
- **Leases go with their objects,** and the child renews them, so readers do not all return to the owner at once. The parent starts a new epoch.
- **Lanes stay on the founders.** Their grants in the barred half are dropped, and asked for again of the child.

## How it was checked

`lab/spec/src/splits` has two models with 15 rules, each shown to be needed: two splits against a resend and against a lane's batch (4,348 and 7,434
states), and a birth against a move, restarts and a lost disk (286,406). They have no leases, and no times.

`lab/sim/tests/sim/splits` has the scenarios. 33 rules were taken out of the real code, one at a time, and each made a scenario fail. Three did not at first,
since something else hid the harm. A reader took the child's answer before the parent's wrong one. A gateway's wrong division shows only if it must resend. And
a child that had lost its leases soon granted new ones.

Three seeds in five now split, among moves, lanes, leases and faults. About 9,000 were run, and found these:

| Found | Why | Now |
|---|---|---|
| A cancelled timer was never forgotten | Letters wait in a queue for their target's controller, which had split meanwhile | It is looked for under that controller's ancestors too |
| A node panicked in recovery | Its log named a child that its map did not have yet | It asks that participant once it does |
| A replica never became ready | It needed a damaged index in order to apply the command that said where that index was archived, and its peers had dropped theirs. Any laggard could have met this | A peer fetches the piece from the archive for it |
| A child stayed without a leader | One node had slept through the split and started it empty, and another lost part of its log. That is two bad disks | Unchanged. The promises say so, and the storm counts the first as that group's bad disk |

A review then looked for what seeds are too small and too short to show:

| Found | Why | Now |
|---|---|---|
| A scan page of a half with no past of its own read all of the other's: 485 reads of the archive in a test, where 31 were usual | A page ended only when it was full. The feed asks every controller for every page, so behind a long history none would have come in time | Rows of other keys count towards a page, at an eighth of their size |
| The balancer ordered a split that came to nothing 31 times in 1,000 s | Its rest was always 32 s. Each order can bar that half for 4.5 s, and uses up one of 4,096 ids | The rest doubles with each try in the last hour |

A page of a kind's list still passes over any number of the other half's ids. Those of the destroyed stay for ever, unless they are dated.

## What it costs, and what is not known

On a machine at a load of about 200, under `skewed` at scale 0.05 and 1,000 a second with 30 ms links, `hopwire split` took 1.4 to 2.7 s, and the
worst second's p99 was 2.4 s. In one of those splits 0.7 s passed between the child's folder and its first leader. Its start reads the segment that
the split has just sealed, and it then holds an election. Handing it the parent's memory and the parent's leader would save both, and has not been tried.

On [24 machines](history/results-twenty-four-machines.md), splits, moves and leases together took `skewed` from under 100,000 a second to 120,000.
[The balancer's entry](the-balancer.md#on-real-machines) has what we know of each alone.

Nothing joins controllers again, and one hot object is never divided.

# Orders that end

**Decision.** Repair looks only at the nodes that a group is wanted on now. A wanted node gives way as soon as a better one is at hand,
whatever order stands. Such an order overtakes a move or a split at any step, and a split's child moves with its parent.

| Option | Against | |
|---|---|---|
| Take a stalled order back, wait for that to end, and then repair | The way back may be dead too. An order that cannot end shuts out all later ones | What we had |
| An exception for each of the seven known hangs | Other hangs had the same cause, as a newcomer's hung disk did | Not built |
| Let the directory cancel a split | The parent may have logged it, and the child may have committed | Not built |
| Move only the parent during a split, and repair the child afterwards | The parent leaves the only nodes that can make the child | Fails in the model |
| Move both, but let only the founders make the child | With two founders dead, the child never has a second disk | Fails in the model and the simulator |
| Keep every newcomer until an order is confirmed | The map has room for ten replicas of a group, so seven failed heirs shut out the eighth | Fails in the simulator |
| **Overtake anything, move both halves, and drop newcomers that never counted** | More copying: see the costs | Chosen |

## The problem

Testers of the replicas and of the clients' record met seven lasting hangs on real processes:
[a late replacement](bugs/late-replacement-gets-no-replica.md), [two losses during a split](bugs/two-losses-during-a-split.md) or
[a move](bugs/two-losses-during-a-move.md), [one loss on four nodes](bugs/dead-replica-is-never-made-again.md),
[a pause of the directory's newcomer](bugs/directory-never-moves-again.md), [a move to a disk that fills](bugs/move-to-a-disk-that-fills.md), and
[a drain beside a full disk](bugs/drain-beside-a-full-disk.md). Consensus could always take any order after any other. It was the balancer that would give
none to a group that was moving, and the map that would accept none during a split.
Each of the seven cases then passed once beside [the new admission](whom-a-node-hears.md), and gave way to its test in the simulator.

## The rule

For each group, `balancer/src/repair.rs` gives every node one of three prospects.

| Prospect | A node that is wanted | Any other |
|---|---|---|
| Useless | It is given up. Or it is a newcomer that has stored nothing for 10 s. Or its controller is moving, and its disk has been full or hung for 10 s | It is silent, its disk is full or hung, or it is draining and has no copy |
| Stopgap | It is draining | It is draining and still has a copy, or it is not ready |
| Good | Otherwise | Otherwise |

A useless node gives way to any better one. A draining one gives way to a good one, once the copy that is under way has ended. Of equally good heirs the one
that suits the layout wins, and then one that has a copy. So taking a move back is no longer a mechanism of repair: the old member is just the best heir. If there is
no heir, the order stands and ends when its node returns. The directory uses the same prospects, but changes all its nodes in one order.

Three limits could also shut orders out. The orders of stopped groups no longer count against a node's two arrivals, nor orders that wait for a member against the cluster's moves.
Machines that joined and never started no longer count towards the directory's size. And if the directory has ten replicas in the map, it settles on the live ones among them first.

## What the model says

`lab/spec/src/orders.rs` has five nodes, a split, any two orders at any time, and two deaths or retirements: 5,753,579 states. In each, two disks must have each half's last commit, or
be able to make it. From each, the rule must end with three live members in both groups and no order. Each rule is needed. The parent begins on A, B and C.

| Without the rule | Counterexample | Harm |
|---|---|---|
| A repair overtakes a move | A and C die, and B is ordered to E | Hang |
| A repair overtakes a split | A split is ordered, and two die | Hang |
| A node that still has a copy may be the heir | A and C die, and B is ordered to E. Only B and D are left to take their places | Hang |
| The child follows its parent | The split is logged. B dies, and the parent moves from C to E before C has applied it | One copy |
| The parent's newcomers make the child | C dies, the split is logged, and B dies | Hang |
| A newcomer that a landmark has listed is kept | C dies. A and E commit, and the order is overtaken | One copy |
| No newcomer is dropped during a split | The parent has listed E and the child has not, so an overtaking order drops only the child there | One copy |
| A node is not retired while an unconfirmed child is on it | The child commits on A and B. The parent leaves A, which seems empty | One copy |

The four rules that guard copies are needed only because orders now overtake. The search with three orders was stopped at 11 GB, and proves nothing.
The model has no restarts and no forgetful disks, and leaves the directory's own moves to `quorum`.

## What the simulator says

`lab/sim/tests/sim/orders.rs` first runs an order with no fault, and notes each moment at which any node involved takes a step. It then replays it to each of
those moments, and kills every choice of one or two of those nodes for good: 987 runs. The orders are a follower's move, a leader's, the directory's, a split, a split whose
survivor is being drained, and moves on four nodes. Every group must end with all its members voting, no order standing, and a send that met the faults in both halves or in neither.
Before the change, all five sweeps with two deaths failed, and so did the one on four nodes.

The storms' random moves now overtake splits too, and 150 fresh seeds passed. So did 300 on a build that aimed those moves at splits, in which a newcomer made a child 59 times.
Another test draws fresh seeds, each with eight random moves and splits on 24 nodes, amid which four nodes die for good. 500 passed.

## What it costs

- With two members dead, both heirs are filled at once, so the first may take longer than it did alone. Not measured.
- A member with a full disk is moved if its controller moves for any other reason, even to a worse region if no other has room.
- A repair or a drain makes the parent forgo a split that it has not logged, which uses up a controller's id.
- A leader that lists a newcomer just as the directory drops it commits nothing until it lists the next, or resigns after six election timeouts.
- A node's report has one more flag, and the map one more step, which is never logged. No stored encoding changes.

## What was left at first, and is mended

- [A replica was sent to disks on which it could not fit](bugs/replica-sent-to-a-disk-too-small.md), and [a drain gave up a region](bugs/drain-gives-up-a-region.md).
- `check_directory_survives` counted only the first and the last order, though an overtaken one may be the voters. The catalog now keeps them all until one is confirmed, and a revocation must leave each a majority.
  `the_directory_keeps_a_majority_of_an_order_that_was_overtaken` shows it.
- An order that is taken back into a region that is then lost stands until the region returns or is drained. That proved harmless: at every step of the move the group commits meanwhile, as any other in a lost region does.
  See `a_group_commits_while_the_region_is_lost_into_which_its_move_was_taken_back`.

## What is left

Neither has been seen in the simulator or on processes. Each has a test in the balancer's `plans` that is expected to fail.

- A controller's map still fills if seven heirs in a row each become a member and die before the group has once had three, or if seven fail during one split.
  The model forbids dropping a replica that a landmark has listed, since it may have the only second copy. One of them must return.
- A newcomer that reports and has room, but never catches up, is waited for. A drain of that group waits with it, though a death does not. Draining the newcomer now sends the copy elsewhere.
  A time limit was passed over, since it would end every large copy on a slow link. Reports do carry the size of each replica's folder, which shows a transfer's progress.
  Commit `8b759c96` gives a copy up once no copy in the cluster has changed its size for ten minutes, for an heir that suits the layout as well. With it the expected failure passes, as do the other 33 tests in `plans`.
  It is not merged: the simulator reports no sizes, and it has not run on processes, where a mistake would cancel sound repairs. Nor does it end a copy that keeps writing and never catches up.

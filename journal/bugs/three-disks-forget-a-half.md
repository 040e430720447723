# All three disks of a controller forgot its last commits, and other controllers kept their halves

**Status.** Fixed wherever another participant's disk, or a coordinator that still runs, has seen the commit. [Two cases are left](#what-is-left).

**Found by.** The work on [an old disk beside an empty one](old-disk-beside-an-empty-one.md), which left it open.

**How it showed.** A payment committed on two controllers, and everything lost power. The disks of one came back as they had been a moment before. It served on without its half.

**Cause.** A full group commits on its own three disks, and tells the directory afterwards. Nobody else was asked about the commits since that landmark.

**Fix.** Whoever acts on a controller's word keeps the position of that word.

1. Each report names the last entry that its replica had applied, and each node keeps the highest (`task/src/reported.rs`).
2. A seal or an outcome carries the other participants' positions. The leader logs those ahead of it (`controller/src/witness.rs`). So no half is on any disk without word of the other halves.
3. If every replica of a full group has restarted, each asks every node before it claims a term (`node/src/roll_call.rs`). A node answers from memory and from its logs, applied or not.
4. No log below an answer is elected (`consensus/src/group/granted/witnesses.rs`). `hopwire status` then says that the group wants a disk with all its commits, and names the restore. One real disk heals it.

| Passed over | Because |
|---|---|
| Every commit waits for the directory | It closes both cases below. It was tried, and failed 40 tests of 385: all work then stops with the directory's disks |
| Positions in every poll | That traffic grows as nodes times controllers |
| Comparing the outcomes that each participant remembers | It needs no new field, but only a leader knows those. A term that is opened on the old log shuts the real disks out |
| Waiting without limit for two replicas of every other controller | Built, in the commit "Have a controller that restarts whole hear two replicas of every other", and undone. It closes the second case below, but two machines that stay dead after a power cut can then stop every controller. It fails the release's `the_directory_restarts_without_a_controller_that_is_gone` |

**Test.** In `sim/forgetting/controller.rs`: `three_disks_that_forget_their_half_of_a_transaction_are_noticed_by_the_other_participant` and those after it.
`lab/spec/src/roll_call.rs` has a counterexample without each of its four rules.

## What it costs
A position in each report, one for each other participant in a seal or an outcome, and one more command in most log entries. Each takes a short lock, and each list an allocation. No speed was measured.
A checkpoint has one more table. A group whose replicas have all restarted takes a round trip longer to elect. It waits for a dead node until that is suspected, and 10 s for one that cannot open its replicas.

## What is left
Since [reboots close the cluster](../reboots.md), the run that loses data waits for an operator, and so does its twin. The rest of this section is from before that rule.

In each pair of runs, the nodes that are up have the same disks and hear only each other, and the second run is promised to heal.

**A transaction on that controller alone,** if its coordinator restarts too:

1. The directory logs a landmark at T. A payment commits and is answered. Every node loses power, and the three disks go back to T.
2. Every node loses power at T.

Only a wait for a fourth disk before each answer would tell them apart, and four forgetful disks would then do the same. Nothing is left half done.
A second reader agreed for three nodes. On more, that wait is a cost and no impossibility. [Waiting for any live node outside the group](#a-trial-of-a-fourth-disk) works in the simulator, and is not in force.
The same holds if all of a transaction's controllers lie on the same three nodes. `three_disks_that_all_forget_their_last_moment_are_noticed` is the first run, and is expected to fail.

**Every node that knows is silent** when the group starts:

1. After T a payment commits on the controllers A and B. Every node loses power, A's disks go back to T, and B's machines stay down.
2. Every node loses power at T, and B's machines stay down.

Two of B's machines are enough if the third had fallen behind. A node that cannot open its replicas counts as down after 10 s.
So A serves, and goes on asking. The first answer stops it, and the way out is then a restore. Until that answer, reads miss the lost half.
`so_is_a_group_whose_only_witness_is_down` is the first run, and is expected to fail. The release's test in the table above is the second.

At first that loss could also stay unnoticed after B's return, in two ways. A second reader showed the first on processes. Each has a test, `so_it_does_if…`, that failed without its mend.

| Way | Mend | What still defeats it |
|---|---|---|
| A's replicas restarted in turn, and forgot whom they had yet to hear | They tell each other, four times a second for as long as a node is unheard | They all restart together while the group is short |
| B logged a position of the new history before it was asked | It also answers with the last position of the term before, which it keeps in memory | It sees two new terms, or takes a checkpoint and restarts, and is still unasked |

## A trial of a fourth disk
It is in the commit "Hold each answer until a node outside its groups has saved their positions". A node holds a settled transaction's answer until it, or else the nearest live node outside each group,
has synced the last reported position. After 50 ms it asks all such nodes, and after 1 s it does without. A start reads the positions back, so the roll call is unchanged.

| Run | Result |
|---|---|
| `three_disks_that_all_forget_their_last_moment_are_noticed` | Passes |
| The simulator's 707 scripted tests | 703 pass |
| Three that stage the second case above | Fail, since the gateway's disk now tells, and the group stops at once. They need a scene in which that node is down too |
| `lane::two_that_each_need_what_the_other_changes_settle_at_once` | Fails: an answer is later than its limit |
| 60 fresh seeds | Pass. Their storms still spare commits beyond a landmark, so they do not try the new rule |

So the idea holds, and this is the fix to finish. It was undone for these reasons:

- Each answer takes one more sync, and a round trip too at a node of the group. That breaks the lane's limit above.
- Only the simulator's disk keeps the positions. The server needs a file that a full disk still takes, and a thread that saves it at once.
- Every answer passes through the one task that also sends the pings. That needs batching in the gateways, and no speed was measured.
- An answer from a receipt, and a read, carry no position, and so are not covered. Nor is a cluster of three nodes.

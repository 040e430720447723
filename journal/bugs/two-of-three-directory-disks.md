# Two forgetful disks of a directory of three lost commands and decisions unnoticed

**Status.** Fixed whenever a third node is up, and but for the last moment [if the nodes' notes survive](old-directory-goes-unnoticed.md#the-notes). [The rest leaves no trace](#what-is-left).

**Found by.** A reading of the promises against the released tree, whose tests of two forgetful disks had been moved from three replicas to five.

**How it showed.** Two replicas committed a revocation that the third had yet to sync. Everything lost power, and those two disks came back old. The token worked again.

**Cause.** A directory of three commits on two disks, and answered at once.

**Fix.** [Answers wait until other nodes have saved a landmark](old-directory-goes-unnoticed.md). With four nodes the fourth will do, and with three the third is awaited.
[A start](founding-disks-found-it-again.md) hears that node, and elects no log below its landmark. So the directory heals, or waits for a real disk.

Committing on all three while all are up was passed over. Every grant of time would wait for the slowest disk, and it would not help four nodes while one replica is down.

**Cost.** On three nodes, a command or a decision waits for up to 1.2 s for a node that is slow, or has just died.

**Test.** `two_old_disks_of_three_nodes_lose_no_command_that_a_slow_third_could_save`. `sim/forgetting/last_moment.rs` runs on three replicas again, as well as on five.

## Four nodes with two down
A second reader showed on processes that a revocation was acknowledged on two disks, and then lost, while a replica and the outsider were dead in different regions. Those are two faults, so no answer is owed.
A directory of three now does without outsiders only if the same machine or region explains its own missing replica (`directory/src/reminders.rs`). Otherwise a change of tokens or programs takes effect, and is answered `undecided`.
`two_of_four_nodes_acknowledge_a_change_only_if_the_others_share_a_region` is the test.

At first that also refused four nodes in only two regions that had lost one, as a tester of the peers found. The missing replica had been counted with the outsiders, whose region is excused only among three or more.
Now the outsiders are judged as before, and the replica must share their region. That test, on one to three regions, and `up_to_seven_nodes_in_two_regions_bear_the_loss_of_one` failed without the mend.
Such a change is on two disks, as it is when four nodes in three regions lose the one that has two. The rule for a start is unchanged.

That has a cost, which a tester of the mend showed on processes: both of those disks went back, and an acknowledged revocation was lost, where before it had been `undecided` and lost.
With [every landmark in the notes](old-directory-goes-unnoticed.md#the-notes), the same script stops the directory, and the token gets 503. If the notes go back too, it is still lost, as below.
The mend was kept, since that takes a lost region and two old machines, and the refusal took only the region.

## Two regions with many outsiders
From eight nodes on, one of two regions can have several outsiders, and half of them or more. After its loss, tokens and deployments take effect but are `undecided`, until a node is back or is replaced.
Setting `REGIONS_MIN` to 2 would end that, but a start would then do without that region too, so old disks of the directory could lose an acknowledged revocation where today they cannot.
Two regions never survive the loss of the other one, so the wait was kept. `so_do_eight` is expected to fail.

## What is left
Since [reboots close the cluster](../reboots.md), the run that loses data waits for an operator, and so does its twin. The rest of this section is from before that rule.

If the notes survive, a command is noticed unless they took over half a second to write. A payment is noticed once a later landmark has been noted, within about 500 ms.
If they go back too, take three nodes, and two runs:

1. The third node dies at a moment T. A token is revoked. The other two stop, and their disks go back to T.
2. All three lose power at T.

All three disks are then the same in both, and the second must heal by itself. So the first can be stopped only by refusing the revocation, and likewise every payment, while one machine of three is down.
A second reader agreed. The same holds for four nodes that lose a region with two, and for a third disk that syncs nothing from T on. `two_old_disks_of_three_nodes_lose_no_command_in_silence` is the first run, and is expected to fail.

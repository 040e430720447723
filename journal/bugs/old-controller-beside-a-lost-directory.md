# Once the directory has lost its disks, a controller's old disks go unnoticed

**Status.** Closed: no loss is accepted any more, and [the way back is a restore](../backups.md#what-was-retired).
On real processes, `an_old_directory_and_an_old_controller_stop_beside_intact_ones_and_are_restored` strikes this fault and restores.
The rest of this entry is as it stood before.

**Until then.** Open. No rule at the start can stop this and still serve its harmless twin.

**Found by.** A tester of the operator's tools.

**How it showed.** One replica of a controller was down for 20 payments. Then everything stopped. The directory started empty, with `--accept-loss-of-commits`, and the controller's other two replicas
on disks from before the payments, without any flag. All were ready, the payer had 80, and the payee 0.

**Cause.** A disk is known to be old by [its landmark](old-disk-beside-an-empty-one.md), which is kept only in the directory's log, and in the memory of running nodes. The loss that was accepted took it.
A backup of the directory likewise puts it back to its day. Nor does the controller log a loss, so it does not [doubt its own votes](lost-vote-counts-as-no.md), or [its letters](restore-delivers-letters-again.md).

**Why no rule can tell.** Take two pasts. In one, seats a and b commit a payment between two of their own accounts while c is down, everything stops, and a and b come back as they were before it. In the other the payment was never sent,
and a and b come back as they are. In both, the directory's disks are gone. The payment was written on a and b, and its landmark on the directory's disks, and nowhere else. So every disk that is left can be the same in both, and any rule does the same in both.
The second has lost nothing in that controller, and the guide and the tests of `forgetting.rs` that restart everything hold the cluster to serve in it.

**Fix.** None. These were weighed, and none was built:

| Way | Why not |
|---|---|
| Stop in both: a controller that starts after a loss in the directory waits for the operator's word | It finds nothing out. The word would be asked for every controller after every such loss, and given blind. If it is `--accept-loss-of-commits`, sound controllers also stop vouching for their votes, which [can itself end a doubt the wrong way](lost-vote-counts-as-no.md) |
| Search the other controllers for halves at the start | It finds the payments of this report, which came from another controller, but not those of the two pasts above. No controller could then start until all were up. The feed makes that search on request |
| Keep each controller's landmark on the other controllers' disks too | It tells the two pasts apart, unless there is one controller, or the others' disks are old as well, as when a whole site comes back from snapshots. It needs a new record and new messages, a start that waits for other controllers, and each commit that lacks a third disk to wait for them too. **This is what is left to try** |

The guide says what to do instead.

**Test.** `forgetting::old_disks_are_noticed_though_the_directory_has_lost_its_own`, in the simulator, is expected to fail.

**Cost.** None.

# Evidence counts for one closure, and a follower can refute it

**Decision.** Each [closure after reboots](reboots.md) has a random name, and the operator's evidence counts only with that name. A restored cluster is closed in the same way at its first start.
A following backup's landmark is compared even while the cluster is closed, and one that the directory lacks refutes the disks for good.

| Question | Chosen | Passed over |
|---|---|---|
| How to tell a leftover flag | It names another closure | Remembering the last start's flags on the disk, and ignoring flags after a reboot. Each left a case, and both are deleted |
| Where the name comes from | A hash of the leader's random mark and the catalog's version | The version alone, which disks that go back reach again. A number in the node's order, which a late copy of that order would repeat |
| Snapshots that were taken during a closure | The closure gets a new name when a quorum has rebooted again | A new name at any reboot. A container that is made again to take the flags would then void them |
| How a restore asks | The same closure, ending at the restore's cut | A flag of `hopwire open`. The token that gives it may have been revoked in the lost history, and auditors would read that stale cluster meanwhile |
| A restore that lacks its end | `--accept-loss DURATION`, with the true time | A flag with no bound, which a script that reads the name from `status` could repeat. Telling the operator to give an earlier time, which the log would record as true |
| What a refuted follower is told | 503, so it keeps asking | That the cluster has gone back. It would stop, and be no witness against the next snapshots that the operator tries |
| How long a refutation lasts | As long as those disks | Until the next word or name. A follower that had died meanwhile would take the proof with it |

## Names

A tester left `--last-served` in options that all nodes shared. A node that had never been started with it took it as new at its next restart, and so confirmed a later closure with old evidence.
No disk can say whether a flag is new, since the disk may have gone back too. A name that is drawn after the reboot can.

The name alone was not enough. Snapshots that are taken while the cluster is closed have that closure's name, and a node used to be proven by any closure that it saw. So the leftover flags would pass.
Now a replica of the directory is proven only by a closure that was logged after the first catalog that the directory vouched for. Otherwise it asks its peers as after any reboot, and if a quorum has rebooted it has the closure named anew.
Evidence is passed on only by a node that can tell the time, and there is no time until then.

A closure that is in force is also named anew if the peers are silent for 0.4 s. Without that, a voter that died just after the closure was logged would keep a slower replica waiting, where the closure used to prove it.
So the name can change while the nodes come up, and the manual has the operator wait until they are ready.
The reboot of a controller's machines gives no new name. The directory knows that nothing has been served since the closure began, so the evidence is still true.

The model (`lab/spec/src/reboots.rs`) now has an operator who leaves every flag in place. With three voters, four faults and two closures it has 4,627,811 states and no loss. Without the names it finds a loss in 17 steps, and with a closure that proves any node, in 16.

## Restores

A restored cluster's history ends at its cut, which the catalog already has as the start of its last era. The witnesses' reservations would not do, since the restore starts them 15 s later.
What a restore keeps above its cut does not count, because other transactions of that time may be missing.

A duration is refused at any other closure, where `--accept-loss` only [lets a time stand in for an identifier](bugs/true-time-confirms-old-disks.md). A restore begins an era, so no lost identifier is used again. Old snapshots have no such guard, and must be restored.

## A follower as a witness

The closure answered `GET /v1/backup` with 503 before it looked at the landmark. That route now checks the token and its role, compares the landmark, and only then refuses.
If the directory lacks the landmark, the node logs that as refused evidence, which no later evidence replaces. The follower gets no landmark of the unconfirmed history, or it would later refute the true disks.
A follower that was started during the closure used to ask without its landmark, and now shows it from its second request on.

Only an operator's token that the disks know, with the scope for backups if it has scopes, is heard. So a stranger or a member cannot keep a cluster closed.
Whoever has such a token can forge a landmark, and the way on is then a restore from the disks, which loses nothing. If the token was revoked in the lost history, the refutation is true anyway.

## What is left

- **A false word with no witness is believed.** In one run the cluster last served when the snapshots were taken. In the other it served on, and the operator says that it did not. The disks and the word are the same in both.
  A follower is no witness if its token is newer than the disks, if it reaches no node before the confirmation, or if only a controller's disks have gone back, since a landmark is the directory's.
- **A script can give a false word too,** by reading the name from `status` and taking the time from the cluster or from the restore's report.
- **A confirmation that is in flight is sent again until it is answered.** If its node were paused from the commit until the directory had gone back to snapshots from within that closure, the copy could arrive before the new name. This follows from the code, and has not been shown.

## Tests

Three lines were taken out together, and each test below then failed.

| Without | Test that failed |
|---|---|
| The new name for a closure that a rebooted quorum finds | `evidence_that_is_left_over_confirms_no_snapshots_from_before_its_closure_or_from_within_it` in the simulator, which then served, and `after_a_power_cut_it_serves_once_confirmed_and_a_flag_that_is_left_confirms_nothing` |
| The closure of a restored cluster | `a_restore_serves_once_its_loss_is_accepted_and_its_folders_do_not_serve_again` |
| Hearing a follower while closed | `a_waiting_follower_refutes_snapshots_whatever_the_operator_says_and_a_stranger_cannot` |

The simulator's test at first passed without its fix, since it gave the flags to nodes that had not yet started. It now demands that they run.

The scene of a late landmark needs old disks to serve, and relied on the true time passing disks that were 2 s old. That lies just at the margin, and the cluster stayed closed. The scene now misleads the operator on purpose.

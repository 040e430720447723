# A second accepted loss stopped the directory again at a later restart

**Status.** Closed: no loss is accepted any more, and [the way back is a restore](../backups.md#what-was-retired).
On real processes, `a_directory_whose_disks_are_all_emptied_stops_twice_and_the_disks_restore_everything` strikes this fault and restores.
The rest of this entry is as it stood before.

**Until then.** Partly fixed.

**Found by.** A tester of the fixes to landmarks.

**How it showed.** A loss had been accepted once before. Everything stopped, and the directory's disks were lost. It was started with `--accept-loss-of-commits`, and 6 s later
the other nodes. All served. At a later restart, on sound disks, it stopped with `CANNOT REPAIR the group went on without commits`. Nothing was lost.

**Cause.** Two fixes met. [One](later-accepted-loss-leaves-no-leader.md) gave up a landmark that came late, but only in memory: the log's acceptance was of an earlier term, and did not cover it.
[The other](one-node-remembered-the-answer.md) had nodes keep that landmark on disk, so each of their starts brought it back.

**Fix.** Until the directory tells the time again, a leader that has given up a landmark which its log does not cover steps down, and the next term opens by accepting the loss too
(`Group::must_accept_again`). That holds for each such landmark, and not only the highest. The time waits for a majority of every controller, so theirs are all covered, and with them every earlier one,
on a node that is away or in a backup. A node also [overwrites what it keeps](old-directory-goes-unnoticed.md) with its next write.

**What is left.** The directory can still stop, and say so, for a landmark of a later term than it has accepted in:

- If it is restarted without the flag before the other nodes have been heard. It cannot tell itself from a backup that was taken then, for which it must stop.
  One replica's restart is enough, if it then leads: it has given up nothing, so it does not accept again. The nodes overwrite their landmark, so all may serve, even across a power cut.
  But each write of a controller carries that landmark. A tester of the operator's tools restored a controller's backup from between the two losses after a later power cut, and the directory stopped then. It did not if it kept running through the restore.
- If only a minority of a controller, or one that the override excused, knew of that term, and it is first heard once the time is told. That is given up in memory, and overwritten on that node, but a backup of it can bring it back.
  Nor is it given up at all if that node stays away until the directory has restarted.
  To accept again by then would stop the time, and let [a late copy revive a token](late-copy-revives-a-token.md).

The way out of both is to accept the loss once more, while the other nodes run. That gives up nothing that the directory's disks have.

**Test.** `sim/forgetting.rs`: `a_landmark_that_was_given_up_late_stops_no_later_restart…` and `nor_does_one_on_a_node_that_is_away…`.
`nor_does_one_that_no_node_has_told_before_the_directory_restarts` is expected to fail. So are `nor_does_that_term_if_a_backup_brings_it_back`,
`nor_does_that_term_if_its_node_is_away_until_the_directory_has_restarted` and `nor_does_a_term_that_only_a_controller_knew_which_the_override_excused`.

**Cost.** One more election and renewal of the catalog, before the cluster serves.

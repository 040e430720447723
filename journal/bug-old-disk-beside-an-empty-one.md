# An old disk beside an empty one lost commits in silence

**Status.** Partly fixed. No two disks of a controller can lose unnoticed what anybody was told. What is left is what two of the directory's disks
forget while its third lacks it, and no node that remembers it is heard, which for [a decision](bug-one-node-remembered-the-answer.md) may be only one. And the last moment of a group whose three disks all forget.
With the override, the absent replica counts as one of those.

**Found by.** Not recorded.

**How it showed.** One replica was down for 20 payments. Of the other two, one came back empty and one from a backup. They went on without
the payments, and nothing said so.

**Cause.** Within the group, that is byte for byte what a power cut before the payments leaves beside an empty disk, and that must heal.

**Fix.** Somebody outside the group remembers (`consensus/src/group/remembering.rs`). Each poll of the directory carries the replica's
*landmark*, the last entry that it has applied, and the directory logs these four times a second. A replica that starts helps to elect nobody,
and vouches for nothing, until two directory replicas have answered or it has caught up with a leader. It follows no leader before that
either, unless both peers are sound: the model found an old disk following a leader that it had helped to depose. Then:

- A disk that is below its own seat's landmark is old. It counts as an empty one does: alone it is filled, and two stop the group.
- No log below the highest landmark of the three seats is elected. Once a real disk is back, the group goes on, with everything.
- A leader that hears late of a landmark which it lacks stops the group. The other nodes remember the directory's landmark, in memory, and
  are not waited for.

This stops no healthy group, since a landmark is committed, and was on that seat's disk. Settled marks would not do: they are times, and a
group that has gone on soon passes them. `--accept-loss-of-commits` opens a term above every lost one, so its landmarks replace the old.

**The last moment.** A poll comes too late for the commits since the one before. Take two histories. In one, a payment commits on seats a and b, all three
die before it reaches c, and b loses that last write. In the other, they die just before it reaches b. In both, a comes back empty. The three disks and the
directory are then the same, so any rule does the same in both, and the second must heal. The model shows it, in
`an_old_disk_beside_a_known_loss_costs_either_a_commit_or_a_promised_recovery`. So nobody may have been told of that payment.

Hence one rule (`consensus/src/group/backing.rs`): a commit is applied only once all three disks have it, or a landmark that covers it is in the directory's log.
Answers, votes, letters and pages all come from what is applied. Each follower tells the other what it has synced. The landmark is asked for
once the third disk is 100 ms late, lacks an earlier commit, or has missed two heartbeats. A replica that rejoins also waits until
neither peer awaits the directory, and elects no log below what they were told, since one may have had a landmark logged after it asked.
An earlier rule waited only while the group was known to be short of a replica, and left the second in which that is found out.

Two fault tests failed under the rule, and the system was mended for them:

| Test | Cause | Mend |
|---|---|---|
| `damage::a_replica_that_cannot_repair…` | Only the leader reported the vote, and it hears from the directory 30 ms after a follower may | While a follower is silent, the other reports too, unless a reporter was named |
| `lane::transactions_whose_clients_stop_waiting…` | A lane kept its reservations to the end of a vote for which no client waited | It releases what only such a vote needs |

**The directory's last moment.** It answers a command, and gives a decision, only once all three of its disks have the entry, or, if the third is 100 ms late or silent,
once the controllers' nodes remember a landmark that covers it (`directory/src/withheld.rs`): [all that are heard for a command, and one for a decision](bug-one-node-remembered-the-answer.md). If no such node has been heard for 3 s it answers all the same, since an
operator must be able to replace its third replica while no controller runs. It still applies and shows an entry as soon as two disks have it: a change that was
seen and never acknowledged can be lost.

**Why the rest is left.** The other nodes remember the directory's landmark in memory only. To log it in a controller would make each group wait for the other
whenever a region is lost. That has not been built.
No rule helps if every disk that had a commit or its landmark forgets, and every node restarts:
the cluster is then, byte for byte, one that died a moment earlier.

Landmarks and grants of time of the directory's last moment are not withheld, so two forgetful directory disks can lose those, and the storms do not judge that.
To lose a payment by it takes two forgetful disks in a controller as well.

**Test.** `sim/tests/sim/forgetting.rs`. In `consensus`: `landmarks_stop_no_group_that_has_lost_nothing` and
`a_landmark_that_comes_late_still_stops_a_group_that_went_on_without_it`. In the model, `ElectNothingBelowTheLandmark`.
For the last moment, `forgetting::a_group_that_is_short_of_a_replica_does_not_forget_even_its_last_moment`, `nor_does_a_group_whose_third_replica_fails_in_that_very_moment`,
`a_power_cut_of_everything_loses_no_answer…`, `the_directory_does_not_forget_a_command_of_its_last_moment` and `the_directory_does_not_forget_a_decision_of_its_last_moment`. What is left is
`so_does_a_directory_that_is_short_of_a_replica`, which is expected to fail.

**Cost.** Availability: an old disk beside an empty or old one now stops its group even if the third has everything. Two restarted
replicas of a controller, or one with the override, do not rejoin while the directory has no majority, in which time it could not serve anyway. Polls and
bulletins grow by about 35 bytes, and the directory logs about four more entries a second. Its checkpoint's format changed.
Every vote and every seal takes one more crossing between regions: a payment on links of 30 ms takes 247 ms in the simulator, against 187. Holds and a lane's votes
last that much longer. Throughput has not been measured. Each follower sends the other a message for each that acknowledges an append.
While a group's third disk is late, each vote and each seal waits for the directory's log too: up to 100 ms, two round trips and two syncs, and for as long as the
directory cannot log. After 3 s of that its leader takes no more work. A command or a decision takes one more crossing, or up to 100 ms and a round trip while the directory's third disk is late.
`PROTOCOL` 14: heartbeats grow by a few bytes, and there are six new messages.

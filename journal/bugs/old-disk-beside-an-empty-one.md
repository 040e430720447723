# An old disk beside an empty one lost commits in silence

**Status.** Partly fixed. No two disks of a controller can lose unnoticed what anybody was told. Nor can two of the directory's lose an answer or a decision,
even if every node restarts, unless those that remember it are absent. [Four cases are left](#what-is-left).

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
- A leader that hears late of a landmark which it lacks stops the group. The other nodes remember the directory's landmark, and
  [are asked at its start](directory-goes-on-before-it-is-told.md).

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
once the controllers' nodes remember a landmark that covers it (`directory/src/withheld.rs`): [all that are heard, and a majority of one controller on disk](one-node-remembered-the-answer.md). If no such node has been heard for 3 s it answers a command all the same, since an
operator must be able to replace its third replica while no controller runs. It still applies and shows an entry as soon as two disks have it: a change that was
seen and never acknowledged can be lost.

Landmarks and grants of time of the directory's last moment are not withheld, so two forgetful directory disks can lose those, and the storms do not judge that.
To lose a payment by it takes two forgetful disks in a controller as well.

**Test.** `sim/tests/sim/forgetting.rs`. In `consensus`: `landmarks_stop_no_group_that_has_lost_nothing` and
`a_landmark_that_comes_late_still_stops_a_group_that_went_on_without_it`. In the model, `ElectNothingBelowTheLandmark`.
For the last moment, `forgetting::a_group_that_is_short_of_a_replica_does_not_forget_even_its_last_moment`, `nor_does_a_group_whose_third_replica_fails_in_that_very_moment`,
`a_power_cut_of_everything_loses_no_answer…`, `the_directory_does_not_forget_a_command_of_its_last_moment` and `the_directory_does_not_forget_a_decision_of_its_last_moment`.
`so_does_a_directory_that_is_short_of_a_replica` restarts every node.

**Cost.** Availability: an old disk beside an empty or old one now stops its group even if the third has everything. Two restarted
replicas of a controller, or one with the override, do not rejoin while the directory has no majority, in which time it could not serve anyway. Polls and
bulletins grow by about 35 bytes, and the directory logs about four more entries a second. Its checkpoint's format changed.
Every vote and every seal takes one more crossing between regions: a payment on links of 30 ms takes 247 ms in the simulator, against 187. Holds and a lane's votes
last that much longer. Throughput has not been measured. Each follower sends the other a message for each that acknowledges an append.
While a group's third disk is late, each vote and each seal waits for the directory's log too: up to 100 ms, two round trips and two syncs, and for as long as the
directory cannot log. After 3 s of that its leader takes no more work. A command or a decision takes one more crossing, or up to 100 ms and a round trip while the directory's third disk is late.
`PROTOCOL` 14: heartbeats grow by a few bytes, and there are six new messages.

## What is left

This is as of the released tree. Since then, see [case 1](founding-disks-found-it-again.md), [case 2](old-directory-goes-unnoticed.md) and [case 3](three-disks-forget-a-half.md).

In each case, all that can be heard after the loss is, byte for byte, what a harmless history leaves. So no rule at the start can stop the one and serve the other.
But a rule that waits longer, before the answer or at the start, can close each. **What is left is a cost, and not an impossibility.** Each such rule was tried in the
simulator, and undone since it breaks a promise of service that a fault test holds the system to.

| Lost unnoticed | Its harmless twin | The rule that was tried | What that failed |
|---|---|---|---|
| 1. Two directory disks forget what the third lacks, and the nodes that remember it are silent for 3 s of its start | It died just before that entry, and those nodes are gone for good | A directory that starts waits for a majority of every controller, without limit | `the_directory_restarts_without_a_controller_that_is_gone`: one lost controller stops all the others |
| 2. The same disks forget a command that was answered while no controller ran | It died just before the command | No answer without a controller's disk | `the_directory_answers_commands_while_no_controller_runs`: no token can then be revoked, and no seat moved |
| 3. All three disks of a controller forget what came after its last logged landmark, at most two seconds | Everything died just before those commits, and must come back by itself | Every commit waits for the directory's log, as when a replica is missing | 40 other tests, of the 385 that were run. Among them `doubt::the_others_decide_without_them…`, `no_directory::a_loss_of_a_second_only_delays` and `a_directory_with_very_slow_disks_still_lets_work_through` |
| 4. Two do, and get the override without the third | The same, with the third dead, which is what the override is for | The same. It closed both 3 and 4 | The same |

In 1, a node that is heard later still stops the directory. Until then a revoked token may work, or a doubt be decided the other way. In 4, so does the third disk stop its group, if it comes back.
The same as 1 and 2 follows if the disks of the nodes that remember forget as well, and those nodes restart. If every disk that had a commit or its landmark forgets, and every node restarts,
then no rule helps at all: the cluster is one that died a moment earlier.

Left untried:

- For 1: to wait without limit only if a directory disk is known to be empty or old, and to decide no doubt from before the start until every controller is heard. Two old disks would still lose a command.
- For 2: to answer only the move of a directory seat. The same test forbids that too, since it issues a token.
- For 3 and 4: to hold back only what leaves the cluster until the directory has logged it, and let votes and seals run ahead. Every answer would take about two more round trips, and
  would wait whenever the directory cannot log. A transaction that nobody was told of could still be left half done.

Their tests, in `forgetting.rs` and in that order, are expected to fail: `so_does_one_that_starts_beside_only_a_controller_that_had_missed_the_answer`,
`so_does_one_that_answered_while_no_controller_ran`, `three_disks_that_all_forget_their_last_moment_are_noticed` and `so_are_two_that_are_given_the_override_without_the_third`.

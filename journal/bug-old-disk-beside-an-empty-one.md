# An old disk beside an empty one lost commits in silence

**Status.** Partly fixed. What is left is a controller whose *third* replica fails too, within about a second before a commit that the other two
both forget, one of them only its last moment. A power cut of all three can do that, on disks that lie about syncs. Likewise the directory's own last moment, and all that its disks forget
while no node that remembers it is heard.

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

**The last moment.** A poll comes too late for the commits since the one before. So while a group is short of a replica, a commit is applied only once
a landmark that covers it is in the directory's log (`consensus/src/group/backing.rs`). Answers, votes, letters and pages all come from what is applied.
A group is short once a follower's link is down, or it has been silent for 1 s, or has lacked a commit for half of that. A replica that rejoins also waits until
neither peer awaits the directory, and elects no log below what they were told, since one may have had a landmark logged after it asked.

**Why the rest is left.** Take two histories. In one, a payment commits on seats a and b, all three die before it reaches c, and b
loses that last write. In the other, they die just before it reaches b. In both, a comes back empty. The three disks and the
directory are then the same, so any rule does the same in both, and the second must heal. The model shows it, in
`an_old_disk_beside_a_known_loss_costs_either_a_commit_or_a_promised_recovery`. So every answer would have to wait for a third disk, in a whole group too.

That was built, twice: each follower told the other what it had synced, and a commit was applied once all three had it, or the directory had its landmark. It closes
the gap, and adds a one-way delay to the vote and to the seal: 246 ms for a payment on links of 30 ms, against under 195. It is the fix that is left. It is not in because
it fails fault tests, whose limits are not to be changed:

| Test | What it allows | What the fix needs |
|---|---|---|
| `one_way::a_gateway_or_a_hop_goes_round…` | 150 ms for a vote and a seal, once the link has healed | 186 ms. The third disk gets an entry after 60 ms, and its word takes 30 more, so no rule that waits for it can meet this |
| `damage::a_replica_that_cannot_repair_what_it_needs…` | 800 ms for a payment beside a paused replica | 817 ms, with the round trip of the directory's log |
| `arrears::a_controller_goes_on_under_load_with_an_empty…` | No stall beside syncs of 300 ms | It stalls. That has not been looked into, nor has a reservation that is left in `lane::transactions_whose_clients_stop_waiting…` |

No rule helps if every disk that had a commit or its landmark forgets, and every node restarts:
the cluster is then, byte for byte, one that died a moment earlier.

**Test.** `sim/tests/sim/forgetting.rs`. In `consensus`: `landmarks_stop_no_group_that_has_lost_nothing` and
`a_landmark_that_comes_late_still_stops_a_group_that_went_on_without_it`. In the model, `ElectNothingBelowTheLandmark`.
For the last moment, `forgetting::a_group_that_is_short_of_a_replica_does_not_forget_even_its_last_moment`. What is left is
`nor_does_a_group_whose_third_replica_fails_in_that_very_moment`, which is expected to fail. So is
`the_directory_does_not_forget_a_command_of_its_last_moment`.

**Cost.** Availability: an old disk beside an empty or old one now stops its group even if the third has everything. Two restarted
replicas of a controller, or one with the override, do not rejoin while the directory has no majority, in which time it could not serve anyway. Polls and
bulletins grow by about 35 bytes, and the directory logs about four more entries a second. Its checkpoint's format changed.
While a group is short of a replica, each vote and each seal waits for the directory's log too: up to two round trips and two syncs, and for as long as the
directory cannot log. After 3 s of that its leader takes no more work. A whole group pays nothing. `PROTOCOL` 14: heartbeats grow by a few bytes, and there are three new messages.

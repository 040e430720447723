# An old disk beside an empty one lost commits in silence

**Status.** Partly fixed. What is left is a disk that has lost only what it wrote since the directory last heard from it: a quarter of a
second, or about half a second if the whole directory died too, and [up to two seconds' work](bug-work-ahead-of-the-directorys-log.md) if its log was stalled as well. Likewise if the directory's own disks forget while every other node restarts.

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

**Why the rest cannot be noticed.** Take two histories. In one, a payment commits on seats a and b, both die before their next poll, and b
loses that last write. In the other, both die just before the payment reaches b. In both, a comes back empty. The three disks and the
directory are then the same, so any rule does the same in both, and the second must heal. The model shows it, in
`an_old_disk_beside_a_known_loss_costs_either_a_commit_or_a_promised_recovery`. Only more evidence could help: holding every answer until a
majority of the directory has saved its position, which makes the directory a fourth replica of every group. That has not been built.

**Test.** `sim/tests/sim/forgetting.rs`. In `consensus`: `landmarks_stop_no_group_that_has_lost_nothing` and
`a_landmark_that_comes_late_still_stops_a_group_that_went_on_without_it`. In the model, `ElectNothingBelowTheLandmark`.
`cases/storage/disk_that_lost_its_last_moment_passes_for_current.py` shows what is left.

**Cost.** Availability: an old disk beside an empty or old one now stops its group even if the third has everything. Two restarted
replicas of a controller, or one with the override, do not rejoin while the directory has no majority, in which time it could not serve anyway. Polls and
bulletins grow by about 35 bytes, and the directory logs about four more entries a second. Its checkpoint's format changed.

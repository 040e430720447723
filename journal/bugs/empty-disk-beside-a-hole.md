# An emptied disk beside a damaged log stopped a group that had lost nothing

**Status.** Fixed for a short controller. For the rest, [the fix lost commits, and was undone](#what-is-left).

**Found by.** The work on [granted terms](../granted-terms.md), which left it open.

**How it showed.** A leader logged entries that reached nobody, and damage took one of them. All three replicas restarted, another of them on an empty disk. The group stopped for good, though it had every commit.

**Cause.** A replica with a hole does not vote until it has filled the hole or dropped what follows. It dropped that only if *every* peer was sure that it never had it, and an emptied disk cannot be sure.

**Fix.** Nothing commits beyond a short landmark. So there it is enough that no peer has anything to offer (`consensus/src/group/filling.rs`). That costs nothing.

**Test.** `a_short_controller_restarts_with_an_empty_disk_beside_a_hole_beyond_its_landmark`, which failed without the fix.

## What is left
A full controller commits beyond its landmark, and the directory has none. Two runs of a full controller:

1. A logs three entries that reach nobody. All stop. Damage takes the first of them, and B's disk is emptied.
2. The three entries reach B and C, and are acknowledged. All stop before the next landmark. The same two faults follow, and C's disk goes back to before those entries.

The disks and the directory's record are the same in both. The second must stop, so the first waits for B's real disk, or a restore.

`9d4b4f93` judged a hole as an election judges a log that is cut short: one intact member at the landmark was enough, or in the directory, that those with losses were no quorum. The reasoning was that run 2 is three disks
that forget their last moment, which can go unnoticed anyway. A tester played run 2 on processes. Three acknowledged payments vanished, two of them intact behind the hole, and the status was `ok`, where the group
had stopped before. That is worse than the stop, so it was undone. So was the directory's part, which rested on the same reasoning.

`a_controller_restarts_with_an_empty_disk_beside_a_hole_in_entries_that_never_committed` is run 1, and is expected to fail, as is the directory's test after it.
`a_hole_before_commits_is_kept_beside_an_empty_disk_and_an_old_one` is run 2.

# An emptied disk beside a damaged log stopped a group that had lost nothing

**Status.** Fixed.

**Found by.** The work on [granted terms](join-groups.md), which left it open.

**How it showed.** A leader logged entries that reached nobody, and damage took one of them. All three replicas restarted, another of them on an empty disk. The group stopped for good, though two disks had every commit.

**Cause.** A replica with a hole does not vote until it has filled the hole or dropped what follows. It dropped that only if *every* peer was sure that it never had it, and an emptied disk cannot be sure.
An election asks less. If the same damage had reached the end of that log, or the whole disk, the group would have gone on.

**Fix.** Holes are judged as elections are (`have_every_commit`, in `consensus/src/group/scheme.rs`). Every peer must still answer that it has nothing, and no known commit may reach beyond the hole. Then one of these is enough:

| Group | No commit follows the hole, if |
|---|---|
| A full controller | One member's log is intact, and reaches the landmark |
| A short controller | Always, since nothing commits beyond its landmark |
| The directory | The voters that know of a loss are no quorum |

The last two had the same stop. A directory of three still waits, and must: the two may have committed alone.

**Why it had been left.** [The third disk may be old](join-seeds.md#a-loss-that-was-none). That is noticed if it is from before the landmark. If it is later, then all three disks have lost an entry of their last moment, and
[the other nodes' word](bug-three-disks-forget-a-half.md) is what stops the group.

**Cost.** A hole no longer shows that loss by itself, and the entries after it are dropped. They could not be applied without a disk that has them too. A refusal to fill a hole has one more field.

**Test.** In `consensus/tests/group/damage.rs`: `a_controller_restarts_with_an_empty_disk_beside_a_hole_in_entries_that_never_committed`, which was expected to fail, and the two after it, which failed too.
`a_hole_before_commits_is_kept_beside_an_empty_disk_and_an_old_one` pins the limit.

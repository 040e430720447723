# The directory demoted a silent voter in favour of one that had just died

**Status.** Fixed.

**Found by.** Seed 25769803824 of `nor_is_anything_lost_if_silent_voters_are_demoted`. `17ed106a` had the storm's judge excuse it, and a second reader of that change saw that the stop was real.

**How it showed.** One voter of three had been silent for nearly 5 s when a second died. The first came back at once, but the directory stayed stopped until the dead one returned or was declared gone.

**Cause.** A leader began a demotion if it had heard the remaining voters within an election's timeout. The old voters then committed that change, and it cannot be undone without the dead one.

**Fix.** When a change to fewer voters falls due, the leader first logs an empty entry. It goes on only once a quorum of the remaining voters has synced that, and only if the change has been due throughout
(`consensus/src/group/quorum/changing.rs`). So a death from before the demotion fell due never causes a stop.

| Passed over | Because |
|---|---|
| A shorter timeout | It narrows the window, and a late message opens it again |
| A joint configuration that the old voters can undo | Its next entry has the same race, so it gains no more than the empty entry, and it changes the quorums |

**Test.** `nobody_is_demoted_in_favour_of_a_voter_that_has_just_died`, and that seed with `rest_without` as it was. Both failed without the fix.

**Cost.** One more entry and one more heartbeat for each demotion.

## What no rule can mend
Call the three replicas L, D and S. S has been demoted, so that L can restart without it. If D dies *after* that, L and S wait for D or for `--gone`. Suppose that they went on:

1. D is only cut off. S returns, and L and S commit. Then S is cut off, L restarts on its disk from before that commit, and D is back.
2. S stays dead, and D is cut off for as long. L restarts on its true disk, and D is back.

L and D have the same disks, memory and messages in both. The second must be served, since that is what a demotion is for. So the first would lose a commit to one forgetful disk.

Two tests in `demotion.rs` are expected to fail, each for a pair of the same kind. In both, S is dead and demoted at a moment T.

| Test | The run that must stop | Its twin |
|---|---|---|
| `the_two_that_remain_survive_a_power_cut_unaided` | After T the group grows onto three other nodes. L and D go back to T, and are cut off from those | L and D lose power at T. It is stopped too |
| `two_outgrown_disks_wait_even_beside_the_machine_that_was_dead_meanwhile` | The same, but S starts with them, and is cut off too | L and D lose power at T, and all three start. This must be served, so the first has two leaders |

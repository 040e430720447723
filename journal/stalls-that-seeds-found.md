# Stalls that seeds found

**Decision.** The stalls that the simulator found in the joined tree were mended in the product. No judge was changed, nor what the seeds draw.
A short group now hears of its landmark from the directory's replica in its own region.

## What the seeds found

About three seeds in 1,000 failed [the demand for progress](progress-during-a-fault.md), or the one for work on broken links. A seed's story changes with the code,
so each cause but the last has a scripted test, which failed before its fix. The first three rows were seen only with drawn timeouts.

| Cause | Seeds | Fix | Test |
|---|---|---|---|
| A link that had lost a message was no longer watched before its silence could count. So no detour was found, and no node suspected | 7300660, and two more. Four others looked the same | It is watched until it answers | `a_link_that_has_lost_a_program…` |
| A short group's votes took eight syncs on average, which was all that they were allowed. The average of syncs also followed the last one, which every replica reports | 7300019 | Twelve syncs, by an average that falls slowly | `no_vote_is_withdrawn_for_the_syncs…` |
| The lane's host had the directory decide a batch before a short group's seal was in. The lane took that group for silent, and returned all that waited for it | 556, with no storm | It gets the time of a short group's vote, and so does a participant's coordinator | `a_lane_does_not_take_a_short_group_for_silent` |
| Every hand-over went to a host of the lane that could not elect. The run outlasted the gateway's memory of that, or the deposed leader still named itself | 7300266, 884519020887 | It names nobody. No such host gets two tries in a row, and one without a majority comes last | `a_slow_program_gets_past_a_host…` |
| Only founders hosted lanes, and the only one was lost | 7300184 | Children host them next | `a_child_hosts_the_lane…` |
| A parent's grant came after the lane had heard of its split. The lane then asked the parent for that object for as long as it stayed hot | 650006403085 | Only the owner's grant counts | `a_parents_late_grant…` |
| A sleeping leader ignored an order for the same members, since it had heard nobody lately | 79, with wild clocks | An order keeps it awake | `a_controller_that_has_long_slept…` |
| Beside a witness with a slow clock, a gateway allowed a short group too little time for the links. That the clock was why is a guess | 646537332165 | It goes by its pings too | **None** |

[A seat that moved just after a loss](bugs/seat-moves-just-after-a-loss.md) has its own entry.

**A wrong guess.** Allowing sixteen syncs took the test's withdrawals from 120 to 3, and not to none. The last three were the average's doing.

## A short group's vote

A region's loss makes every group short. Such a vote crossed between regions up to seven times: to the leader, to its follower, to the directory's leader, to that one's followers,
back, to the members, and to the coordinator.

| Option | Crossings | |
|---|---|---|
| Only the replica that took a request answers it | Up to 7, and 6 while a region is lost | What the join had |
| Every replica of the directory tells the members in its own region | Up to 5 with a directory of three. With five it gains nothing by itself, since a follower hears of a commit from its leader | Built |
| The directory's voters also tell each other what they have synced | Up to 6, and 4 while a region is lost | Built |

Those are counted. Measured in the simulator, with both, on links of 30 ms and with a directory of five: a payment on three controllers takes 318 to 327 ms from any gateway while any region is lost.
That is a date and eight crossings. The two were not measured apart. Each entry of a directory of five costs twelve more small messages.

**What went wrong.** At first a replica looked up its own region in the map of the entry that it was applying. A machine that has just joined is not on the older maps, so it aborted.

A voter counts another's word as a leader would: only in the entry's own term, from the admitted incarnation, not from a gone machine, and with no change pending.
A learner counts none, since a replica that starts does not ask it. The `quorum` model has this.

## The limits that had been raised

| Test | Now |
|---|---|
| `a_replica_with_no_way_to_its_peers…` | 500 ms again |
| `nor_does_one_in_the_lanes_region` | It passes. The quicker vote took its failures from 30 to 1. That one was a run at a cut which gave up after a second, though its gateway would have waited longer. It now waits as long as it can |
| `two_that_each_need…` | 520 ms again, in every case. Its one seed now meets that, but others have not |

The last has no short group. Which of the two votes first at one controller is a matter of microseconds. If one wins, both settle in 493 ms. If both lose, each takes a batch, which comes to 584 ms:
three of eight seeds failed at 520. The released tree [measured 494](tests-changed-with-the-fixes.md), so its one seed was of the first kind. An idle lane could wait for a grant that is on its way, and
put both in one batch. That would delay the first, and was not tried. The second batch [now follows the first](batches-in-flight.md) into the vote, and all 58 seeds are in time.

## `overloaded` for `unreachable`

Any of a controller's nodes that said it lagged made the controller `overloaded`, even with its leader dead. But a node lags for all that it hosts. Now, once a replica is suspect, only a live leader's lag counts.
And a send that met a split or a queue, at a controller which has been lost since, is told `unreachable`. The first has a test, and the second has none.

## Forgetting without the directory

A node says in its pings that it cannot tell the time. Those that share a group with it then send it their settled marks, as they do to one that they cannot hear.

## What is left
- The three sends that [broke F6b](checked-from-outside.md) were never traced, so the cause above is only the likely one.
- A node judges its peers' syncs by its own.
- Thousands of seeds missed that wrong look-up of a region. Only tests on real processes guard it.

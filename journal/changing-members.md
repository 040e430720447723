# Changing a group's members

**Decision.** A change of voters takes three entries in the group's own log. A replica that starts asks whichever voters
the answers name. A voter that has been silent for 5 s is demoted, so that another can restart without it.

This now holds for the directory alone, which demotes down to three voters. A controller's members are [logged by the directory](granted-terms.md).

| Option | Against | |
|---|---|---|
| Raft's changes as the library has them | Beside [disks that lie](disks-that-lie.md), a forgotten vote goes to a voter that nobody asks, and a term has two leaders | Fails in the model |
| Add or remove one voter at a time, with no joint step | Four become five, and a forgotten acknowledgement completes a quorum | Fails in the model |
| Let the placement map say whom to ask | It comes with no term or position, so answers from before an election excuse the voter that won it | Fails in a scenario |
| Record in the directory that a replica is out | Safe only with six more rules, and cannot serve the directory itself. Its one gain: the one that was out can stand in if a second dies | Modelled, not built |
| Never demote | With one replica dead, a mere restart of another stops the group until an operator acts | What we had |
| **Three entries, asking by the answers, and demotion** | Two voters need each other until the third is promoted | Chosen |

The model is an exhaustive search of a few replicas, written before the code and not kept in this repository.

## The problem
Replicas could not move, so a cluster could neither grow nor replace a dead machine. And every start is suspect until
*all* the voters have said how far they are. That is simple while the voters are fixed. Once they change, an old disk does
not even know whom to ask.

## How it works
The directory orders a set of replicas. The leader feeds the newcomers as learners, which are not logged, until they have
caught up. Then one entry enters a joint configuration, one leaves it, and a third changes no voter. Until that third has
committed, a start also asks the outgoing voters. Once a quorum has *saved* that it has, the leader tells the directory,
and only then is the old replica deleted.

A demotion is the same change, from three voters to two or from five to four. A commit then needs as many disks as before.

## Does each rule earn its place?
Each was taken out of the real code in turn, and `cargo test -p hopwire-consensus -- changes:: demotion::` was run.

| Taken out | A scenario that fails |
|---|---|
| A follower commits early only if it and the leader are a quorum | `a_learner_does_not_take_itself_and_the_leader_for_a_quorum` |
| Nor while its log has a pending change | **None** (see below) |
| A restart finds the configuration that was in force ¹ | `a_restart_does_not_put_a_replica_back_in_its_checkpoints_configuration` |
| A quorum saves the third entry's commit before anything is deleted | `a_power_cut_just_after_a_move_leaves_nobody_waiting_for_the_replica_that_was_deleted` |
| A leader hands over before its removal | `a_leader_hands_over_before_its_own_removal` |
| It stops at that removal's commit | `a_leader_stops_at_the_commit_of_its_own_removal` |
| Every change is joint | `the_new_voters_commit_nothing_alone_while_the_old_may_not_know_of_them` |
| Ask the voters that the answers name | `an_old_disk_asks_the_voters_that_the_answers_name` |
| And those that are pending | `an_old_disk_asks_the_voters_of_a_change_that_is_only_pending` |
| And those from before | `a_start_asks_the_outgoing_voter_until_the_third_entry_has_committed` |
| The map excuses nobody | `answers_from_before_an_election_do_not_count_because_the_map_has_moved_on` |
| Hear all of three | `one_peers_answer_is_not_enough_to_rejoin`, in `disks::` |
| Hear all of five | `a_start_hears_all_of_five` |
| Hear three of four | `a_start_hears_three_of_four` |
| Then be ready only after a new entry | `with_one_of_four_silent_a_replica_is_ready_only_after_a_new_entry` |
| A replica with no state asks too | `a_replica_with_no_state_asks_too` |
| A deleted replica does not answer | `a_later_replica_on_the_same_node_does_not_answer_for_one_that_was_deleted` |
| A split's child asks, unless the split names this incarnation | `a_splits_child_asks_unless_the_split_names_this_incarnation` |
| An old order is ignored ² | `a_leader_with_an_old_map_does_not_go_back` |
| Only a learner that is ready is promoted | `a_replica_is_not_promoted_while_its_owner_objects` |
| Demotion | `ten_seconds_after_one_replica_died_another_restarts_unaided_even_on_an_empty_disk` |
| A demoted replica is not ready until it counts | `a_replica_that_returns_awaits_its_promotion_for_as_long_as_another_cannot_be_spared` |

¹ The log, the saved state and any peer's message each tell it. The scenario failed only with all three gone.
² It failed only once the leader also fed the newcomers of an old map.

The rule on pending changes is needed in the model, where a follower's configuration may be several changes behind its
log. Here a change in the log proves that the one before has committed, and an append brings the commit index with it. We found
no schedule that needs the rule, and keep it because it costs half a round trip during a change and nothing otherwise.

## Under faults
| Run | Changes | Failed |
|---|---|---|
| `hopwire-sim --seeds 0..4000`, before the balancer acted | 4,499 moves, 9,241 demotions and 8,922 promotions begun | 0 |
| `--seeds 4000..6000`, a third with an eager balancer | 4,999 moves, 4,392 demotions and 3,982 promotions begun | 1, seed 5652 |
| `hopwire chaos --seconds 60 --rate 500` with `move` and `absence` among the faults, eight seeds, on a busy machine | 197 orders, 205 replicas deleted | 0 |

## What failed
- **`/readyz` was true too early, twice.** A demoted replica that had caught up counted as ready before it had its vote back.
  And a node that restarted did not wait for a replica that was still arriving, although that may be a voter already. Whoever
  restarts nodes in turn would have gone on to the next.
- **The advice in `hopwire status` was wrong.** It recommended `hopwire replace`, which needs the directory, also when the directory
  was what had stopped. Demotion made that worse: with two voters, trusting a disk is no way out. Now the new machine runs first, with
  the node's old key, and tells the directory once it is back. Status offers the flag only where it would help.
- **Seed 5652 never healed,** though no member had changed. The leader's copy of a segment had rotted, and one follower had
  lost its own. The other could have made it again from its log, but needed a snapshot, which needed the segment, and did not know
  that its log was committed. A follower now takes a later commit in the same term as proof. That was not enough: see below.
- **A test of admission had passed by luck.** Slow commits were measured by the age of the oldest uncommitted entry, which falls
  at every commit. With other random numbers, commits of about 360 ms held nobody back. The last commit's duration now counts too.

## What a review found
A reviewer who had written none of it found no lost commit and no second leader, but three ways for a group to stay stopped.
Two came from one new test. The storm had only demanded that a group heals once *every* replica is back. `outliving::` kills a
minority in its midst, and demands what is promised: the rest serve, and then any of them restarts unaided, even on an empty disk.

| Found | Cause | Mended by |
|---|---|---|
| A dead voter was never demoted, so the next restart waited for it | The leader preferred the step that the order asked for, and then did not propose it, because it had no living quorum | Such an order gives way to a demotion |
| No leader for 13 s in a joint configuration, through 21 terms | It needed nearly every vote, over links longer than the stagger allows for. Only candidates waited at random, so those that had merely voted split the next vote | Everyone's wait is random after a failed term, over a range that grows. The worst of 30 such elections fell from 10.4 s to 3.5 s |
| A laggard never applied its log once its term had been trimmed everywhere, as after seed 5652 | Nothing recorded where that term had ended | A checkpoint keeps the last entry of each of 64 terms, and a leader sends those to whoever needs a snapshot |

The old storm had been kept as it was by switching demotion off. Each of its seeds now runs both ways. That showed an older
fault: a late heartbeat from a dead leader put its followers back to sleep, for up to a second. None now sleeps under a leader that is in doubt.

## What no rule mends
A restart within 5 s of another replica's death, or a replica that stays dead after a power cut of all. The survivors cannot tell
that from an old disk. [The operator](../docs/faults.md#when-a-group-is-stopped) must act.

# The wait

**Problem.** On `383fbcbf` a member's trade waits 375 ms over links of 30 ms, and a GET two and a half round trips. The aims are 200 ms, and one and a half.

**Decision.** A read asks for its closed timestamp at arrival. A send asks for its date while it is voted on. Both meet their aims.
Unless they say otherwise, figures are in simulated time, with 30 ms links and spread placement.

## Where a trade's time goes

This is from before the late date. In `lab/sim/tests/sim/round_trips.rs` a member buys a second firm's order, which a third firm's escrow guarantees. Nothing else runs.

| Step | Ends at, ms | Round trips | Why it is there |
|---|---|---|---|
| The date | 60 | 1 | A [paused clock](bugs/stale-reads-by-clocks.md) cannot tell. But only the seal needs the date, and not the vote |
| The run, with its hops | 61 | 0 | It stays in the region |
| The votes: to the leader, to its followers, and from the far one to the near | 154 | 1.5 | The last crossing shows that no two disks can forget the vote |
| The seals, the same way | 247 | 1.5 | A participant must be able to [finish with the directory alone](votes-and-seals.md) |
| The wait for the identifier's time | 247 | 0 | It overlaps the rest |

That is four, where `383fbcbf` takes six. It asked [the escrow's controller last](bugs/escrow-room.md), which by reading is one more vote of 1.5, and
[private tallies](fair-shares.md#private-tallies) ended that. Its other half was not traced. No round trip is left that can simply be dropped, and only the date can be overlapped.

## Two disks are not enough for a vote

Reporting a vote from two disks would save a crossing. `two_disks_forget_a_vote_that_a_seal_rests_on` has both forget, at 19 moments. The controller must
stop and say so, or agree with the other participant. With a follower made to report a Yes as it writes it, the test finds half a transaction.

## A read's closed timestamp

The gateway asks the owner's leader to close the time that the date will probably be, plus a tenth of a crossing and 2 ms. Reads within those 2 ms share the request.
If it falls short, the replica asks for more, as before. So nothing rests on it.

| Of 36 GETs, from every node, ms | Least | Median | Most |
|---|---|---|---|
| The leader closes a crossing beyond what is known to have passed, alone | 122 | 153 | 154 |
| Asking at arrival, alone | 122 | 128 | 129 |
| **Both** | 97 | 98 | 99 |

A crossing beyond is about the true time, which a far writer's attempt bears anyway when it arrives. Closing up to the leader's fresh time would save a reader
beside it another 30 ms, but push those writers. That was not tried. Nothing is asked early on links under 4 ms, on a detour, or while the witnesses are silent.

**Cost.** Beside readers, a program that calls `now()` takes 1.002 attempts, where it took 1.000.

## The late date

On `late-date` a first try is launched at once, with a guess of its date, and is sealed only with the date in hand. **The trade takes 187 ms, not 247.**
A sole participant gains nothing, and contended programs little: the medians of the generated programs of seed 17, at 300 a second, went from 341–430 ms to 339–430.
A `now()` beside readers takes 1.015 attempts.

The guess is the fresh time plus half a crossing. It is then seldom low, and the lead has passed long before the seals are in.
On a busy node questions wait, and a low guess whose run is not yet at the vote costs a second run. So a gateway learns how late its dates come, and leads by up to 60 ms.

**On real processes** the median was 221 ms at 34,000 a second, in two runs of three (`--scale 0.05`, 32 cores, under a profiler). The third, whose host withheld CPU, had 336.
Before, one run at that rate on another such machine, at `--scale 0.2`, had 326.

The model in `lab/spec/src/commit` has four of the rules below. Each was also taken out of the code in turn, against `late_dates`.

| Without | This failed |
|---|---|
| No seal without the date | `nothing_is_sealed_without_a_date`, and five more |
| An identifier above the date, or raising in place of aborting | `a_low_guess_is_raised_above_its_date_and_not_run_again` |
| Recovery by the seal's time | `recovery_commits_at_the_raised_identifier` |
| Withdrawing for a deployment, or for a revocation | `a_run_of_a_version_that_its_date_shows_replaced…`, `a_token_that_its_date_shows_revoked…` |
| Keeping to `now()`'s millisecond, or its lead | `now_covers_a_date_that_is_a_little_late…` |
| Keeping to a lease's end | `no_identifier_is_raised_past_the_end_of_a_lease` |
| Running a refusal again | `a_refusal_that_is_owed_to_a_low_guess_is_run_again` |
| Raising by a second at most | `a_guess_that_is_seconds_too_low_is_not_raised` |
| Holding back a sole participant, a lost vote, a hot object, a recall or a receipt | One of the five `nor_…` each |
| Running a raised loser again | `a_raised_run_that_loses_its_vote_is_not_handed_over` |
| Guessing only while the witnesses answer | `nothing_is_guessed_once_the_witnesses_are_silent` |

Five of the simulator's tests failed with it. One was mended by guessing nothing on a detour. The read's earlier timestamp was blamed for that one at first, wrongly.
One showed [a stall that was there before](#a-stall-that-it-uncovered). Three had missed their scene, since they took a launched run for a dated one.

## Tests that were staged anew

Those three, and seven like them, now let the date come first. `run_until_dated_hop` asserts that it has. No assertion changed, and two other models read the change.
Each was then seen to fail without the rule that it is for. So were two unchanged tests in which some guess is dropped.

| Without | These failed |
|---|---|
| A No to a part from an earlier deployment | The three of `deployments` on a rejected resend, `it_does_not_follow_the_new_one…`, `nor_on_one_that_it_read_from…` |
| A part on every source | `nor_on_one_that_it_read_from…` |
| No read at a cut for a replaced version | `nor_does_it_read_under_a_bookmark…` |
| Superseded votes hold their objects alone | `an_add_of_the_new_version…` |
| A send's age at its vote | `a_send_that_is_held_between_its_run_and_its_vote…`, `a_resend_that_is_held_up_for_longer…` |
| A new date for a second launch | `a_request_that_is_tried_again_after_the_deployment…` |
| A misfit's age; a lane's refusal is excused once | The unchanged `a_held_resend_that_no_longer_fits…`; `…overtakes_in_a_lane_is_run_again_too` |

A seal's report now bears the identifier's time, and no proposal. So the simulator reads proposals from the logs too, and holds every seal and identifier against them.

## A stall that it uncovered

In `restarts::restarting_each_node_as_soon_as_the_last_is_ready…`, with seed 4, a send took 1.55 s. We first thought that the restarted node took the directory's lead
before it was ready. That was wrong: it was ready, and had no urgent request to answer.

The node was handed the lead of a controller and of the directory within 34 ms. Its replica of the directory passed the controller's claim, among its eight entries in flight, to the old leader,
which dropped them. Those counted as in flight for a second, in which the claim's repeats only queued, and the controller had no leader. Now they stop counting
once an entry of a later term is applied (`directory/src/groups/intake.rs`). The test is as it was.

## What is left

- A sole participant could be sealed like any other, and take two round trips, not two and a half.
- Reads were not timed on real processes, or under load. The margin of a read's timestamp may be too small there.
- Votes from two disks, and copied seals, would each save a crossing. Neither is built.

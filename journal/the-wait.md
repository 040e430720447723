# The wait

**Problem.** On `383fbcbf` a member's trade waits 375 ms over links of 30 ms, and a GET two and a half round trips. The aims are 200 ms, and one and a half.

**Decision.** A read asks for its closed timestamp at arrival. A send that asks for its date while it is voted on meets the aim, but
[is not whole](#what-is-left), and waits on the branch `late-date`. All figures are in simulated time, with 30 ms links and spread placement.

## Where a trade's time goes

In `lab/sim/tests/sim/round_trips.rs` a member buys a second firm's order, which a third firm's escrow guarantees. Nothing else runs.

| Step | Ends at, ms | Round trips | Why it is there |
|---|---|---|---|
| The date | 60 | 1 | A [paused clock](bug-stale-reads-by-clocks.md) cannot tell. But only the seal needs the date, and not the vote |
| The run, with its hops | 61 | 0 | It stays in the region |
| The votes: to the leader, to its followers, and from the far one to the near | 154 | 1.5 | The last crossing shows that no two disks can forget the vote |
| The seals, the same way | 247 | 1.5 | A participant must be able to [finish with the directory alone](join-commit.md) |
| The wait for the identifier's time | 247 | 0 | It overlaps the rest |

That is four, where `383fbcbf` takes six. It asked [the escrow's controller last](bug-escrow-room.md), which by reading is one more vote of 1.5, and
[private tallies](join-shares.md#private-tallies) ended that. Its other half was not traced. No round trip is left that can simply be dropped, and only the date can be overlapped.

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

The guess is the fresh time plus half a crossing. It is then seldom low, and the lead has passed long before the seals are in. Each rule was taken out in turn, against `late_dates`.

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

Of the simulator's tests, 27 slow ones were not run to their end on it, and five failed. One is mended, by guessing nothing on a detour. The read's earlier
timestamp was blamed for that one at first, wrongly. Three had missed their scene, since they took a launched run for a dated one. They and seven like them,
in `deployments`, `retention`, `late_sends` and `replaced_versions`, now let the date come first. No assertion changed, and two other models read the change.

## What is left

Before this branch is merged:

1. **`restarts::restarting_each_node_as_soon_as_the_last_is_ready…` fails.** With its seed 4 a send takes 1.55 s. No guess is dropped in that run. At 6.32 s the
   directory's lead passes to the restarted node, which is not yet ready, and whose first reply to a group leaves at 6.97 s. Votes are withdrawn meanwhile. Why it waits was not traced.
2. The simulator learns proposals from reports, and a seal's no longer bears one. Take them from the logged votes, so that a participant that is heard only as sealed is still checked.
3. See the ten restaged tests fail without their fixes. Two still drop a guess: `nor_on_one_that_it_read_from…` and `nor_does_it_read_under_a_bookmark…`.
   So do `late_sends::a_held_resend_that_no_longer_fits…` and `replaced_versions::a_request_that_a_deployment_overtakes_in_a_lane…`. They pass, but may miss their scenes.
4. Rename `highest_proposal` in `recovery.rs`, which now holds the seals' time.
5. Run the slow tests, those on real processes, the check from outside, and more than the 30 seeds that passed, with wild clocks too.

Then:

- A sole participant could be sealed like any other, and take two round trips, not two and a half.
- Nothing here was timed on real processes, or under the benchmark's load. The margin of a read's timestamp may be too small there.
- Votes from two disks, and copied seals, would each save a crossing. Neither is built.

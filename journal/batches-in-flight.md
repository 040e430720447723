# A lane's batches follow each other, and nobody waits for a date

**Decision.** A lane puts a batch to the vote a tenth of a vote's time after the last, and seals it without waiting for those ahead to commit. Every participant commits a follower only after
the batch ahead, and aborts it with that batch. A transaction is handed over on a guessed date, and the lane's node gets the true date while the batch is voted on.

| Option | A far client's wait over 30 ms links, in ms, reasoned | |
|---|---|---|
| As it was: the date, the grants, half of the batch ahead, its own vote and seal, the reply | 60 + 60 + 95 + 187 + 30 = 432 | Measured 434 for `zipf` |
| Reserve on a guess, but hand over with the date | 402 | Not built. It needs no change of protocol, but gains half as much as the next |
| **Hand over on a guess, which the lane dates** | 372 | Built |
| The same, but the gateway sends the date after it | 372 | Not built. One slow gateway would hold up every batch, and each transaction would cost the lane another message |
| Also send a prepare with the last batch's seal, and seal it when that one has committed | 324 | Not built. The seals are still in series, so half of 93 ms remains |
| **Also seal it at once, on condition** | 287 | Built |
| Also run before the grants have come | 257 | Not built. One stale copy would fell a whole chain |

[A steadier lane](a-steadier-lane.md) has what each change gains by itself, and the rates.

## The rules

The models `chains`, `batches` and `hand_over` check these, and each breaks without its rule.

1. A follower's prepare names the last undecided batch in which that participant takes part. The participant votes Yes only if that batch has its Yes, and has not fallen.
2. The follower is validated on what those ahead leave. Their holds are not in its way, and everybody else's are. It holds each object in its own mode.
3. It is sealed at a time above the batch ahead, and only when each of its participants takes part in every batch ahead that has yet to commit.
4. A participant logs a follower's commit after that of the batch ahead, whether the lane, the arbiter or unanimous seals decided it. It logs a follower's abort before that batch's.
5. The lane tells of commits in order. A restore decides batches in order too, and leaves a follower in doubt if the batch ahead is.

Rule 3 keeps the promise that a participant can finish with the directory alone: it learns by its own recovery how those ahead have ended. So that the rule seldom delays a seal,
a follower enlists every controller that the lane has used in the last second. To a follower, a split or a deployment is a No like any other. Seals carry the same log positions as before, so nothing changes for forgetful disks.

A guess is judged as a gateway judges its own: by the token, the version, and a closed cluster. A guess that is refused for a future cut is returned, to run again with its date.
We first thought it enough that such a batch is dated below the cut, but a second reader saw that this holds only to the millisecond. A test of the lane alone shows that it is returned.

## What it costs

- A busy lane has each enlisted controller log about 160 rulings a second, where it logged 16. Messages for each transaction of `zipf` at 500 a second rose from 44 to 52.
- A controller that the lane used within the last second can stall it, even if no waiting transaction needs that controller.
- A read at a fresh cut of an object that the lane keeps changing waits for a whole vote, where on average it waited for half, since some batch has always just left. That is reasoned.
  On 100 ms links with a short group, one such run in 2,200 then ran out of time twice (`nor_does_one_in_the_lanes_region`). On long links a run at a cut now gets two short votes' time.
- On 100 ms links with nodes paused again and again, one run had a p90 of 5.3 s and 165 undecided sends, where the earlier code had 3.6 s and 29. Its median was 1.55 s, for 2.09. That was not traced.
- A revoked token, or a deployment, can fell the batches that were behind its guess. A token that expires within a second is not guessed on.
- The lane still goes one batch at a time while programs read the recent past, since no voter can vouch for that beside a pending write.

## Wrong guesses

- **A sealed follower was at first referred to the arbiter only once the batch ahead had committed.** That is safe, but each referral takes about 190 ms. With a controller lost,
  `whichever_controller_is_lost…` saw a wait of 1,511 ms, where 1,500 are allowed. The rule was needless: the arbiter's word may be as conditional as a seal is. A whole chain is now referred at once.
- **A No to a follower was at first heeded only when it reached the front.** Beside a firm without room for letters, an append took 700 ms, where 620 are allowed. A follower now falls at once,
  and its retry follows those that still stand.
- **A follower's No without a reason was blamed on nobody,** since its voter may only have missed the batch ahead. A controller that said No to everything then felled three chains in a row.
  It is now excused only if it owes a vote on a batch ahead.
- **A program that waited for an object's writer was never woken,** since a chain always has a write pending. It now goes on once the object is marked as hot.
- **A guess whose batch needed only the lane's own controller borrowed a second voter,** so as to have a seal. That voter could be a lost controller.
  With objects named by the time, 10 of 200 bystanders failed. We first only made the case rarer, and seed 4025502707132 then stalled a lane for good, on the one controller that was left.
  Such a transaction now waits for its date, and a lane returns a guess that turns out to be one.
- We first meant a follower to hold exclusively whatever it shared with a writer ahead. One write to a rulebook would then have kept it exclusive for as long as the chain went on.
  A replica's note that a write is pending had the same flaw, and is now a count.

## Rules taken out of the code

| Without | These failed |
|---|---|
| Committing a follower only after the batch ahead | `batches_that_all_have_sealed_fall_with_the_one_ahead` |
| Counting pending writes | `a_cell_that_a_chain_has_rewritten_is_shared_again…` |
| Holding the seal for the date | `a_lane_seals_no_guess_without_a_date_of_its_own`, `nor_in_the_lane_of_a_hot_object` |
| Judging the guess | `a_lane_commits_no_guess_of_a_version…`, `nor_in_the_lane_of_a_hot_object` |
| Aborting a follower with the batch ahead | **None of `chains`,** since a living lane aborts its followers itself. Only the model shows it. A scene that also kills the lane is still to be written |

No test restores real disks on which a chain is pending. That rule has the model and a unit test.

## Tests that changed

| Test | Change |
|---|---|
| `transactions_that_a_cut_held_back_for_seconds…` | The cut begins with the requests, and not 30 ms later, by when their hand-overs have now left. Its limit is the same |
| `a_lane_has_answered_all_within_half_a_second…`, `so_they_do_on_any_seed` | They were expected to fail, and now must pass |
| The simulator's check that no two attempts share an id | The batch ahead differs between participants, so it is held against each share, with that share's claims |

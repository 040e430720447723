# A hostile review

Someone who had written none of it read `controller`, `consensus` and the order of syncs in `store`,
looking for what the simulator and the model do not cover. It was one pass of reading, not a proof.

## Found
Both are about size, which the simulator's small transactions never test. Neither gave a wrong answer.

| What | How it was seen | Fix |
|---|---|---|
| All of a turn's rulings became one log entry. Above the 64 MB frame limit no follower could get it, and the leader would lead on with nothing committed. One ruling can be 4 MB | 100 requests of 60 KB made one message of 6,022,667 bytes. The stall itself is reasoned: simulated links have no limit | A batch above 1 MB is halved until it fits (`owner/entries.rs`) |
| A page of history was read whole and then cut to 4 MB: up to 256 MB on the replica's thread, for one GET | 1,000 entries fetched for a page of 16 | Fetched 64 at a time (`owner/pin.rs`) |

## Suspected, and sound on reading
- **A follower's report, then its leader on an old disk.** The follower fences the old life before it
  reports its log, and that report covers unsynced entries. So an entry is either under the bar or refused.
- **Adds near the limits of `i64`.** Every add narrows its range so as not to overflow, and the vote
  checks that range in 128 bits for every order. That covers the order of arrival, which a backlog uses.
- **A retry after `Forgotten`** meets the receipt at the vote, and can end only as settled or `unknown`.
  A receipt outlives the longest timeout: the least retention allowed is 60 s.
- **A checkpoint** skips only the fields that are rebuilt from the pending votes, or hold no state.
- **`launches` and `attempts`** cannot reach 65,535: retries end after 1.5 s, but for `Forgotten`,
  which needs an attempt 5 s old.

## Left as it is
- Waiting programs and stranded prepares are bounded by count (16,384) and by time, not by bytes.

## Left at first, and fixed later
- A log entry or checkpoint that did not decode counted as damage, so a release that changed `Ruling`
  or `Ledger` without raising `FORMAT` would have had every replica set its data aside at once. With a
  good checksum it now stops the node and changes nothing. `owner/encodings.rs` pins both encodings.

## Planted bugs, and the tests that fail every time
Each was planted alone. A star marks a test written for this review.

| Planted | Fails |
|---|---|
| No fence on earlier lives | `an_append_from_an_earlier_life_is_not_taken`, and two more |
| Recovery counts an unsealed Yes | \*`a_yes_that_was_withdrawn_does_not_count_when_it_reaches_a_participant_in_doubt` |
| A second run exceeds its holds | \*`a_second_run_that_would_change_what_was_only_read_starts_over` |
| A decider ignores the others' proposals | \*`a_decider_commits_above_every_other_proposal` |
| Recovery drops a dead decider's amendment | \*`an_amendment_outlives_its_decider_and_its_gateway` |
| An add may endanger a pending one | \*`an_unbounded_debit_waits_for_a_payment_that_it_could_make_untrue` |
| A pending credit can be spent | `a_claim_is_accepted_exactly_when_every_order_is_safe` |
| Adds are numbered as they arrive | \*`an_add_that_commits_late_takes_the_place_that_its_identifier_gives_it` |
| A vote from an old disk | \*`what_only_a_follower_knew_to_be_committed_outlives_its_leaders_disk`, and four more |
| A leader replicates before it syncs | `a_leader_syncs_before_it_replicates`, and two more |
| A follower commits an entry of an earlier term | `nothing_applied_is_lost_or_changed_and_the_group_heals`, on its fixed seeds |
| A continuation's footprint is not checked | \*`a_continuation_that_has_read_one_object_twice_is_not_resumed`, and one more |

## A second pass
By another reader, of the same code, the VM's letters, and the changes that followed: bookmarks,
prepares sent ahead, barriers, loans, scans in the background, and the heads kept in their table.
It found nothing that loses data or
gives a wrong answer.

| What | How it was seen | Fix |
|---|---|---|
| A second attempt was referred to the owner of the tally that the first had lost on, even if it had gone another way and never met that owner. Its gateway panicked | `a_second_attempt_is_not_referred_to_an_owner_that_it_no_longer_visits`. No seed in 1,500 reached it: the probe's steps hardly branch | It must still claim that object (`gateway/tactic.rs`) |
| The room for letters counted only those that had committed | 260,000 got into 250,000 places | [A share for each firm](letters.md#a-share-for-each-firm) |
| A program whose way home was cut was launched down the same way for ever | `one_way.rs` | [Grey failures](grey-failures.md) |

## Changes to fault tests
Every change to an existing line of the simulator, the checker, `chaos`, the process tests and the
probe was read, up to 6578f21. None needed restoring.

| Commit | Change | As strict? |
|---|---|---|
| 3c93375 | The probe spells its lists by hand | Yes. The guest's library was wrong, and the checker's model is unchanged |
| 9dd4640 | A scenario's limit went from 2 s to 5 s | **No**, but 30b0be8 fixed the system and put the lines back exactly |
| a08f491 | The audit makes 8 calls a client at once, not 256 | Yes. That is 256 by default, with the same patience and the same checks |
| e657189 | `Shed` need not be reached | Yes: the counter was new. But no seed tries shedding together with faults |
| b7bd754, 45515bb | More faults, more sorts of straggler, smaller chunks | Stricter. They changed what each seed does, and each old failure has a script |
| d897541 | Reads take their client's timeout, not 5 s | Yes. Healing still allows 5 s |
| e7601f9, 41eedd3 | Letters join the workload | Yes. A third of the seeds run without them |
| 3625fd9 | Revocation is tested on another route | Yes. It demands the same statuses in the same time |

### Three later changes
Read by someone who wrote none of them.

| Commit | Change | As strict? |
|---|---|---|
| ac30e96 | `outside/` accepts a 404 for a delivered letter | **Not quite.** The old rule was wrong to forbid it, but the new one allowed it from the moment the letter was posted, so while it still waited. Now the delivery must also precede every request that was first sent after the read. `a_waiting_letter_is_not_found` escapes without that, and is caught with it |
| ac30e96 | It accepts a refusal of a letter that had ended | **Not quite.** It checked that the letter had ended and nothing was appended, but took any message and any code. Now only `deliver` and `not_found`. The one run since had no such refusal |
| 5e33a6f | A replaced machine must be turned away, where it was heard before | Yes. The last assertion is unchanged, and the new one fails if the machine is admitted |
| e7601f9, 41eedd3 | The checker's rules for letters | Yes. No rule was relaxed: deliveries go through the same model, and a receipt now counts for the audit only if read after the cut. One gap, not a loosening: the letters named in a result are paired with the request's steps, and their numbers are not compared |

That tightening (292f60e) was in turn read by someone else. It only adds conditions to the two checks.

## A third pass
By a reader who had written none of f401b67..1930288, once its seven strands were merged. The merge
failed `.ci/run` at one lint, and passed all the rest. It found nothing that loses data or gives a
wrong answer.

| What | How it was seen | Fix |
|---|---|---|
| Two nodes that dial at once settle on one connection. What was half written to the other stayed there, with no error and the link up | `a_message_that_was_begun_on_the_other_connection_is_finished_there` waited 60 s in vain | Every connection finishes what it has begun (`peer/link.rs`) |

Sound on reading:

- **`LOAN_SPAN` needs no clock**, so pauses and drift cannot touch it. It is held against the times that
  attempts bear. Two attempts that write under one loan held the object together, or the later would
  have been stale, so the lender has compared their times. A decider forgets a loan only when every
  time within that span is closed. A new leader's floor is at or above every attempt decided before,
  and it says No to all within the span of it. But all nodes must have the same value.
- **A loan carries no tally.** A second run that looks at one narrows a range that nobody vouched for.
- **Prepares sent ahead** cannot commit without the gateway's own, even if the program is duplicated.
- **Rulings that wait for a beat** are told to nobody, and go with the desk if the lead is lost.

Left as it is:

- If only the link *to* an aide fails, a busy replica loses what comes that way for up to 0.8 s, goes
  directly for a second, and may pick the same aide again. Such a link is now [gone round](bugs/broken-link.md), as is
  the way home: `broken_links::a_link_that_is_broken_within_a_region_costs_time_only_once`.
- For 15 s after one leader has resigned over its disk, the next cannot resign over a slow one, since
  its follower still reports slow times. It still does if its disk stalls. [Since fixed](bugs/second-slow-leader.md).
- A room full of letters whose deliveries each send *more* letters would never empty by itself.

### The changes to fault tests

| Change | As strict? |
|---|---|
| `Fault::SlowDisk`, and torn tails | Stricter. A crash can still lose all that was unsynced |
| 100 more consensus seeds | Stricter. The old ones draw the same faults as before |
| A probation of 2 s in both storms | It keeps the limits on healing as they were, but **the product's 15 s met no storm**, and nothing showed that it ends. Now 50 more consensus seeds have it, and a test waits for the lead to return |
| `LettersTurnedAway` out of the seeds' reach | Nothing was lost, but it met no fault. Now 40 more storms have room for four letters. Only these may answer 429 once healed |
| The trickle test's proxy | Yes: without the reset it fails. It could have passed with nothing clogged, and now asserts that too |
| A hiccup of 700 ms, not 1,200 | The test makes *two* long syncs in a row, and two of 1,200 ms are a stall by the old rule. **One of 1,200 ms was left untested**. It now has a test, and the system passed it |
| A tenth of seeds tangled, a fifth shedding | More paths, but **three in ten ordinary seeds fewer**. The test runs 430 to 715 in place of 300 to 500 |
| A tiny `Thrift` in two seeds of three | **No.** A report in a parcel escaped the demand for a majority, and no fault was aimed at one. Both now look inside. 18 of the first 200 seeds have such a report |
| The test of exact reads amid adds | Fewer attempts allowed, but **a third shorter, and its one-cell reader gone**. Both are back |
| The gate's tests of a burst and of a pause | Replaced with the design, by the door's `a_bar_that_soon_lifts_costs_time_and_no_refusals` |
| Healing demands that no bar is left; `Shed` must be reached | Stricter |
| The benchmark's check in bulk | Stricter on the record, since it sees objects that nobody named. **Weaker on the indexes**: 256 objects a controller, from one replica. Now 16,384 in all, from every replica, which in a test is every one that changed. It reads only the end of each history that way; `chaos` and `outside/` read them whole |
| Its clients are polite | Yes. A request that is given up counts as unsettled. It is an easier *load*, and `--impolite` is the old one |
| `outside/`: a crowd, and a follower that leaps | Only adds. It leaps only beside a crowd, and what it leapt over is read afterwards |

### The reviewer's own changes to tests
- I first gave a seventh of the ordinary seeds room for six letters. 64 of 20,210 then failed, all
  because distant timers kept the room full and a healed cluster rightly said `contended`. Excusing
  that would have weakened those seeds, so they are as they were and the small room has its own.
- One of those storms failed with "spins": a replica ran two programs a turn for 100 turns, as told.
  A turn that shortens the backlog no longer counts, though it does not reset the count either.
  `backlog.rs` shows the same with 150 programs.
- **Unexplained at first** ([see below](#the-outcomes-that-were-still-remembered)):
  one such storm ended with "still remembers outcomes" after 10 s of calm, and I lost
  its seed. About 145,000 more of them passed, as did seeds 0 to 20,000 of the ordinary kind.

### Those changes, checked by someone else
Bugs were planted one at a time, and each met seeds 0 to 59.

| Commit | Change | As strict? |
|---|---|---|
| d1eac29 | A turn that shortens the backlog is not spinning | Yes. The backlog can grow only in turns that count, and nothing resets the count while any is left, so no spin is endless. "Spins" failed 60 seeds when a pending vote asked to be woken at once, 29 when the backlog was never worked off, and 60 when it shrank and grew by turns |
| 6003444, 4dd68f8 | A small room in ordinary seeds, and out again | Yes. Those seeds have the full room, and no excuse |
| d21177f | A storm with a small room may answer 429 once healed | **No.** It excused any 429 to any call. A room that, when nearly full, also turned away writes with no letter passed that check in all 60 (one failed later, in the audit). Now the call must send a letter, the code must be `contended`, and the room must have turned something away meanwhile. That bug then fails 4 |

### Turns given to programs that nobody waits for
**Of seeds 0 to 20,000 at c0cf5db, one fails: 19377**, with "a healed cluster turned work away". So
does one of 8,145 storms with a small room, which the old excuse would have hidden: seed 31497, with
`letters_max: 4` and letters on.

Both are a rush of tangles, in which a cut held back programs for 8 s, longer than their clients
waited. Once it healed they queued at a hot cell, and each that got its turn kept it for
`RESERVATION_LIFE`, half a second, with nobody left to use it. A new call waited behind them for
1.2 s and was told `contended`. That costs time, and gives no wrong answer.

As a trial, the owner sent home any program that came to queue 7 s or more after it began. Both
seeds then ran as before until the cut healed, and passed: the call committed in 38 and 134 ms. That
confirms the cause but is no fix, since a patient client's transaction may rightly be so old. The age
of the *launch* would be the thing to judge. That is what `26275e6` does: three seconds after its
launch, a program gets no more turns.

### The outcomes that were still remembered
Almost surely neither a leak nor letters, but **an attempt that bore a time in the future**. The lost
seed cannot confirm it.

- **Not letters.** Before that check the audit has seen every due letter end. The probe's deliveries
  send none, so the room never turns one away. No program was seen to start during the check.
- **No leak on reading.** Every participant of a commit has it in its own ledger, so each closes it,
  and reports its mark again with every poll. The storms above drained in 4.75 to 7 s.
- **A poll that is answered late makes a node's upper bound too high**, by up to a lease of 6 s, and
  the node names attempts by that bound. Such an attempt gets a No, which is remembered until 5 s
  after the time that it *bears*. In 27 of 4,317 storms a leader remembered an attempt more than 2 s
  ahead of its own clock. If that comes just before a short audit, 10 s are too few.

With a poll held for 4 s the cluster drained in 9.75 s, and with 4.5 s or more it failed with the very
same words.

**The fix** is that no attempt bears a time beyond the **horizon**, a second after what has surely passed.
The limit of 10 s is unchanged. It took three tries. The counts are of seeds 3,000 to 6,999 in which a
leader remembered a No more than 2 s ahead of its clock, from a throwaway probe. With no rule there were 22.

| Rule | Result |
|---|---|
| A node whose bounds are over a second apart cannot tell the time (`65ff076`) | Seeds 0 to 1,499 passed, but of 1,500 to 15,999, **seed 5559 failed**. Two witnesses were 1.8 s apart while the third was silent, so a healed cluster refused what it used merely to delay |
| The same, but only for the width that slow polls cause | **12 were left.** So a late poll was only half the cause |
| The transaction waits until the horizon reaches a fresh time, and is dated no later than the horizon | **None.** 546,528 transactions settled, for 546,457 with no rule |

That is safe because *any* fresh time taken since the request came is above all that was acknowledged
before it. With the wait taken out, the checker says "identifiers follow real time" is broken, in seeds
3633, 3733 and 3950. The wait is one that the answer would have paid anyway, so it does not
count toward giving up. It ran in 20 of seeds 0 to 399.

`a_gateway_whose_clock_is_blurred_leaves_no_outcome_that_is_forgotten_late` holds a poll for 0.9, 2 and
5 s, and wants all forgotten in 7 s. Without the rule it fails at 2 s. It replaces a test that pinned the
lateness, and allowed 13 s. A second scenario pins what seed 5559 found.

### Two failures of `.ci/run` at c0cf5db
On a busy machine, 506 of the workspace's tests passed and these two failed. Neither was run again to pass.

- **A decider and a voter can wait for each other.** Fresh seed 3490958771626 ended with "a healed
  cluster turned work away". A delivery held a read at c2, and waited at c1 for a younger call's
  write. That call's decider was c2, where it waited for the delivery's read: a decider waits for
  older holders too. Both ran out of `PREPARE_PATIENCE` together, tried again together, and met in the
  same way three times, until the call was told `contended` after 1.7 s. It costs time, and gives no
  wrong answer. Since `26275e6` a decider waits 200 ms longer than a voter, so the voter gives way.
- **`a_full_disk_is_a_failure_and_the_last_checkpoint_survives_it`** failed at its second assertion.
  By reading: the saver reports its error and only then ends, and `SaverLink` does not keep the error.
  Asked again in between, the store finds an open, empty channel and names its last good checkpoint.
  The failure had been reported, and that checkpoint is sound. The test is right, and the store now
  remembers that it has stopped.

Both seeds now pass, and are among those that always run. Any change of timing can move a seed off its
stall, so each has a scenario too:

| Scenario | Taken out | What it saw |
|---|---|---|
| `programs_that_a_cut_held_back_for_seconds_get_no_turn_at_a_hot_cell` | The last turn | A new call took 493 ms, where 200 are allowed |
| `a_decider_outlasts_a_voter_that_waits_for_it` | The decider's longer patience | Three attempts, for one |
| The same | The barrier's longer life | The decider slept on after the cell was free: 727 ms, for 658 |

The first draft of the first passed without the fix too. It left to chance which of three equally hot
cells would decide, and now one is made the hottest.

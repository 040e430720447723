# A time that had passed was refused as future

**Status.** Fixed. A read at a time is [guessed, and checked by the vote](#a-read-at-now-or-just-before). A read at an identifier is run again with a later request time, which was the first fix for both.

**Found by.** A tester of the transaction core.

**How it showed.** A handler read `db.at(self.last, self.id)`, and then set `self.last = now()`. In every serial order that time has passed. Of 40 sends, two at a time, 11 to 19 were
refused as `future_identifier`, for a time up to 219 ms before their own identifier. Of five timers that were due together, three were refused for good.

**Cause.** A pinned read is held against the request's time, which stays the same through waits, later tries and the lane. The run meanwhile reads what later requests have
committed. The vote validated only the objects, so the refusal stood.

**Fix.** The run says which cut it was refused for, and that refusal commits only at an identifier below the cut. This is the deadline that a dated id's window already has: when it is missed, the request runs
again with a later time, which its record keeps. So no record replays otherwise. A snapshot transaction makes the same test, and a lane sends such a run back to its gateway.

In a lane the refusal dates its batch, as `now()` does. Giving the batch the deadline would let any caller fell batches, by naming a cut just ahead.

**A cut that moves with `now()`.** That is ahead of the request's time, so `db.at(now(), id)` in a message would be run again for ever. The gateway lets the refusal stand once the cut has moved twice while the objects have not (`gateway/src/refused_cuts.rs`).
On an object that keeps changing, such a send can be `contended` for good.

Commit 89fa3a57 repeated the run on the same reads with a later `now()`, and let the refusal stand if the cut moved too. It gave those sends a verdict, and was reverted for what its tester found.
A handler that first read a day before `now()` lacked that copy in the repetition, so its letter blocked its line for good. And reads 300 ms before `now()` on hot objects got about 90 final refusals in a run that had had none.

**A bug that the fix caused.** A tester of the fix posted a letter whose handler read `db.at(now(), id)`. It was run for ever, on a quiet object, and held up the letters behind it.
Moves were counted only between runs with equal claims, and a refused delivery writes a new revision of its letter each time. Claims are now compared without their writes.
The second test in `past_times.rs` failed before.

Letting a refusal stand at once, if its cut is at or after the run's own `now()`, was tried and dropped. It brought back the first bug in 5 of 5 runs,
probably because another transaction can store the very millisecond that this run is told.

**Test.** `crates/cli/tests/processes/past_times.rs`, whose tests each failed before their fix, and `a_cut_is_refused_as_future_only_in_a_batch_that_is_dated_before_it` in `crates/lane/tests/lane.rs`.

**Cost.** Such a send takes another run and vote. On a hot object these sends do not share a lane's batch, so many at once may be told `contended`. A run's result has one more field in the protocol.

## A read at `now()`, or just before

After that fix a message still could not read at its own `now()`, or less than its lead before that. To give a version at such a cut, its owner must have closed the cut. To vote Yes, it must not have closed the millisecond that follows.

| Option | Result |
|---|---|
| Let the read through, and wait for its cut | Tried, by four lines in `Cut::new`. With one client all of 20 sends committed. With four on one object, 17 to 19 of 20 were `contended`, probably since no scout can return before its batch's date |
| Have the owner close the cut ahead of time | Not built. Any member could then make every other's `now()` on that controller miss |
| Read at the request's time instead | Not built. It is a stale answer |
| Read the latest version, and have the vote show that nothing was appended since | Not built. On a busy object something always was, for a cut 100 ms back |
| **Guess the version, and have the vote compare it with the history at that cut** | Chosen. The read never waits |

**The rule.** A time is refused only if it is later than `now()`. A time above the request's counts as a call of `now()`, so the verdict follows from the record and the audit needed no change.

**The guess.** A replica gives the latest version. A lane reserves the object, and remembers what each of its batches replaced in the last 2 s. For a cut before that it sends [a scout](rolling-window-starves.md).

**The vote.** The leader says No if an append is undecided, or if its log gives another revision or other tallies at the cut. After a Yes above the closed timestamp, it says No to appends that it would propose at or below the cut.
None of this is stored: a new leader closes the timestamp up to the `now()` of each dated vote that it inherits.

**Identifiers keep the first rule,** since the release's records hold refusals that were made by it. An identifier that a program spells from `now()` is still refused, and `refused_cuts.rs` is there for that.

**Measured** on a debug build and four shared cores, with every result replayed by the audit. Three clients read at `now()` less 0, 10, 100, 300 or 1,000 ms or a day, for 3 s each, while four others wrote to the same object.

| | The readers committed | The writers | The writers alone | Other answers |
|---|---|---|---|---|
| Homed, links of 30 ms | 16 to 25 | 31 to 38 | 35 | None |
| Spread, no delay, on a machine whose other load varied | 59 to 319 | 89 to 449 | 420 | None |

Two runs of 80 s with kills, pauses and splits gave 3,306 and 8,660 transactions, and both passed the audit.

**A bug that the fix caused.** At first a lane reserved the whole of such an object if it had tallies. Its tester found that this halved a quiet object's other readers: 93 and 86 commits in 5 s, against 185 alone. They now get 183 and 186.

**Cost.** A prepare has one more field. If a lane reads any tally of an object so, all are reserved as if their `value` had been read, so adds to them go through the lane. A wrong guess costs a vote, and so does a replaced version that has left memory.
A handler that reads six busy objects at several recent times is slow. On links of 30 ms it committed 7 times in 8 s, and their adders 307 to 343 times, against about 500 without it.
After a change of leader, the first identifiers can be up to 300 ms ahead, and wait that long.

**Tests.** `a_message_reads_at_its_own_now`, which was expected to fail, and the test after it, in `past_times.rs`. The vote's rules are in `lab/sim/tests/sim/recent_reads.rs`.
The fix's tester compared 9,137 such values with reads at the same cuts, and audited runs with kills, pauses and splits. All held.

## Attempts showed a private tally move

A tester of the guards found that the vote compared every tally, even if the handler had looked at none. So a read of a rival's plain field at `now()` took a second attempt in 63 of 74 sends while its private tally moved, against 0 of 45 with `db.get`.

**Fix.** A run says, for each read at a cut, whether the program looked at any tally. If it did not, adds are nothing to that read, in any of the four places where they were:

| Place | For a read of plain fields |
|---|---|
| The comparison | Only the revision counts |
| Undecided appends | Only a write gets it a No. Where the history lacks some commits, it is enough that the revision at the cut is still the latest |
| After its Yes | It bars writes below its cut, and no adds |
| A lane | It reserves the object as a plain read does, and is no bar to another lane's adds |

With the tester's script, 0 of 42 such sends now took a second attempt, against 12 of 17 before, on a loaded machine.

**Tests.** `a_read_of_plain_fields_gets_a_yes_whatever_is_added` and the one after it, in `lab/sim/tests/sim/recent_reads.rs`.

**Cost.** A byte for each read at a cut, in a run's result and in a prepare.

## What is left

- A read that looks at one tally is still voted on as if it had looked at all. So its attempts show when another tally of that object moves. `a_read_of_one_tally_gets_a_yes_whatever_is_added_to_another` is expected to fail.
  Comparing only the tallies that were read is not enough, and was not built. The leader would also have to know which tallies each undecided, unapplied or backlogged add moves, and a tally has no revision to vouch for a history that is behind.
- The audit fails a record in which an earlier, unreleased build refused a time as future. No release could read at a time.

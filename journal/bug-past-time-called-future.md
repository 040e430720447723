# A time that had passed was refused as future

**Status.** Fixed, but for a cut that the program makes from its own `now()`, less a short span.

**Found by.** A tester of the transaction core.

**How it showed.** A handler read `db.at(self.last, self.id)`, and then set `self.last = now()`. In every serial order that time has passed. Of 40 sends, two at a time, 11 to 19 were
refused as `future_identifier`, for a time up to 219 ms before their own identifier. Of five timers that were due together, three were refused for good.

**Cause.** A pinned read is held against the request's time, which stays the same through waits, later tries and the lane. The run meanwhile reads what later requests have
committed. The vote validated only the objects, so the refusal stood.

**Fix.** The run says which cut it was refused for, and that refusal commits only at an identifier below the cut. This is the deadline that a dated id's window already has: when it is missed, the request runs
again with a later time, which its record keeps. So no record replays otherwise. A snapshot transaction makes the same test, and a lane sends such a run back to its gateway.

In a lane the refusal dates its batch, as `now()` does. Giving the batch the deadline would let any caller fell batches, by naming a cut just ahead.

**A bug that the fix caused.** A tester of the fix posted a letter whose handler read `db.at(now(), id)`. It was run for ever, on a quiet object, and held up the letters behind it.
The gateway counted a cut's moves only between runs with equal claims, and a refused delivery's claim writes a new revision of its letter each time.
Now a refusal for a cut at or after the run's own `now()` has no deadline, so the first run's verdict stands with no counting: the run commits only in that millisecond, and a later run would get no further.
For other cuts, the claims are compared without their writes. The second test in `past_times.rs` posts both sorts.

**What is left.** `now()` is ahead of the request's time, so a read at `now()` less a few milliseconds would be run again for ever. One run cannot tell that cut from a stored time that has just passed. The gateway lets the refusal stand once the cut has moved twice while the objects have not
(`gateway/src/refused_cuts.rs`). On an object that keeps changing, such a send can fail with no verdict. Letting that read through was weighed and not built: it must wait until the cut is closed,
and the transaction must then still commit in that very millisecond.

**Test.** `crates/cli/tests/processes/past_times.rs`, which failed before, and `a_cut_is_refused_as_future_only_in_a_batch_that_is_dated_before_it` in `crates/lane/tests/lane.rs`.

**Cost.** Such a send takes another run and vote. On a hot object these sends do not share a lane's batch, so many at once may be told `contended`. A run's result has one more field in the protocol.

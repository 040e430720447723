# A query was kept out by its own reservation

**Status.** Fixed.

**Found by.** The simulator, at seed 9900000524.

**How it showed.** In a healed and idle cluster, a conditional payment was told `contended`, though nothing else was running.

**Cause.** Its first run paid, lost its vote, and was handed to a node that no longer led. The gateway had already reserved its key for that
node's lane, which did not exist and so released nothing. The second run found too little to pay, and so was a query, for which the gateway
placed a bookmark. The reservation of its own key refused that, again and again. It lapses after `reservation_life`, which is less than a
gateway usually goes on trying. But a short timeout, or other timing such as the seed drew, can end first.

**Fix.** If a transaction that has been handed over gets a No for its bookmark that names no object, its next try goes to the lane, which
takes the reservation over (`conclude`, in `controller/src/gateway/transaction.rs`).

**Test.** `a_second_run_is_not_kept_out_by_what_was_reserved_for_the_first`, in `crates/sim/tests/sim/second_runs.rs`.

**Cost.** Such a query is voted on in a batch, and not run at a cut, even if the No had another reason.

# A firm can block its own freeze

**Status.** Fixed.

**Found by.** A reader of the code for commits and lanes who had written none of it.

**How it showed.** With homed placement, a firm stops the operator from freezing it or halting trade, and a rival from sweeping
its own account.

**Cause.** A program that ends in another region sends its prepares ahead. If its client had stopped waiting, the gateway
dropped the homecoming, and the holds stayed for 800 ms, until their owner inquired. A lane waits only 500 ms for holds to
drain.

**Fix.** A gateway ends every such attempt that it does not take up, whether its transaction is gone, was launched again, or
belongs to an earlier life of the node (`gateway/transactions.rs`). It inquires of the participants that were left to it, and
announces their durable No. It neither withdraws nor simply announces an abort, since the homecoming may be a repeat, of an
attempt that has been acknowledged. In the model (`crates/spec/src/commit`) an attempt that was sent ahead may now be inquired
about at any moment.

**Test.** In `crates/sim/tests/sim/ahead.rs`: `a_stream_of_requests_that_time_out_keeps_nobody_from_what_they_read` and
`a_gateway_ends_an_attempt_that_was_sent_ahead_for_its_earlier_life`. `a_program_that_comes_home_again_undoes_nothing` guards
the fix.

**Cost.** One log entry on each participant of such an attempt.

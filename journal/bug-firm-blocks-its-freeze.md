# A firm can block its own freeze

**Status.** Open.

**How it showed.** With homed placement, a firm stops the operator from freezing it or halting trade, and a rival from sweeping
its own account.

**Cause.** crates/controller/src/gateway/transactions.rs discards a homecoming whose transaction is gone, even if it names an
attempt that already has holds.

**Fix.** Not tried yet. This is the plan. The gateway ends every attempt that it does not take up: inquire at once of the
participants that it would have asked, and announce their durable No. The twin is crates/controller/src/gateway/transaction.rs,
where a relaunch came first. Never just announce an abort, or withdraw: the homecoming may be a repeat, of an attempt that has
been acknowledged. Pass over one that is still being counted.

**Test.**
[`commit/a_firm_blocks_its_own_freeze_and_anothers_sweep_with_requests_that_time_out`](../cases/commit/a_firm_blocks_its_own_freeze_and_anothers_sweep_with_requests_that_time_out.py),
expected to fail.

**Cost.** Not known yet.

# A lane that ended kept its reservations

**Status.** Fixed.

**How it showed.** In one storm of 5,000 (seed 602549), a healed cluster answered `contended` to a lone send, just after the lead
of the lane's controller had moved.

**Cause.** A lane keeps some reservations for later users. When it ended it released only those that were due, and even renewed
others. Leaders then held off the next lane until those ran out, which took longer than that storm's gateways waited.

**Fix.** A lane that ends releases everything that it holds or has asked for.

**Test.** `a_lane_that_ends_releases_what_it_had_kept_for_later`, in `crates/lane`.

**Cost.** One more message to each leader, when a lane ends.

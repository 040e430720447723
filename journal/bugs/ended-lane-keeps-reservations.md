# A lane that ended kept its reservations

**Status.** Fixed.

**Found by.** The simulator.

**How it showed.** In one storm of 5,000 (seed 602549), a healed cluster answered `contended` to a lone send, just after the lead
of the lane's controller had moved.

**Cause.** A lane keeps some reservations for later users. When it ended it released only those that were due, and even renewed
others. Leaders then held off the next lane until those ran out, which took longer than that storm's gateways waited.

**Fix.** A lane that ends releases everything that it holds or has asked for. Its reviewer found that this took two
messages, and a leader ignores the first if the second overtakes it. It is now one.

**Test.** `a_lane_that_ends_releases_what_it_had_kept_for_later` and
`a_lane_that_ends_releases_everything_in_its_last_message`, in `crates/lane`.

**Cost.** At most one more message to each leader, when a lane ends.

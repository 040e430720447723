# Two firms, or one with short timeouts, take all of a gateway's places

**Status.** Fixed.

**Found by.** Not recorded.

**How it showed.** While one controller's votes were slow, two firms with sends open to it had every other firm at that gateway
told `overloaded`, whatever controller it needed. One firm could do it alone, by giving its sends short timeouts.

**Cause.** A caller could have half of the 8,192 places, however few were left (`crates/controller/src/gateway/transactions.rs`). An attempt
whose client has stopped waiting keeps a place until its votes are in, and that counted against nobody (`gateway/leftovers.rs`).

**Fix.** As with every other room, no caller has more than it leaves free. An attempt that is left over counts against its caller.

**Test.** `two_firms_do_not_take_all_of_a_gateways_places` and `nor_does_one_whose_attempts_outlast_their_short_timeouts`, in
crates/sim/tests/sim/shares.rs.

**Cost.** Two busy callers have three quarters of the places between them at most, where they had all.

# A gateway did not get past lanes' hosts that had no leader

**Status.** Fixed.

**Found by.** The simulator's [demand for progress during a fault](../progress-during-a-fault.md).

**How it showed.** Long after a lane's host had lost its majority, a contended transaction at an idle gateway ended `unknown`. With three
hosts lost, but for one replica each, it never reached the fourth.

**Cause.** The gateway finds each dead replica by handing over to it, which takes half a second, and that counted against the 1.5 s in
which a transaction is tried. It also remembers for only 300 ms that a host had no lane. By the time that the third had said so, it
asked the first again.

**Fix.** A transaction remembers the hosts that had no lane for it, and from the second on prefers the others. Finding a lane's node lost, or a host
without a lane, starts its time for trying anew (`controller/src/gateway/transaction.rs`). The client's timeout still ends it.

**Test.** `lost_coordinator::a_gateway_that_finds_one_host_of_the_lane_lost_after_another_tries_the_next`, in `crates/sim/tests/sim`.

**Cost.** Where no lane can be had, the client is told later.

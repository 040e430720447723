# A lost controller delays letters that do not need it

**Status.** Open.

**How it showed.** Letters whose handlers need a lost controller hold up their firm's letters that do not, by 1.5 s for every 32.

**Cause.** The 32 places are by the *target's* controller (crates/controller/src/owner/courier.rs). A handler that needs a lost
one keeps its place for 1.5 s (crates/controller/src/gateway/transaction.rs), and queues again 200 ms later (courier.rs).

**Fix.** Not tried yet. This is the plan. A delivery gives up at its first `Unreachable`; otherwise the first tries alone take 75
s. Its letter then waits in the round of the controller that it lacked, still first on its line, with growing pauses, and a
success there wakes the rest. Treat `Overloaded` and `DiskFull` alike: courier.rs now pauses the target's whole round for a third
controller's trouble.

**Test.** [`time/lost_controller_delays_other_letters`](../cases/time/lost_controller_delays_other_letters.py), expected to fail.

**Cost.** Not known yet.

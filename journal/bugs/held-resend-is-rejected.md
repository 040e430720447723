# A resend that was held up was rejected, though its first send had committed

**Status.** Fixed.

**In the joined node.** Fixed again: see [its dates](../dating-requests.md).

**Found by.** A tester of the core.

**How it showed.** With a retention of 60 s, `pay` committed, and a version without `pay` was deployed. The key was sent again in time, and
its gateway was then paused for 40 s. It answered `unknown_message`, which says that the send was never applied.

**Cause.** A send's age is judged at its vote, and a call that no longer fits its program gets none. Its receipt had expired meanwhile.

**Fix.** Such a call's age is judged where it is rejected, by the vote's rule. If its receipt may have expired, it is `too_old`.

**Test.** `retention::a_held_resend_that_no_longer_fits…`, in the simulator.

**Cost.** None.

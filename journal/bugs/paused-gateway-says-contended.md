# A paused gateway blamed an object or a controller

**Status.** Fixed.

**Found by.** A reviewer of the fix for [a lost controller that locked objects](lost-controller-locks-objects.md).

**How it showed.** A gateway that was paused for 2 s amid its votes answered `contended` where nothing contended, or called a
healthy controller `unreachable`.

**Cause.** Its participants had tired of waiting, and aborted the attempt. The gateway took that for a conflict, or for the
silence of those whose votes it had not read. The pause had used up its time for trying again.

**Fix.** An abort without a reason is `Decision::Overruled` if the coordinator had every Yes and knows of nobody who was silent,
or if it had itself let the time to withdraw go by (`coordinator/mod.rs`). A gateway or a lane then runs the transaction again,
for as long as the client waits.

**Test.** In `crates/sim/tests/sim`: `seals::a_gateway_that_was_paused_amid_its_votes_tries_again`.

**Cost.** None.

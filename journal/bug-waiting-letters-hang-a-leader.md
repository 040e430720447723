# Waiting letters hang a healthy controller

**Status.** Open.

**How it showed.** Controller 1's leader is paused for a second, so a transaction that sent 5,000 letters from controller 0 waits
for its vote. Meanwhile a second one sends to the same targets, and commits. The HEALTHY controller 0 then stays down, long after
the pause.

**Cause.** crates/controller/src/owner/courier.rs parses every earlier pending claim for each letter, and looks again at the next
tick. A letter that waits takes no place, so nothing bounds the loop.

**Fix.** Not tried yet. This is the plan. Keep the pending proposals by line, as crates/controller/src/owner/appends.rs does by
object, and rebuild them after a restore. Park a letter until a vote on its line is resolved, by an abort too. Bound the looks in
a turn.

**Test.** [`time/waiting_letters_hang_a_leader`](../cases/time/waiting_letters_hang_a_leader.py), expected to fail.

**Cost.** Not known yet.

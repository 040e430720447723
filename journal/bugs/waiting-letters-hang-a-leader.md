# Waiting letters hang a healthy controller

**Status.** Fixed.

**Found by.** A reader of the code for time, letters and deployments who had written none of it.

**How it showed.** Controller 1's leader is paused for a second, so a transaction that sent 5,000 letters from controller 0 waits
for its vote. Meanwhile a second one sends to the same targets, and commits. The HEALTHY controller 0 then stays down, long after
the pause.

**Cause.** crates/controller/src/owner/courier.rs parsed every earlier pending claim for each letter, and looked again at the next
tick. A letter that waits takes no place, so nothing bounded the loop.

**Fix.** The mailbag keeps the pending votes' proposals by line, and rebuilds them after a restore. A letter that may be overtaken
leaves the agenda until a vote on its line is resolved, by an abort too. Only the first of a line is put on an agenda, a round
makes at most 256 looks in a turn, and a status no longer sorts the letters that were tried. A new leader still walks its mailbag
once.

**Test.** `a_letter_behind_a_pending_vote_is_looked_at_again_only_when_that_is_resolved`, in crates/sim/tests/sim/letters.rs.

**Cost.** Every replica has an entry in memory for each line of a pending vote. Nothing new is logged or saved.

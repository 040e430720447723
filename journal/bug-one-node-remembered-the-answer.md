# Only one node had to remember the directory's answer

**Status.** Partly fixed. It is fixed for commands, and open for the decisions of doubts.

**Found by.** A tester of the fix for [an old disk beside an empty one](bug-old-disk-beside-an-empty-one.md).

**How it showed.** The directory's third replica was down. A revocation was acknowledged, and at that instant the other two died, with controller 0's nodes.
One disk came back empty, and one without that moment. The directory went on and the token worked again, though all of controller 1 had kept running.

**Cause.** With the third disk late, `directory/src/withheld.rs` freed an answer once one controller's node remembered it, and told only one controller at once.
Besides, a replica took a pause of its own for the silence of every controller, and after 3 s of it answered with nobody remembering.

**Fix.** Every controller's node is told. The answer to a command waits for each that was heard in the last 3 s. After 3 s one is enough, or else a node
that talks and does not hear would stop every command, even the one that replaces the third replica. A pause counts for at most half a second of either wait.

**What is left.** A decision still leaves once one node remembers it. It can be lost unnoticed if the third replica lacks it, the other two disks forget it,
and every node that it had reached restarts. A participant that is still in doubt may then be given the opposite decision.
The rule for commands was tried for decisions, and failed `doubt::the_others_decide_without_them_and_they_agree_when_they_return`, which allows 2.5 s
for a doubt when a controller and the directory's leader die together. A node that has just died would be awaited for 3 s.

**Test.** In `sim/tests/sim/forgetting.rs`: `any_node_that_keeps_running_remembers_the_directorys_last_answer`, `a_replica_does_not_take_its_own_pause…` and
`a_node_that_talks_and_does_not_hear…`. What is left is `any_node_that_keeps_running_remembers_the_directorys_last_decision`, which is expected to fail.

**Cost.** Only while the directory's third disk is late. A command waits for the farthest node, and up to 3 s if one has just died or does not hear, as when a region is lost.
Each command or batch of decisions costs two messages for every controller's node, where it cost six in all.

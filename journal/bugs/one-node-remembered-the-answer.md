# Only one node had to remember the directory's answer

**Status.** Fixed. What is lost if every node that remembers is absent belongs to [the limits of landmarks](old-disk-beside-an-empty-one.md).

**In the joined node.** It cannot arise: [the directory](../the-directory.md) answers only what three machines have on disk.

**Found by.** A tester of the fix for [an old disk beside an empty one](old-disk-beside-an-empty-one.md).

**How it showed.** The directory's third replica was down. A revocation was acknowledged, and at that instant the other two died, with controller 0's nodes.
One disk came back empty, and one without that moment. The directory went on and the token worked again, though all of controller 1 had kept running.
The decision of a doubt could be lost in the same way, and a participant that was still in doubt given the opposite one.

**Cause.** With the third disk late, `directory/src/withheld.rs` freed an answer once one controller's node remembered it, in memory, and told only one controller at once.
Besides, a replica took a pause of its own for the silence of every controller, and after 3 s of it answered with nobody remembering.

**Fix.** Every controller's node is told the landmark, and writes it to its own disk, beside its vote. That takes no leader and no peer, so neither group waits for the other.
A node that restarts reads it back before its first poll. An answer or a decision leaves once both of these hold:

- A majority of one controller has it on disk, or else every node that was heard in the last 3 s. A directory that starts [asks a majority of each](directory-goes-on-before-it-is-told.md), so it meets one of them.
- Every node that is heard remembers it. A command gives a node 3 s to be heard and to answer, and a decision 600 ms.

After 3 s one node is enough, or else nodes that talk and do not hear would stop every command, even the one that replaces the third replica. For a decision that
node must have it on disk, and no decision leaves without one. A pause counts for at most half a second of any of these waits.

Giving a decision 3 s too was tried first, with memory alone. It failed `doubt::the_others_decide_without_them_and_they_agree_when_they_return`, which allows 2.5 s
when a controller and the directory's leader die together. Nor would it have outlasted a power cut.

**Test.** In `sim/tests/sim/forgetting.rs`: `any_node_that_keeps_running_remembers_the_directorys_last_answer` and `…_last_decision`, `the_directorys_last_decision_is_remembered_though_all_that_heard_of_it_restart`,
`a_decision_waits_until_a_majority_of_one_controller_has_it_on_disk`, `so_does_a_directory_that_is_short_of_a_replica`, `a_replica_does_not_take_its_own_pause…` and `a_node_that_talks_and_does_not_hear…`.

**Cost.** Only while the directory's third disk is late. A command or a decision waits for the farthest node, and for a sync. If a node has just died or does not hear, as when a region
is lost, a command waits up to 3 s, and a decision up to 600 ms. Each command or batch of decisions costs every controller's node two messages and a write.
Restarting the other nodes no longer makes them forget: a directory that is restored from before such an answer stops, until its loss is accepted.
`FORMAT` 12: once a node has kept a landmark, each of its writes is about 50 bytes longer. `PROTOCOL` 15: no encoding changes, but a node's word that it remembers now means its disk.

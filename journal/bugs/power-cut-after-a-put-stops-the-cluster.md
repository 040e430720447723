# A power cut just after `PUT /v1/members` stops the cluster until the operator acts

**Fixed.** Found by the tester of [whom a node hears](../whom-a-node-hears.md), on real processes.

**A regression:** 2 of 2 runs, each at the first try. The build before passed 8 of 8 tries, and the control (2 s later) 3 of 3.

A node that joined is moved just as docs/machines.md says. The PUT is answered 200, and all nodes are killed at once. All start again, with every disk. None is ready after 60 s, and `status` advises `--gone` for the sound machine.

**Promises.** A restart of all costs only time.

**Cause.** The PUT is in the directory's log, but admission follows the cached catalog, which `keep_disk` writes up to 100 ms later (more on a slow disk). So the two refuse the moved node.
They cannot apply their own log until they have heard it (rejoin's rule 1, or the new rule 6 if it was demoted). It cannot lend, since it is listed.

**The tester suggested.** Answer the PUT only once the voters have cached it, or also admit a node at an address that a `Relocate` in the local log gives it.

**Fix.** A node that starts reads the moves in its own log of the directory that its catalog lacks, and *expects* those nodes there (`Catalog::moves_pending_in`, `config/edits.rs`).
An entry may never commit, so it only adds an address at which the node is heard. Delaying the PUT's answer was passed over: a move that commits unanswered would hang just the same.

**Cost.** One more pass over that log at a start, not measured. From reading, the hang remains if the log drops the entry while the catalog cannot be cached.

**Test.** `admission::an_old_catalog_does_not_turn_away_a_node_that_has_moved_again`.

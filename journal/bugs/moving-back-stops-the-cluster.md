# A move of all machines that is undone at once stops the cluster

**Fixed.** Found by the tester of [whom a node hears](../whom-a-node-hears.md), on real processes.

2 of 2 runs, each at the first try. The control (4 s later) passes 3 of 3. The build before passes this script, though it has the known bug of edited addresses. The window is about a second.

One founder and two nodes that joined all move, as docs/machines.md says. Once ready, they are stopped (SIGTERM or SIGKILL), the files are edited back, and all start. None is ready after 60 s, and `status` names `hopwire restore`.

**Promise.** machines.md, "All machines", and "An edit overrides the directory's address from the node's next start".

**Cause.** The catalog with the new addresses is cached within 100 ms, but the note `addresses` only once a second, and not at exit. The note still has the old addresses, so the edit back is not noticed, and the catalog wins.

**The tester suggested.** At each start, before listening, save the addresses that the node starts with, beside those that are settled. An entry that differs from either has been edited.

**Fix.** A start strikes each edited entry from the note, and saves that before it meets a peer. Until the move is over, whatever the file says for that entry counts as an edit.

**Cost.** One more synced file at a start. An edit that was started with and then undone still directs the node, so a copy must never be started with a real node's address edited.

**Test.** `admission::an_old_catalog_lets_in_a_machine_that_has_gone_back_to_its_configured_address`.

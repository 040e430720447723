# Edited addresses stopped a cluster with nodes that had joined

**Found by.** A tester of a cluster's surroundings, on real processes.

**How it showed.** Two of three machines had been replaced. All moved, and every `cluster.toml` was edited. Nodes then connected and dropped each other, and 14 of 15 payments failed.

**Cause.** The catalog's address always overrode the file's. A moved node was admitted only until its peer's catalog was current.

**Fix.** An edit overrides the catalog (`server/src/config/edits.rs`). A node that joined is heard at its new address by the nodes [that it moved with](../whom-a-node-hears.md),
and then logs that address in the directory. Until then two such nodes reach each other through a founder.

**Cost.** A small file on each disk, and one bit in the handshake. With no founder left, the operator must name one node in the others' files. A node that joined and moves alone still needs `PUT /v1/members`.

**Test.** `admission::nodes_that_joined_move_with_the_rest_when_every_file_is_edited`.

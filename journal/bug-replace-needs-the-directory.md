# `replace` needs the directory that it is to mend

**Status.** Open.

**How it showed.** One directory replica is dead, and a second restarts with its disk intact. The whole cluster stops, and
`replace` cannot help.

**Cause.** crates/hopwire/src/replace.rs commits the new address before it starts the node, and the directory cannot commit until
that node answers.

**Fix.** Not tried yet. This is the plan. For a directory seat, start the node first: peers answer on the connection that it
dials. It only answers `Ask`, as an empty disk, so the survivors rejoin and commit the move, and after that it takes part. Each
survivor must first save the move, which `crates/consensus/src/seating.rs` now takes only from the catalog or from a peer that has. Do this before
demotion, which is far larger.

**Test.**
[`storage/restart_beside_a_dead_directory_replica_stops_the_cluster`](../cases/storage/restart_beside_a_dead_directory_replica_stops_the_cluster.py),
expected to fail.

**Cost.** Not known yet.

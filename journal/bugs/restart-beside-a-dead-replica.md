# A restart beside a dead replica stops its controller

**Status.** Closed by [granted terms](../granted-terms.md): a controller's replica asks nobody at its start.

**Found by.** The developers, who admitted it in [Disks that lie](../disks-that-lie.md).

**How it showed.** One replica has been dead for 20 s, and a second restarts with its disk intact. Their controller stops until an
operator acts.

**Cause.** crates/consensus/src/rejoin.rs waits for both peers, rightly: "C died and I restarted" looks exactly like "C and I
committed alone, and my disk is old". But seats never change (crates/consensus/src/group.rs), so C is awaited for ever.

**Fix.** Not tried yet. This is the plan. Demote a voter that is silent for 5 s, through the log, and promote it once it has
caught up; until then the other two need each other. The rules for replicas that have forgotten need both peers' reports, so they
must be reworked, and the model must find no lost commit and no second leader first. A timeout, or a mark of a clean stop, lets an
old disk vote. No rule mends a restart before the demotion, or a death in a power cut; there `replace` must work.

**Test.**
`storage/restart_beside_a_dead_replica_stops_its_controller`,
expected to fail.

**Cost.** Not known yet.

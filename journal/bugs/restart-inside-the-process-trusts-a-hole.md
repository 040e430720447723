# A restart inside the process trusted a log with a hole

**Status.** Fixed. In the joined node a controller trusts no disk, even inside the process: see [granted terms](../granted-terms.md).

**Found by.** [The second hostile review](../a-second-hostile-review.md), by people who had written none of the code.

**How it showed.** Damage took 20 payments from a running replica's log, and left the vote after them. The replica then met damaged history
and started again inside its process, for which it needs only one peer. It elected a laggard, while the peer with the payments was down.

**Cause.** The disk was trusted if its last batch had the number that the process had last written. A hole before that batch went unnoticed.

**Fix.** Trust now excuses only the silence of a peer. The last batch says how far the log had reached, and the replica
[elects no log below that](vouching-for-a-forgotten-log.md) until both peers have said that they never had more.

**Test.** `a_trusted_disk_does_not_vouch_for_a_log_with_a_hole_before_its_vote` in `consensus`, and
`the_override_loses_nothing_whatever_the_trusted_disk_has_forgotten` in the simulator.

**Cost.** Such a replica waits for the peer that has the entries.

# A replica whose disk has hung is called ready

**Status.** Open.

**How it showed.** A replica whose disk has hung takes no part in its group, for as long as that lasts. Yet it is `ready`, and its
group `ok`.

**Cause.** crates/controller/src/replica.rs reports `is_ready`, which stays true once the replica has caught up after its start
(crates/consensus/src/group.rs).

**Fix.** Not tried yet. This is the plan. Report ready only if `is_current` holds, the disk is not stalled, and a leader was heard
in the last few seconds, which also covers a follower that is cut off. `is_current` alone is not enough, since a stalled replica
drops heartbeats (crates/consensus/src/group/receiving.rs). Leave `Group::is_ready` itself alone: reads, reports and the witness
depend on it. Show the reason in `hopwire status`.

**Test.** [`storage/replica_with_a_hung_disk_is_reported_ready`](../cases/storage/replica_with_a_hung_disk_is_reported_ready.py),
expected to fail.

**Cost.** Not known yet.

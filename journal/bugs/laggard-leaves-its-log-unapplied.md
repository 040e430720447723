# A replica that waited for a snapshot left its own log unapplied

**Status.** Fixed.

**Found by.** The tests of [the rebuild](../history/the-rebuild.md).

**How it showed.** A seed of [the rebuild](../history/the-rebuild.md) never healed. The leader's copy of some history had rotted, and one follower
had lost its own. The other could have made it again from its log, but needed a snapshot, which needed that history. Here a follower
that came back after its leader had trimmed the log applied none of its 133 entries while the snapshot was under way.

**Cause.** A follower learns of a commit only at an entry that it holds, and this one held none that the leader still named.

**Fix.** At each heartbeat a follower also takes the commit that it had saved itself, and takes a later commit in the term of its last
entry as proof of its whole log (`consensus/src/group/receiving.rs`). After a change of term, the leader's lineage shows how much of that log the leader has too,
and its commit covers that much.

**Test.** `service::a_follower_that_waits_for_a_snapshot_applies_its_own_log_meanwhile`, in `crates/consensus/tests/group`. The repair
that this allows was not staged.
`service::a_follower_that_waits_for_a_snapshot_applies_all_its_log_after_a_change_of_term` is for a change of term.

**Cost.** None.

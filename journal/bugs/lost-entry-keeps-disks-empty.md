# One lost entry keeps every new disk empty

**Status.** Fixed. An empty disk is filled, and one that lags catches up, even with a gap in its log, and however many elections it has missed.

**In the joined node.** [Written again](../repair-and-room.md#history-that-every-replica-has-lost). The lineage there reaches back 64 terms.

**Found by.** A reader of the storage code who had written none of it.

**How it showed.** One old entry of which no replica has a sound copy means that no replica of that controller can ever be
replaced.

**Cause.** crates/store/src/export.rs sends only intact blocks, and crates/store/src/file_store.rs waits for a repair that cannot
come. crates/store/src/import.rs takes no others.

**Fix.** Once the repair is stuck, the block is sent as it is, with its summary and
[the keys that point into it](index-across-a-lost-entry.md). So a lost head or receipt is an error on the new disk too, and not an
old balance or a second payment. The receiver lists the block as its own damage. It keeps what it has written there itself, and
copies what an earlier life left there to `history.left-N`. Its receipts expire no sooner than the block's latest identifier.

A stuck repair does not prove the entry lost: the receiver's own log may still hold it, and an import clears that log. So a replica
with entries that it has not applied takes no such block. It [applies those](laggard-leaves-its-log-unapplied.md) that the leader's
lineage has, and those that it lacks do not count. With a gap it follows no leader, so it goes by the lineage of the peer that offers it a checkpoint. It applies
the entries before the gap that this peer has applied, and leaves its disk's log as it is (`Group::commit_before_gap`).

Nothing says whether an entry that is older than the lineage reaches was committed. It can never be applied, and kept the replica waiting for ever. Now it does not count (`disowns`).
Before a checkpoint with a hole replaces a log, all its unapplied entries are saved in `controller-N.kept`, so they are not lost. A stuck repair
also needs both peers' answers, so nothing is sent past a damaged entry while the third replica, which may have it, is down.

**Test.** `an_empty_replica_is_filled_past_lost_entries_and_gives_no_answer_in_their_place`,
`history_with_a_hole_replaces_no_log_that_may_fill_it` and `a_laggard_with_entries_that_it_has_not_applied_catches_up_past_a_lost_entry`.
For a gap, `a_laggard_with_a_gap_in_its_log_catches_up_past_a_lost_entry` and `of_the_entries_before_a_gap_just_those_that_were_committed_are_applied`.
`a_laggard_that_has_missed_a_thousand_elections_catches_up_past_a_lost_entry` covers entries that are older than the lineage.

**Cost.** Protocol 13: a block may come with keys. The filling pauses at each such block, while the peers are asked and the keys found.
The promise that damage is never copied to a peer is lost: see D6 and D6a in [the list](../../lab/outside/promise-list.md#successors).

# An empty replica starts again at every election

**Status.** Fixed.

**In the joined node.** The shared log and sealed segments had this fix already.

**Found by.** The developers, who admitted it in [Catching up](../catching-up.md).

**How it showed.** Every election throws away all that an empty replica has been sent. If filling it takes longer than the time
between two elections, it is never filled, and its group stays one fault from a stop.

**Cause.** A new term drops the import (crates/consensus/src/group.rs). The receiver reports only its checkpoint's length
(crates/store/src/file_store.rs), and the next transfer discards what was indexed (crates/store/src/saver.rs).

**Fix.** The store keeps its import across transfers, and reports its end as where to go on (`Checkpoints::received`), though never as
durable. Another peer ends its blocks elsewhere, so the two are joined by checksum. Downloads for a gap go on in the same way.

A checkpoint may be shorter than what has arrived, and the indexes would then be ahead of the ledger. So a leader that has less saves a
checkpoint of its own term first. If a short one comes all the same, the receiver refuses it, and asks for everything next time.
A restart of the receiver itself still begins again.

That first brought two bugs. The leader waited for that checkpoint even if it could commit nothing without the very follower that
waited, so one dead node stopped the group. It now waits for two election timeouts at most, unless it has committed, and begins
again as soon as the follower has given up what it had.

And [the keys of a damaged block](index-across-a-lost-entry.md) leave out the heads that their sender had since replaced. A transfer that
went on to a peer's shorter checkpoint, or to another history after an accepted loss, then gave old balances. It now goes on only
with a checkpoint whose checksums show that it has all of the first sender's history (`Received::is_covered_by`).

**Test.** In the store: `a_transfer_goes_on_from_what_earlier_ones_brought_from_either_peer`,
`a_checkpoint_that_is_shorter_than_what_has_arrived_is_taken_only_from_its_beginning` and
`a_transfer_goes_on_only_to_a_checkpoint_that_has_the_history_of_the_keys_that_have_arrived`. In consensus, the two whose names begin with
`a_new_leader_` in `service.rs`.

**Cost.** Protocol 13: each block that is sent gives the length and checksum of its checkpoint's history. The receiver decodes it twice.

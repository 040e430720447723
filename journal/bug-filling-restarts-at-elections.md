# An empty replica starts again at every election

**Status.** Fixed.

**How it showed.** Every election throws away all that an empty replica has been sent. If filling it takes longer than the time
between two elections, it is never filled, and its group stays one fault from a stop.

**Cause.** A new term drops the import (crates/consensus/src/group.rs). The receiver reports only its checkpoint's length
(crates/store/src/file_store.rs), and the next transfer discards what was indexed (crates/store/src/saver.rs).

**Fix.** The store keeps its import across transfers, and reports its end as where to go on (`Checkpoints::received`), though never as
durable. Another peer ends its blocks elsewhere, so the two are joined by checksum. Downloads for a gap go on in the same way.

A checkpoint may be shorter than what has arrived, and the indexes would then be ahead of the ledger. So a leader that has less saves a
checkpoint of its own term first. If a short one comes all the same, the receiver refuses it, and asks for everything next time.
A restart of the receiver itself still begins again.

**Test.** `a_transfer_goes_on_from_what_earlier_ones_brought_from_either_peer` and
`a_checkpoint_that_is_shorter_than_what_has_arrived_is_taken_only_from_its_beginning` in the store, and
`a_new_leader_leaves_out_what_the_last_one_sent_and_waits_for_a_checkpoint_that_covers_it` in consensus.

**Cost.** Protocol 13: each block that is sent says how long its checkpoint's history is.

# A peer's sound index did not answer, if its damaged block reached across the asker's checkpoint

**Status.** Fixed.

**In the joined node.** The mechanism is gone: history is in [sealed segments](../sealed-segments.md), with a hash for each block.

**Found by.** A reviewer of the fix for [history that nobody has](lost-history-blocks-other-repairs.md).

**How it showed.** All three replicas lost one old entry and their `blocks`. The one with the earliest checkpoint also lost its
indexes. It was never ready again, though both peers' indexes were sound. No answer was wrong.

**Cause.** To [give the keys of a damaged block](index-across-a-lost-entry.md), a peer also reads the history beyond the asker's
checkpoint. It began with the whole of the block in which that checkpoint ends, and failed if the lost entry lay earlier in it. Any
block could do that, but one that is made across a hole is up to 16 times as long.

**Fix.** The question bears the checksum of the asker's history. If that block is damaged, the peer reads only the rest of it, which must
lead from that checksum to its summary's (`lost_keys.rs`). So it trusts no frame that a summary has not confirmed.

**Test.** `an_index_is_made_again_from_peers_whose_damaged_block_reaches_across_its_checkpoint`, in the store.

**Cost.** Protocol 14: a checksum in each such question.

# A follower waited for ever for a block that its peers did without

**Status.** Fixed, if some peer has indexed the block.

**How it showed.** `rot::history_that_all_have_lost_keeps_no_replica_from_being_filled_or_moved` failed in one run of three. A follower stayed at
its checkpoint, 294, with 562 committed, while the other two served.

**Cause.** A checkpoint does not wait for a sealed segment's runs. A start from such a checkpoint must read that segment to learn its heads, so the
replica was suspended until a repair that could never come. The leader's checkpoint had the runs. But a checkpoint went only to a follower whose *log*
was behind, and even that would not have ended the suspension, since the segment was still damaged.

To confirm it, a temporary patch kept one node from finishing the runs of its first segment. The test, unchanged, then stopped in the same way
(300 applied, of 492). With the patch and the fix it passed.

| Option | |
|---|---|
| Make each checkpoint wait for the runs | Checkpoints would wait behind builds, even on a full disk. It does nothing for runs that are lost later |
| Fetch that segment's runs from a peer | The manifest does not name them, and the peer may have merged them away |
| Drop the log, so that the leader sends a checkpoint | It holds acknowledged entries |
| **Ask the leader for a checkpoint, and keep the log** | The usual transfer, which skips the files that the follower has |

**Fix.** A suspended replica with a repair that no peer can help is *stranded*, and says so in its answers to heartbeats. The leader sends a
checkpoint beyond what it has applied, and takes one first if need be. The follower is then just as if it had applied those entries and saved them.
Any checkpoint from a peer ends the suspension.

**Cost.** Protocol 23: one more field in the answer to a heartbeat. A suspended follower no longer sleeps, since it may yet have to ask.

**Test.** The store's `a_checkpoint_from_before_a_lost_block_was_indexed_is_unreadable_until_a_peers_replaces_it`, and the two
`a_stranded_follower_*` of consensus. No test forces the few lines that join them, in crates/node/src/repair.rs: the test of processes meets them only by chance.

## What is left
A stranded follower takes no hole in a segment that it has yet to seal, since its log may be the last copy of those rows. So it still waits if the
lost block is in its open segment. If no replica has indexed the block, [all wait](bug-index-across-a-lost-entry.md).

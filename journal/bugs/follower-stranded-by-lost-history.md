# A follower waited for ever for a block that its peers did without

**Status.** Fixed, if some replica has taken a checkpoint since the block's segment was sealed.

**How it showed.** `rot::history_that_all_have_lost_keeps_no_replica_from_being_filled_or_moved` failed in one run of three. A follower stayed at
its checkpoint, 294, with 562 committed, while the other two served.

**Cause.** A checkpoint did not wait for a sealed segment's runs. A start from such a checkpoint must read that segment to learn its heads, so the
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
`a_stranded_follower_*` of consensus. The simulator's `a_follower_that_was_stranded…` forces the few lines that join them, in crates/node/src/repair.rs.

## Then all were stranded at once
The same test stalled again on a loaded machine. The two damaged replicas stayed at their checkpoints, 295 and 301, with 342 committed. The leader never sent the
emptied one its second chunk, since a segment without runs may have no hole. So neither checkpoint had the runs, and both logs were trimmed: the heads in that block were gone.

The first fix had taken this for one replica's bad luck. But a segment is sealed at 16 MB, and a checkpoint falls due at 12 to 20 MB of log. Runs are synced every 512 KB, so these take over 30 syncs,
in a job that gives way to checkpoints. Runs that are finished later do not count until the next manifest names them. So the replicas lose that race together.

| Option | |
|---|---|
| Save the manifest again when the runs are done | The log is gone by then, so a kill in between still loses the heads |
| The keeper makes any missing runs itself, before it saves a checkpoint | Built first, in `7add1985`. Blocks then wait behind the runs, and past 64 MB of them so does the replica's thread. With each sync of the heads slowed to 8 s, the controller stopped answering in both of two runs |
| **Take the checkpoint at once, and save it when the builds have added their runs** | Nothing else waits: with syncs of 8 s the controller kept answering, though in two runs of three the test used up its 8,000 pages before a checkpoint came. The log is kept that much longer, which was not measured at full load. If a build fails for damage or want of room, the checkpoint is saved without them, which answers the objection above |

With a preloaded library that slowed each sync of the heads by 0.5 s, the unchanged test stalled in both of two runs before the fix, and passed three of three after it.
Without the library it then passed 25 of 25, four to six at a time on four busy cores.

`a_checkpoint_that_overtakes_the_indexing_of_a_segment_can_do_without_its_blocks` forces the race. The two store tests that had used this race to get a checkpoint
without runs now get one by damage before the seal, with the same assertions.

## What is left
A stranded follower takes no hole in a segment that it has yet to seal, since its log may be the last copy of those rows. So it still waits if the
lost block is in its open segment. The first checkpoint of a split's child lacks the runs of the segment that the split sealed. If no replica has indexed the block, [all wait](index-across-a-lost-entry.md).

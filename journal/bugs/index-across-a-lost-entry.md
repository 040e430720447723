# An index is not made again across a lost entry

**Status.** Partly fixed. It still needs one peer whose index is sound where it points into the lost block.

**In the joined node.** A run is fetched from a peer, or made again from its segments. At first one block that all had lost, anywhere in those segments, kept any page of the run from being made again.
Now a run is made of the blocks that are left, and supplies just the lost pages (`storage/src/keeper/splice.rs`). The result is taken only if it has the digest in the manifest, so no row can be missed.
That costs one more pass over the run, and a try that fails is repeated only once the damage has changed.
`a_page_that_all_have_lost_is_made_again_beside_a_lost_block_that_had_none_of_its_keys` failed without it, and the test after that one pins the limit.

A page that had a key of the lost block is still not made again, and nor is a run that is lost whole, so two tests in `storage/tests/store/holes.rs` are expected to fail. The unit of loss is now a compressed block,
and nothing says which rows it held. Such a page's fences do bound its keys, so a controller could fail just those objects and go on. That is untried: votes, merges, closings and transfers all take a run to be whole.
A follower that had not yet made the run [takes its leader's checkpoint](follower-stranded-by-lost-history.md).

**Found by.** A reader of the storage code who had written none of it.

**How it showed.** One old entry that no replica has, and later one flipped bit in an index, stop a replica for good. On two, they
stop the controller once it has logged 64 MB more.

**Cause.** crates/store/src/repair/index.rs needs every block whole. A replica that needs the run applies nothing more
(crates/controller/src/repair.rs), and after 64 MB it takes no more of the log (crates/consensus/src/group.rs).

**Fix.** Only skipping the frame is unsafe: a lost head or receipt would give an old balance or a second payment. So the replica
asks its peers for the keys that point into the damaged block (`lost_keys.rs`), and a read of one that is lost is an error. No frame of that
block is indexed, since what looks like one beyond a hole may be a program's data.

The peer's index is of another checkpoint, and may have replaced such a key with one beyond this replica's history. So the peer also
reads the history that the asker lacks: each entry links to the one that it follows. A receipt is replaced only once it has expired.

If all three lose that part of their index too, the replica looks through the later history for an entry that links to the lost one
(`repair/successors.rs`). That says whose it was. Its hash covers the lost one's, which is the last field of a frame, and so proves that the frame ends
where its header says. So this needs the frame's length and hash to have survived, which they do not if a whole sector is lost.

Otherwise nothing says what was lost, and they wait. For an object's last entry no rule can do better: it may have been any object's that has had
no entry since, or a new one's. A lost record may be any request's receipt. An index that carried on would have to fail every miss, and so
every new object and, until that receipt had expired, every send. A lost sector that held only replaced entries and expired records is harmless, but
to know that, the manifest would need a checksum of all heads. That was not tried.
They also wait if the only peer that could answer has lost a second entry, beyond the asker's checkpoint.

**Test.** `indexes_are_made_again_across_lost_entries_even_from_a_peer_that_has_replaced_their_keys`,
`an_index_that_all_have_lost_is_made_again_across_a_lost_entry_that_has_a_successor` and `an_index_takes_no_frame_for_part_of_a_lost_entry`.
`an_index_is_made_again_across_an_entry_that_all_have_lost_with_their_index` is expected to fail.

**Cost.** Protocol 13: two messages. For each damaged block, a peer reads the runs that reach into it, in the background.
The replica may read all the later history meanwhile.

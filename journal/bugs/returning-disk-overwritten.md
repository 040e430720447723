# The last copy of a commit was overwritten, or taken for something else, when its disk came back

**Status.** Fixed. In the joined node a leader introduces its log first, and a replica whose commits it lacks takes nothing: see [granted terms](../granted-terms.md).

**Found by.** A reviewer of the fix for [a replica that vouched for a forgotten log](vouching-for-a-forgotten-log.md).

**How it showed.** A group went on from an old disk and an empty one, without 20 payments. Then the real disk came back. If the leader had
trimmed its log by then, it sent a checkpoint, which replaced the last copy. If the group had used the same term again, the disk rejoined,
and answered with a balance of 20 where its peers had 0. Status said ok both times.

**Cause.** A follower compared the leader's positions with its own. A checkpoint names only its last position, which says nothing of
earlier ones. And two entries with one term and index were taken for the same, which holds only if no term has two leaders.

**Fix.** The first entry of each term bears its leader's random mark. The *lineage* lists where each term began, with its mark, and is kept
in checkpoints (`consensus/src/lineage.rs`). A leader sends it until a follower has accepted something, and a follower heeds no leader
before it has checked it. If the lineage lacks the follower's known commit, or has another mark for one of its terms, the follower stops
for good and leaves its disk as it is. It tells the leader, and the whole group stops, since it has been going on with halves of
transactions. An operator can accept the loss, and that disk then stops only itself.

A returning disk that also had a gap was at first still overwritten, since it fills that from its peers before it hears any leader. So each
offer of a filling carries the lineage of what its sender has applied, and is checked too: it stops if a peer is of another history, [unless that history's loss was accepted](lost-disk-fills-a-gap.md). And entries after a gap are never given up if one
of them is known to be committed.

Two limits remain. A disk that was away for more than 1,024 elections is taken for merely old. An entry that the disk does not know to be
committed is overwritten, as Raft requires. Both need a
group that has gone on, which [the directory now prevents](old-disk-beside-an-empty-one.md) in all but one case.

**Test.** In `consensus`: `the_last_copy_of_a_commit_is_not_overwritten_by_a_checkpoint`,
`the_last_copy_of_a_commit_is_not_taken_for_its_like_in_a_term_that_was_used_again` and `the_last_copy_of_a_commit_is_not_given_up_to_fill_a_gap`.

**Cost.** About 12 bytes for each past election, up to 1,024 of them, in each checkpoint, in each offer of a filling, and in a leader's messages to a follower that has
yet to accept anything. One byte in other messages of consensus. The formats of checkpoints, of a term's first entry and of the saved vote changed.

# A follower was sent one snapshot after another

**Status.** Fixed.

**Found by.** The developers of [the rebuild](../history/the-rebuild.md).

**How it showed.** In the tests of consensus, under steady load, on a link twice as fast as the log grew. With a large checkpoint, an empty follower
installed 16 snapshots in 200 s, and never caught up. Its group had no spare for as long as the load lasted.

**Cause.** A leader keeps 160 MB of log for a follower that takes a snapshot. A transfer that outlasts that [is followed by a shorter one](../catching-up.md),
with only the newer history. But each carries the whole checkpoint, which can hold 250,000 letters. So the transfers shrink only to a certain length, and if
more log than is kept piles up in that time, they never end.

**Fix.** The leader also keeps twice the checkpoint's size (`Snapshots::allowance`). Then the checkpoint's size no longer matters on any link that is half as fast
again as the log and the history grow. What is kept still does not grow with the history. A slower link may have to wait for the load to fall.

**Test.** `filling::snapshots_under_load_come_to_an_end_however_large_the_checkpoint_is`, in `crates/consensus/tests/group`. It was not staged on real processes.

**Cost.** That much more of the leader's memory and disk, until the follower has caught up.

# After a restore, a webhook or a bucket lacked trades or kept dropped ones

**Status.** Fixed, but for [what is left](#what-is-left).

**Found by.** A tester, which was a language model, on the release `80eaa815`.

**How it showed.** The status was clean each time.

| Sequence | What went wrong |
|---|---|
| A restore to before a member's feed first ran | The receiver lacked all 20 trades between the opening and the worker's start |
| Two restores that lost a feed's lease, with no worker between | The receiver kept 21 dropped trades |
| Two restores, with no save of a feed to S3 between | The manual's rule left out 20 of 60 trades |
| A restore to the end of a period | The notice's `time` was a millisecond early, so the rule left out a good folder |
| A restore to an early cut, and then one of the first cluster to a later cut | The receiver had undone what lay between, and was never sent it again. This was known, and the manual left it to the operator |

**Cause.** The worker guessed from its lease what the sink had, and a restore takes that lease back or loses it.

**Fix.** [The decision](../where-a-feed-resumes.md) is in `feed/resuming.rs`, which does no I/O. A notice describes the cluster's whole past, and the feed goes on from what the sink says that it has left.
A feed whose `from` is an identifier that a restore dropped now begins at the cut, where it could never begin.

A bucket's `periods.json` says where its last export began, so a feed that was filling it again goes on from there after a restore has lost the `seek`.
A second tester then left a gap in a receiver that was being filled from before the feed's `from`, since a feed never went back beyond its beginning. That limit now holds only for a sink that has nothing earlier.
So a receiver can ask for what came before `from`, once after each restore.
A member's feed that has lost its lease, and first runs over 23 hours later, learns from its receiver's `era` that it is an old feed. It then goes back to the cut, and stops with `cut_expired` if its stream cannot reach that.

**Test.** The tests in `feed/resuming/tests.rs`, and `sinks_follow_restores_that_lose_their_leases_or_know_nothing_of_each_other` on processes.

**Cost.** That entry lists it.

## What is left

Each of these has a test that is expected to fail, in `feed/resuming/tests.rs` or in `crates/cli/tests/processes/resuming.rs`.

| What | Why it is not mended |
|---|---|
| A receiver that answers with no body still has the gap of the last row above | Only it knows what it has undone. Empty batches could show that it is in an unknown era, and the feed could then send everything again, but such receivers were never told to expect an empty batch. That was not built |
| A member's feed that has lost its lease begins at the present after 23 hours, if its receiver's first answer is lost or has no body | A second answer is the same from an old receiver as from a new one. Taking both for old would stop new feeds on every cluster that was ever restored |
| A `seek` that a restore loses before any worker has acted on it must be repeated | Neither the cluster nor the bucket has any trace of it. |
| A drill that is opened delivers the real cluster's letters, and its workers feed the real receivers | Nothing tells a drill from a disaster in which the old machines are cut off. A restore that is marked as a drill would be a new feature, and would help only those who remember the mark |

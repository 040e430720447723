# After a restore, a webhook or a bucket lacked trades or kept dropped ones

**Status.** Fixed.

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

**What remains.** A receiver that was written for `80eaa815` answers with no body, so the last row still needs it to be changed. A bucket that was being filled again needs its `seek` repeated if a restore takes that back.
A drill that is opened still delivers the real cluster's letters, since nothing tells it from a disaster.

**Test.** The tests in `feed/resuming/tests.rs`, and `sinks_follow_restores_that_lose_their_leases_or_know_nothing_of_each_other` on processes.

**Cost.** That entry lists it.

# A call that had been answered was made again, and ended as unknown

**Status.** Fixed.

**Found by.** A tester, which was a language model, on the release `80eaa815`.

**How it showed.** During a rollback to a version without the `then` message, 20 calls were asked 160 times and left 180 refusals. All ended as `unknown`.
In another trial, half an emoji in an undeclared member had every answer of a bank that had paid thrown away.

**Cause.** The worker dropped an answer whose commit failed, for any reason. It also parsed the whole body by the nodes' strict rules before it dropped what was undeclared.

**Fix.** No request is made while the version in force cannot send the call's letter. A request stays open, and its answer is sent until the cluster takes it, also after the lease is lost, and after a refusal only to a new version of the catalog.
An answer that the cluster turns down for another reason is still asked for again, so that the call ends when its time is up. Undeclared members are passed over unread, and the status names a declared one that does not fit.
A call is now also given up on time when a `Retry-After` reaches beyond that.

Asking once more before giving up was rejected: a payment that was meant for yesterday must not leave today.

**What remains.** Answers are kept in the worker's memory. If it dies, or another worker gives the call up first, the outcome is `unknown`, which is then true of what the cluster knows.

**Test.** `a_rollback_neither_repeats_an_answered_call_nor_lets_another_be_made` and `nothing_in_an_undeclared_member_spoils_an_answer`.
`an_answer_that_comes_in_an_outage_is_kept_although_the_lease_is_lost` has the outage.

At first only an answer outlasted the lease, and an open request was dropped with it. The test of the rollback was given a lease of ten minutes for that reason, which hid the loss. It has its 3 s again.

**Cost.** A worker keeps up to 10,000 answers for an endpoint, and makes no request beyond that.

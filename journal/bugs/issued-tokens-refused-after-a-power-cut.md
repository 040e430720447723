# After a power cut with one directory machine dead, issued tokens could not replace it

**Status.** Fixed.

**In the joined node.** Fixed again: see [the directory](../the-directory.md).

**Found by.** The check of the promises from outside, by playing the operator.

**How it showed.** Everything lost power, and `dir-a` did not come back. `hopwire status` and `hopwire replace` refused every operator's token but the founding one, which had been revoked.

**Cause.** A node shows its status for an hour after it was last in touch with the directory, and one that has just started never was. The directory was waiting for `dir-a`.

**Fix.** To believe the cached catalog would let in a token that was revoked while the node was down, or just before the cut. But an answered revocation is in the log of one of any two
directory replicas. So a replica that cannot tell the time answers each poll with the operators' tokens that its log ends, applied or not. A node that has two such answers, one from a log that
has every commit that either knows of, shows its status to the other operators' tokens, for an hour from then. One answer is enough from a replica whose loss has been accepted.
Commands are checked by the directory, as before.

**Test.** `after_a_power_cut_an_issued_token_replaces_a_dead_directory_replica_unless_revoked`, with real processes. There the revocation is only in the unapplied log of one replica.

**Cost.** The answer to a poll has one more field. Nobody can tell cluster time then, so for the status alone a token expires by the node's wall clock, or by the last time in the directory's log.
A replica that waits cannot tell whether its disk is old. Beside one that lags, it may not know of a revocation, and the node is then like any that is cut off: it shows that token its status, and nothing else.

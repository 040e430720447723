# Keys expired while nobody could resend

**Status.** Fixed.

**Found by.** A tester of the transaction core, on real processes. The search for other such states found the second.

**How it showed.** Keys were kept for 60 s. A payment committed, and the cluster was halted for 95 s. The first resend that could be served paid again.
In the simulator, a directory that lost its majority for 3.5 s in every 5 had the same effect.

**Cause.** A leader counted [its uptime](../retention.md) whenever it could tell the time. A closed cluster tells the time, and turns every send away.
A node's clock also runs on for 6 s without the witnesses, though no send is dated without them.

**Fix.** A leader counts time only while its catalog is current and says that the cluster is open, and most witnesses have been heard within half a second.
That covers a halt, a restore and a cold start alike. Half a second of each loss of the directory may still count, which the grace of at least 15 s is there to cover.

**Wrong guess.** A first test paused the whole directory for 4 s at a time. It passed without the fix, so it was replaced by one that cuts the replicas off.

**Test.** `retention::a_key_does_not_age_while_the_cluster_is_closed` and `nor_while_the_directory_keeps_losing_its_majority`, in the simulator.

**Cost.** Receipts stay for longer, by as long as the cluster was closed.

# `open` took a clock that was behind for one that agreed

**Status.** Fixed.

**Found by.** A tester of the operator's tools, in two ways.

**How it showed.** After an outage of 100 s, `hopwire open` on a machine that was 2 h behind called the nodes' clocks wrong, and opened with no leap. An expired token worked.
And after a `restore` on a machine that was 40 days ahead, `open` with a right clock opened without a word. A timer for 30 days fired at once.

**Cause.** `open` counted any clock that was behind the cluster's time as zero ahead of it.

**Fix.** It uses the difference with its sign. So it leaves both clusters closed, and says of the second that it should be restored again.

A tester of the fix found two more faults. `open` ignored its own clock if the nodes' agreed with the cluster, and now stays closed then too. And it undid a `halt` that was given while it waited for the leap,
since it read the catalog's version only afterwards. It now reads that first.

A restore at first still started no earlier than its own machine's clock, lest a cluster that was opened with no leap told the old one's last times again.
But by the code, `open` on the same wrong machine agreed with that time, so one clock could fire timers early. A restore now reads no clock, and its cluster leaps at `open` as after any outage.
The node refuses the first opening while its time is over a minute behind, unless it is told to keep that.

**Test.** `clocks::after_a_long_outage_the_cluster_is_closed_until_an_operator_with_the_same_time_opens_it`, on real processes, and for those two faults the test after it. For the restore, `a_restore_takes_no_time_from_its_own_machine_and_its_cluster_leaps_before_it_opens`.

**Cost.** A halted cluster whose time is over a minute ahead of every clock opens only with `--keep-time`. Opening a restored cluster waits for a leap, of up to half a minute. Otherwise `PUT /v1/closed` looks at no clock, as before.

## Tokens before the leap

A tester found two faults in the restore that reads no clock. An operator's token that had expired since the sources end worked until the leap.
And a token that was issued for 65 s before the leap was refused after 21 s, since its life counted from the time that was behind.
A join token and the grace of `token expire --in` counted from there too, and so did all three in a cluster that a long outage had closed.

| Option for a new lifetime | Verdict |
|---|---|
| Count it from the node's wall clock | No. If that is the wrong one, and the cluster opens with no leap, the token outlives its term by the whole gap |
| Move its end along with the leap | No. No command may prolong a token, since commands are repeated and reordered |
| **Refuse it as `closed`, while the cluster is closed and over a minute behind** | Built, as timers are kept out by the closing |

The lag is the most that any witness shows, or if none can tell, what the node's own clock does. Tokens with no expiry, revocations and an expiry at once are not held up.
Receipts age by uptime, certificates by wall clocks, and no timer can be set while the cluster is closed.

Until the first opening, a token whose end has passed by the node's wall clock is refused too. The first fix called it expired, and it then worked again if the cluster opened with no leap.
It now gets `closed`, so a token that was called expired never returns.

**Test.** `before_its_leap_a_restored_cluster_begins_no_lifetime_and_heeds_no_expired_token`, which failed before.

At first the node's own clock always counted. A tester of the fix found that one node whose clock was 5 minutes fast then refused lifetimes in any halt, and that no leap helped.
`a_halted_cluster_begins_a_lifetime_at_a_node_whose_clock_alone_is_ahead` shows that. If most clocks are ahead, a halted cluster still refuses until they are put right, since it cannot tell that from its own time being behind.

**Cost.** Such a cluster needs `hopwire leap`, which leaves it closed, before it issues a token that expires or invites a machine. A leap of under a minute shortens lifetimes, as in any running cluster.

## What is left

For under a second after a cold start no witness has measured anything, so a halted node whose clock alone is fast still refuses. A tester saw that in 2 of 8 halts and 4 of 4 restarts. A retry succeeds.
The test tries again through such a refusal, and so does not show it. Left to try: wait for a witness.

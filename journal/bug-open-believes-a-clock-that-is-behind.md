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

## What is left

A tester found two faults in the restore that reads no clock. An operator's token that had expired since the sources end worked until the leap. So until the first opening a node also judges expiry by its wall clock, which has no test yet.
And a token that is issued before the leap is cut short by it. Nothing has been tried for that.

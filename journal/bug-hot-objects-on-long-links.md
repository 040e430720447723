# On links of 100 ms, hot objects were contended and letters fall behind

**Status.** Partly fixed. A line still delivers one letter in about four round trips, which is 1.2 a second on these links, and falls
behind if it is fed faster. While two regions are cut apart, about one request in 80,000 still outlasts a timeout of 5 s: one that calls
`now()`, crosses all three regions, and misses its time twice.

**How it showed.** In [the check from outside](../docs/checked-from-outside.md#after-the-fixes), with links of 100 ms,
transactions on busy objects got `contended` for up to 15 s, also with no fault. With two regions cut apart, about 16% of all
probes failed for 15 s. And one line of letters, fed at 1.2 a second, fell 85 s behind.

**Cause.** There were four.
- The bursts followed deployments. Hand-overs of the older version came for half a second more, and each felled its batch. They
  were returned as `contended`, and others were shed meanwhile.
- With the date and [the seal](bug-seals-on-long-links.md), one try takes about 1.7 s, and a gateway gave up after 1.5 s. A grant
  could take longer than the lane's 500 ms, since a rival holds its objects for two round trips.
- On a detour a vote takes 800 ms, but a batch that calls `now()` was dated at most 500 ms ahead, and so fell. And a ping took
  longer than a node was given to answer.
- A lane's node that had yet to hear of a version was passed over, so that a second lane fought the first.

**Fix.** A lane that sees a newer deployment returns all that are older and not in the vote, and their gateways run them again.
Beyond a round trip of 100 ms, the lane's patience, the wait for its reply and the patience of a contended request grow in
proportion (`Context::stretched`). The round trip is read from the clock's bounds, so load does not lengthen it. It counts twice on
a node that has a detour. A batch may be dated ahead by as long as its votes take, and a leader that lacks a version gets a second try.

Its reviewer found three more causes on a detour. A query gave up on its cut after 600 ms, though it waited for a vote of 800 ms,
and could do so at every try. It now waits up to a second longer on long links. A batch that fell only for its date kept newcomers
out of the next two. And a program that had missed its time was dated so tightly that it missed again. It now gets a round trip to spare.

For letters, only the date could be left out of the four round trips, and promise 9 needs it: no older version may begin a delivery.

**Test.** `long_links` in `crates/sim/tests/sim`. Of 1,600 requests, 21 failed with no fault and now none. With two regions cut
apart, up to 156 of 1,100 still failed once deployments and patience were mended, and now none, which the test demands. Over twelve seeds of its workload, one of 79,000 did.
`long_links::a_line_keeps_up_with_three_letters_in_two_seconds` is expected to fail.

**Cost.** A lane's reply has one more reason, so the protocol changed. On links of 100 ms a request may be told `contended` only
after 3 s, or 6 s beside a detour, and never later than its timeout. A dead node beyond a detour is suspected 300 ms later.
There, a program that has missed its time also waits a round trip longer for its commit.

# On links of 100 ms, hot objects were contended and letters fall behind

**Status.** Partly fixed. A line no longer falls behind, since [its letters go in batches](../letters-in-batches.md). While two regions are cut apart, about one request in 30,000 still outlasts a timeout of 5 s, in the worst arrangement
of homed placement: one that crosses all three regions, and is run twice for a deployment or a missed time. The median there is 2 s.
A program that calls `now()`, crosses the detour many times and meets a deployment is told `contended`, though nothing contends with it.
Nor does it take `now()`. On a busy machine, beside a flapping link, the check from outside saw a deployment followed by `contended` for plain adds and tickets:
36 and 50 probes within a second, in two runs. With a steady cut, 16 of 3,248 probes of busy objects took over 4 s, and none did without deployments.
The cause is probably the same, but that is not shown: in the simulator such sends have only timed out after a deployment, and only with slow syncs.

**Found by.** The check of the promises from outside.

**How it showed.** In [the check from outside](../checked-from-outside.md), with links of 100 ms,
transactions on busy objects got `contended` for up to 15 s, also with no fault. With two regions cut apart, about 16% of all
probes failed for 15 s. And one line of letters, fed at 1.2 a second, fell 85 s behind.

**Cause.** There were four.
- The bursts followed deployments. Hand-overs of the older version came for half a second more, and each felled its batch. They
  were returned as `contended`, and others were shed meanwhile.
- With the date and [the seal](seals-on-long-links.md), one try takes about 1.7 s, and a gateway gave up after 1.5 s. A grant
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

The check from outside then found 23 of 438 probes of busy objects too slow on a detour. There a vote's links alone take the 600 ms for which it was awaited, so any
delay felled it: in the simulator, syncs of 60 ms failed a fifth of all requests. Votes are now awaited for up to a second on long links (`Context::vote_patience`), and the extra wait costs
a request no try. A lane still gives up on a leader of which it has heard nothing for 600 ms. And on a long detour all that calls `now()` is dated 200 ms ahead from
the start, which the votes outlast anyway. With those syncs about one request in 900 now fails. That check also saw 15 of 2,642 told `contended`
with homed placement, which the simulator has not shown.

No wait grows by more than 5 s. A seed that drew a long `lane_timeout` had a hand-over remembered for 14 s.

For letters, only the date could be left out of the four round trips, and promise 9 needs it: no older version may begin a delivery.

**Test.** `long_links` in `crates/sim/tests/sim`. Of 1,600 requests, 21 failed with no fault and now none. With two regions cut
apart, up to 156 of 1,100 still failed once deployments and patience were mended, and now none, which the test demands. Over 28 seeds of its worst case, one of 30,800 did.
For the later fixes, `votes_on_a_detour_have_time_for_their_syncs`, `no_program_misses_its_time_for_the_length_of_a_detour`,
`a_silent_leader_holds_up_a_lane_no_longer_on_long_links` and `a_long_wait_for_a_lane_grows_by_only_so_much_on_a_detour`.
`long_links::a_line_keeps_up_with_three_letters_in_two_seconds` now passes, and `a_program_that_calls_now_and_crosses_every_region_settles_in_time` is expected to fail.
That one times out in one seed of 28. `a_deployment_fails_no_program_that_calls_now_and_crosses_every_region` is expected to fail too, and
needs no luck: sixty programs cross the detour six times each, miss their time, and still settle, but a deployment then fails the 29 that are under way.
They are told `contended` though they share no object, since a vote that is refused for its version counts as contention.
`a_deployment_on_a_detour_fails_no_plain_send` is expected to fail as well: with syncs of about 100 ms, sends that never call `now()` fail only if there is a deployment.

Those two showed their bugs by luck, so an unrelated change could fail them. Of nine sync times only 140 ms showed the second, and deploying every 2 s did not help: 2 failures in eight runs.
Each now begins with a scene that needs none, and keeps its old search after that. Sixty programs make six round trips over the detour. All settle, but none does if it calls `now()`,
and a deployment fails 26 of them. With four round trips, `now()` fails 21 and a deployment 3.

That search also showed busy cells collapsing with **no** deployment: of 900 sends, 871 failed with syncs of 70 ms, 710 with 150 ms and 57 with 160 ms, but none at the eight other times from 60 to 140 ms. It is not traced.

**Cost.** A lane's reply has one more reason, so the protocol changed. On links of 100 ms a request may be told `contended` only
after 3 s, or 6 s beside a detour, and never later than its timeout. A dead node beyond a detour is suspected 300 ms later.
There, a program that has missed its time also waits a round trip longer for its commit.
On long links a transaction that needs a silent controller holds its other objects for up to 1 s, and not 0.6 s, and is told `unreachable` up to 0.8 s later.

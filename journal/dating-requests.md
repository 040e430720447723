# Dating requests

**Decision.** Every request is dated by a majority of five witnesses, through one register for each node. No answer reveals a time, a token or a
version of a program before a majority has said it. The rebuild's second clock and its provisional runs are gone: a region that was
[paused together with its clocks](bugs/stale-reads-by-clocks.md) vouched for itself.

| Question | Chosen | Passed over |
|---|---|---|
| Who asks the witnesses | One register, which all of a node's gateways share | One for each gateway: the witnesses' work would grow with cores and not with nodes |
| A seat that moves | Testimony names how many moves its keeper has applied, and only equal numbers count together | Shutting the old machine out at the connection, which [leaked](bugs/replaced-witness-is-heard-by-side-ways.md) twice, and seats now move in ordinary running |
| When a new keeper speaks | Once the log shows that the old one knows of the move, or that three other seats do | After a wait: the old keeper's clock may stand still |
| Which version a date carries | That of the last change to tokens or programs | The catalog's: every move of a replica would hold up requests |
| Telling two sends apart | The record names its send, outside the hash | [A time of its own for each](bugs/two-sends-both-ran.md): that needs a fixed number of gateways |
| A send with no date | Its receipt never expires | Refusing it: callers by plain HTTP would break |
| A leased read | The lease names its deployment, and ends no later than the time that is said allows | The reader's clock alone |
| A directory whose log hangs | A witness dates nothing [over 2 s beyond its last logged reservation](dates-within-the-log.md) | A rule of its own for landmarks, as in [the released tree](bugs/work-ahead-of-the-directorys-log.md) |
| Wall clocks | A minute a day, as in the released tree. A cold start after longer [is closed](frozen-rules-and-cold-starts.md#the-closed-cold-start) | 30 days, as in the rebuild |

## What it costs
A request waits one round trip to the third nearest seat before it is launched, and the cluster [stops at once](bugs/short-loss-of-the-directory.md)
without a majority of the directory. The simulator's limits on latency were raised by that round trip, in the tests of leases, dated ids and packed nodes.
The cost was not measured on real machines.

## The tests
Each rule was taken out in turn.

| Without | These failed |
|---|---|
| The date | Six of `frozen`, and `wrong_clocks::a_region_that_stood_still_does_not_vouch_for_itself` |
| Its version | `replaced_versions::a_request_that_is_tried_again_after_the_deployment_gets_the_new_version` |
| The count of moves | Two of the register's own |
| The age of a send | Four of `retention` |
| Lasting receipts | `late_sends::so_does_one_without_a_date` |
| The name of a send | None at first. `lane_faults::of_two_sends_of_one_key_only_one_is_told_that_it_ran` was written for it |

## What went wrong
- A transaction that calls `now()` missed its time again and again across a leap. Each try learnt a lead that was only as long as the last miss:
  13, 52, 76, 98 and 129 ms. From the second miss on, it is dated by the way home of its last run.
- A revoked machine never acknowledges a move, so its seats stayed silent. Its revocation was made to count as its word, which [gave a stale date](trying-to-break-the-mends.md#the-stale-date). Only `--gone` does now.
- A test had a frozen node's request outlive its token, but the request bore none, so it showed nothing.

## What is left
- If the keepers of three seats die before any seat has moved, time waits for one of them or for `--gone`.
  The wait cannot be mended by moving seats on the directory's quorum alone: three paused keepers look like three dead ones, and on waking [give a stale date](trying-to-break-the-mends.md#the-stale-date).
  So `time_goes_on_by_itself_when_three_keepers_are_dead` is expected to fail: it makes the same run as the test of that pause, and asks for the opposite.
  `hopwire status` used to say nothing of it while the directory's log ran. Each replica now reports the node that each seat needs, and three that are down are shown as an outage of the directory, with `--gone`.
  `a_directory_that_has_a_leader_is_stopped_while_three_seats_need_nodes_that_are_down` tests that on scripted statuses. On six real processes, a region was killed 0.25 s after another began to get its votes back from a cut of 32 s.
  The directory had a leader and no node was ready. The status named both dead nodes and the command, and the cluster served 8 s after that was given. That is one run: three others missed the moment.
- A run of a replaced version may still read a leased object that has not changed since, as [the promises](../docs/promises.md) say.

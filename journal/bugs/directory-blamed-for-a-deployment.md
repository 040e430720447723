# Sends blamed a healthy directory

**Status.** Fixed.

**In the joined node.** Fixed again: see [its dates](../dating-requests.md).

**Found by.** The check of the promises from outside.

**How it showed.** While one controller had no majority, 11 sends of 6,470 were told `unreachable` with no controller, which names
the directory. In a second run, all such answers from healthy nodes came just as a program was deployed. After the first fix,
two sends with long timeouts were still told so, by one node. The simulator shows two more ways to that answer, though neither is
proved to have been theirs.

**Cause.** After a deployment, a launch waits a moment until a majority of the witnesses has said that it has the new version. For
a request that had been launched before, that wait replaced the real obstacle. If the lost controller had used up the request's
time just then, the client was told of the directory. So it was in two other cases:
- A gateway that was paused for over 6 s woke without the time and with its patience used up. It gave up before it had asked.
- A first stop sent a run home as out of date, after a deployment or 8 s on the way, and that was taken for an obstacle. If it was
  the vote that refused the older version, the client was told `contended`.

**Fix.** That wait is an obstacle only once it has itself lasted for 600 ms. And a request forgets a want of the time as soon as
it is launched again (`gateway/transaction.rs`). A gateway that has stood still for 600 ms begins its patience anew. A run that is
out of date is always launched again, and so is the first under each deployment that a vote refuses without naming an object.
So is one that a lane returns for its version, or that a vote refuses there in the same way.

**Test.** In `crates/sim/tests/sim`: `no_majority::requests_that_wait_for_it_in_vain_do_not_blame_the_directory_for_a_deployment`,
`no_majority::a_gateway_that_was_paused_does_not_blame_the_directory`,
`replaced_versions::a_request_that_a_deployment_overtakes_is_run_again_however_long_it_has_taken`,
`replaced_versions::nor_is_the_directory_blamed_for_a_run_that_was_held_up` and
`replaced_versions::a_request_that_a_deployment_overtakes_in_a_lane_is_run_again_too`.

**Cost.** A request that would have failed during that wait fails after it. Others may fail one try later, or 1.5 s after a pause.

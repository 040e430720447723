# Sends blamed a healthy directory

**Status.** Fixed.

**How it showed.** While one controller had no majority, 11 sends of 6,470 were told `unreachable` with no controller, which names
the directory. In a second run, all such answers from healthy nodes came just as a program was deployed.

**Cause.** After a deployment, a launch waits a moment until a majority of the witnesses has said that it has the new version. For
a request that had been launched before, that wait replaced the real obstacle. If the lost controller had used up the request's
time just then, the client was told of the directory.

**Fix.** That wait is an obstacle only once it has itself lasted for 600 ms. And a request forgets a want of the time as soon as
it is launched again (`gateway/transaction.rs`).

**Test.** In `crates/sim/tests/sim`: `no_majority::requests_that_wait_for_it_in_vain_do_not_blame_the_directory_for_a_deployment`.

**Cost.** A request that would have failed during that wait fails after it.

# `hopwire leap` went up to an hour past its limit

**Status.** Fixed.

**In the joined node.** Fixed again: see [its dates](../dating-requests.md).

**Found by.** A tester of the operator's tools.

**How it showed.** The nodes' wall clocks were 50 minutes ahead, and the operator's was right, which is the documented safeguard. `hopwire leap`
took cluster time all 50 minutes ahead, and ended a token that had 30 minutes left. So did `--to` with the true time.

**Cause.** The command added an hour to the limit, because the clocks move on while the cluster makes up its mind. That takes 21 s.

**Fix.** It adds a minute, which is what wall clocks may move time by in any case, and the documents say so. With no margin at all, right
clocks would be past the limit before the leap was decided.

**Test.** `clocks::the_command_allows_no_leap_of_more_than_a_minute_past_the_time_that_it_is_given`, among the tests on processes.

**Cost.** An operator whose clock, or whose `--to`, is over half a minute behind may have to give the word again.

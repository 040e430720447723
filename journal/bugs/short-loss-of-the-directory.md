# A short loss of the directory's majority stops every request

**Status.** Open. It breaks [promise F11a](../../lab/outside/promise-list.md), that the cluster carries on for about 5 s. It is a cost of
[the fix for stale reads](stale-reads-by-clocks.md), which is kept because those were wrong answers.

**In the joined node.** Still open, but it takes [three of five replicas](../dating-requests.md).

**Found by.** A tester of that fix. The check of the promises from outside shows it too.

**How it showed.** One directory replica had just restarted, and a second paused for 3 s. No payment committed meanwhile. Each waited for 1.5 s, and was
then aborted as `unreachable`. Nothing was lost, no answer was wrong, and service came back with the majority.

**Cause.** A majority of the directory's replicas dates every request, after it has come. The 5 s came from each node working out the time on its own clock,
which was wrong when that clock had stood still.

**Fix.** None. A node cannot tell by itself that it has stood still, and of [the options](../paused-clocks.md) that were weighed, only asking a majority is safe.
A loss of about a second only delays requests.

**Test.** `no_directory::the_cluster_carries_on_through_a_loss_of_three_seconds` in `crates/sim/tests/sim`, expected to fail.

**Cost.** None, since nothing has changed.

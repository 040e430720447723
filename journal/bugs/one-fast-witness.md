# One fast witness stopped the cluster

**Status.** Fixed.

**In the joined node.** Fixed again: see [its dates](../dating-requests.md).

**Found by.** A reader of the code for time, letters and deployments who had written none of it.

**How it showed.** The clock of one directory replica ran 5% fast. The whole cluster crawled, and after the directory had restarted no node
told the time again. Nothing named the clock.

**Cause.** When one witness contradicted a node's bounds, the node forgot all three, since its own clock might have stood still. For the same reason a
starting witness never collected the eight samples of the fast one that it waited for.

**Fix.** Order [no longer rests on the bounds](../paused-clocks.md), so a contradiction replaces only that witness's, and keeps their count. The other two
outvote it. A node suspects a witness that has contradicted it in the last minute, or itself if several have. It says so in its log and
as `wrong_clock` in `/v1/cluster`, and `hopwire status` names the machine. The metric is `wrong_clock{of}`.

**Test.** `wrong_clocks::one_fast_witness_is_outvoted_and_named_even_after_the_directory_restarts`, in the simulator. On processes,
`clocks::a_witness_whose_clock_stands_still_is_named_by_the_status_the_metrics_and_the_log`.

**Cost.** A node's status has a new field, which changes the protocol. While the clock is wrong, requests wait for the farther witnesses: one client made 335
payments in 5 s where it had made 480.

# The memory limit

**Decision.** A node's default budget is the largest that fits under the least of its machine's memory and its cgroups' limits, from 64 MiB to 2 GiB. A budget that was given is kept, with a warning if it does not fit.

| Option | Against |
|---|---|
| Always 2 GiB, as it was | Shown a limit of 768 MiB, a node grew to 914 MiB with no warning. Nodes fill alike, so the kernel would kill several together |
| Half of the limit | That leaves too little of a small limit for what the budget does not count |
| Grow with the limit, beyond 2 GiB | Nodes that share a machine would each take all of it |
| Refuse a budget that does not fit | The reckoning is rough, and a node that has always run would not start after an upgrade |
| **320 MiB, plus one and a half budgets, plus the indexes' budget, must fit** | A small node has less cache than it could often afford |

The 320 MiB is a judgement between the 0.2 GB that [a node with 3 replicas took](history/results-long-runs.md) beyond its budget, and the 0.6 to 0.8 GB of one with 20 at peak, which also has a larger budget.
The half is for logs that catch up, cold reads, requests and connections. By this rule the manual's 8 GiB on a machine of 16 fits.

**Measured.** One node of three was shown cgroup files that gave 768 MiB, and 2,600 objects of 200 KB were made. It chose 256 MiB, and its anonymous memory peaked at 412 MiB, in one run. No kernel enforced the limit.

**Which files.** In version 2 they are `memory.max` and `memory.high`, since a process above the second is all but stopped. In version 1 they are `memory.limit_in_bytes`, and `hierarchical_memory_limit`, which shows
the limits that a container cannot see. Every visible group above the node's own counts. A library for this would have added its own dependencies, to read four files.

**What is left.** The limit is read once, at the start. In version 2, a limit above a container's own cgroup cannot be seen. Other processes in the same cgroup are not counted.
Floods of large programs and results can still take more than the reckoning leaves.

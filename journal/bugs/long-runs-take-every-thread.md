# Several members' long runs take every thread

**Fixed.** A member's run gets 4 million fuel, unless it has one of the threads for long runs, which are a quarter. Beyond that it is interrupted, and waits for one.

**Found by** [measuring a flood of TypeScript loops](../typescript.md#a-flood-of-long-runs). A light send waited for up to 1.5 s.

**Cause.** A member counted as heavy only once a long run had ended. Until then each could have half of the threads. And on a node with one thread, a quarter is all.

| Option | Why not, or why |
|---|---|
| Keep a thread from all members | The light caller is a member too, and a first run's length is unknown |
| Run in slices of fuel | Not built. A program can be suspended only in `open`, so each would keep an instance and a native stack while it waited |
| Stop it, and start it afresh | The host would see two runs' reads, which has lost an add under a lease before |
| **Stop it, and replay it from what it has read** | The VM already does that for a program that outgrows the native stack |

**Fix.** The VM withholds the rest of the fuel, so running out of the allowance is no verdict (`vm/src/run.rs`). The interrupted run goes before its caller's others, so no more of them pass the
quota than before (`executor/src/queue.rs`). A program that has burnt 4 million, and a caller whose recent run cost that much, go straight to a thread for long runs. Heavy members' shorter runs have a
quarter of their own. A node with one core has a spare thread.

`lab/measure/long-runs --seconds 8`, with three nodes of a test build on four busy cores. Each figure is of one run.

| Four members flood with | The longest light send before, ms | After |
|---|---|---|
| TypeScript loops | 1,514 | 26, and 23 with one thread a node |
| The same as queries | 1,245 | 125 |
| Long runs that rewrite one object | 385 | 23 |

**Test.** `several_members_first_long_runs_leave_a_thread_for_a_light_one` was an expected failure. Every message of the VM's tests is also run with interruptions, and must end alike.
The simulator's storms interrupt runs at 10,000 fuel.

**Cost.** A light member's first long run repeats up to 8 million fuel. Heavy members can have half of the threads between them, and not a quarter. Long runs still wait for each other, and
[a lane interrupts nothing](heavy-transactions-in-a-lane.md).

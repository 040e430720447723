# The check copied a disk before its node had stopped

**Status.** Fixed.

**Found by.** The check of the promises from outside, on a loaded machine.

**How it showed.** The `witness` workload of `outside/check` crashed while it backed up a disk, and gave no verdict.

**Cause.** It sent SIGSTOP, slept for 50 ms and began to copy. A thread that is in a sync, or waits for a processor, stops later than that.
Freezing a node's clock rested on such a sleep too. The `cells` workload already waited for the stop.

**Fix.** `Node.pause` returns once every thread has stopped. Nodes that are to stop together are all signalled first.

**Test.** `outside/test_pause.py`.

**Cost.** None.

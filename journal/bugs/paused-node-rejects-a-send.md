# A paused node rejected good sends

**Status.** Fixed.

**Found by.** A tester of the clients.

**How it showed.** A node was paused for 11 s between the headers of some sends and their bodies. It then answered most of them `rejected`, with
`incomplete_body`, which says that the same request will fail again. Nothing was applied.

**Cause.** The 10 s allowed for a body include the node's own pause, and the timer fired before the socket was read.

**Fix.** A body that is not read in time gets `aborted`, with `too_old`, which is true whoever was slow.

**Test.** `a_body_that_is_not_read_in_time_may_be_sent_again`, in `node`.

**Cost.** A client that is itself that slow is told to send again, and no longer that its request is at fault.

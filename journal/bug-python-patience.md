# The Python client sends after its patience has ended

**Status.** Open.

**How it showed.** The Python client's patience does not count the wait for one of its 256 places, which has no deadline.

**Cause.** `clients/python/src/hopwire/_cluster.py` waits for the semaphore without regard to the deadline.

**Fix.** Not tried yet. This is the plan. Wait only until the deadline, and then raise the earlier doubt, or else `Aborted`. The
timeout must cover only the wait, or a request that was sent would be called aborted. With a patience of 0, which means one try,
wait for as long as one try may take.

**Test.** [`edges/python_client_outlasts_its_patience`](../cases/edges/python_client_outlasts_its_patience.py), expected to fail.

**Cost.** Not known yet.

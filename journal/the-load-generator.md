# The load generator

The benchmark sends through the ordinary Rust client, with one thread for each 10,000 requests a second. That costs about 30 µs a
request, or three cores at 100,000 a second. It shares the machine with the servers, so those cores are lost to them.

The generator's CPU for each request, twice each, at 15,000 a second of `skewed` with 30 ms links, on a busy machine:

| Option | µs |
|---|---|
| A thread for each 4,000 a second, and a string for each id | 46, 42 |
| The same threads, with ids written straight into the body | 42, 46 |
| One thread, and a string for each id | 29, 28 |
| **One thread, with ids written straight into the body** | **26, 27** |

The rows with strings are of `9ad5f53`, which drove twelve processes where the others drove six.

## Why fewer threads are cheaper

A thread wakes once a millisecond, and sends what is due. With four requests for six nodes, nearly each is a packet of its own.
A busier thread puts several in one. The servers read fewer packets too, so when two versions are compared closely,
give both the same `--threads`.

We expected more of allocation, which was a sixth of the profile. What is left is flat: HTTP/2's tables, timers and tasks,
each of which has left the cache by the time that its answer comes. A private HTTP/2 client might be cheaper, but then the benchmark
would no longer show what a user's client gets.

The check needed nothing. It reads over five million entries a second, which is a dozen times what 100,000 transactions a second append.

## Why there is more than one generator

We meant to let `hopwire chaos`, `hopwire demo` and the process tests share this one. But all that they have in common is
the loop that starts the next request, which is 12 to 20 lines in each, and the loops differ for good reasons:

- The benchmark is open loop, so that a slow cluster cannot slow its own load. It keeps 68 bytes of each request.
- Chaos has a fixed number of clients, sends reads too, and keeps every reply whole for the checker.
- The tests' payers each wait for an answer, and stop when told.
- The demo is part of the product, which builds without `lab/`.

Fitting each to the benchmark's traits would take more lines than it removed. What they do share is the client, with its
resends and failover.

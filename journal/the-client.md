# The Rust client

**The problem.** The benchmark offers 40,000 transactions a second through the public API, from a
few threads, and the checker judges the system by what this client says happened. So it must be
cheap, and it must never claim more than it knows.

## Cost
It keeps one HTTP/2 connection to each node, on hyper's bare connection API. With HTTP/1.1, 40,000
a second that each wait 100 ms would need 4,000 sockets. No other option was measured.

`cargo run --release -p hopwire-client --example throughput` sends from one thread to twelve servers
that answer at once. Three runs, on a 32-core machine at a load of 76: 55,000 to 61,000 sends a
second, at 10.0 to 10.2 µs of that thread's CPU time each. That is the best case: with 64 requests
in flight on each connection, many share a system call. Spread thinly over 180 nodes, each will
cost more.

## What it may conclude
`Aborted` promises that nothing was applied, so it needs proof:
- The request never left (no connection, or hyper handed it back unsent): aborted.
- It may have left, and no answer came: unknown.
- A 503 without a node's own error body, as a proxy would give: unknown.
- Among resends, one unknown outweighs any later aborts, since that send may still commit.

**A wrong first guess:** that any 404 with an error body means "no such object". A misspelt kind
gets one too. Only the code `not_found` is absence now.

A node that fails is passed over for 2 s, and then preferred again. It is not probed meanwhile, so
while a node is paused, the requests that try it after those 2 s wait out their timeout before they
move on. That is a known cost, and it has not been measured.

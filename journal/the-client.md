# The clients

**The problem.** The Rust client came first. The benchmark offers 40,000 transactions a second through the public API, from a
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

**Another:** that a body with a `code` is a node's own. Proxies write those too, so a proxy's 503
could pass for an abort. A node's word now needs an `outcome`.

At first a paused node was tried again every 2 s, and each such request waited out its timeout. Now a
silent node gets no request until it has answered a probe.

## Which node is near
A member firm cannot read `/v1/cluster`, and the threat model keeps the topology from it. We could
have opened a list of nodes to members, or had them name their region. Neither was built: the first
gives away what is kept from them, and the second goes wrong without anyone noticing.

So the operator hands out a few URLs, and the client times `/readyz` on each: the quickest of three,
twice a minute, and only while it is in use. Nodes within 5 ms of the nearest are equal, and the
first of those is used. No request waits for a measurement, so the very first goes to the first URL.

What this gives up: a client finds no node that it was not given, and does not seek out the addressed
object's controller, which may cost a hop within the region. In Rust it is a choice,
`preferring_nearest()`, because the benchmark and the fault tests pick their nodes on purpose.
`--link-delay` does not delay clients, so nearness is tested against scripted servers only.

## `Retry-After`
Every abort asks for a second. Obeyed blindly, a node that is cut off would add that second to each
failover. So a 429 is always waited out, with up to half as much again at random. A 503 is waited out
only when no other node is in good standing. If the wait would outlast its patience, a call gives up
at once.

## Python and TypeScript
Both raise whatever is not a commit. Rust can make a caller look at an `Outcome`; in these two, a
refusal that was returned could be dropped without a sign.

aiohttp was chosen on a suspicion of httpx's pool under many open requests, and both were timed
afterwards. Opening accounts on `hopwire dev`, 64 at a time from one event loop, two runs of a
throwaway script on a 32-core machine at a load of 33 to 36:

| | Sends a second | CPU for each |
|---|---|---|
| httpx 0.29, HTTP/1.1, a pool without limit | 154 and 263 | 6,418 and 3,786 µs |
| aiohttp 3.14 | 3,827 and 3,880 | 257 and 253 µs |
| `AsyncClient`, on aiohttp | 2,741 and 2,732 | 362 and 364 µs |
| The TypeScript client, on `node:http2` | 5,369 and 6,936 | 316 and 168 µs |

HTTP/1.1 has no ping, so while a request waits and its node says nothing, Python asks `/healthz` on
another connection. With a follower paused under a loop of reads, one read took 1.01 to 1.02 s and
none of the other 2,400 or more took over 13 ms, in each of three runs. The blocking client is the
asyncio one on a thread. A second implementation would need threads to abandon a request anyway, and
would be a second copy of the rules.

Node 20's `fetch` takes no authority of one's own without another package, and its `JSON.parse`
cannot see a number's digits. Hence `node:http2` and `lossless-json`. All of a program's integers
become `bigint`s, not only the large ones: a type that depends on the size would break on the day
that a balance grows.

**The tests were seen to fail.** With a fresh key on each resend, the tests that kill a node fail in
both languages. So does TypeScript's with integers passed through a float, and Python's test of a
paused node without the ping. Dropping the rule of unknowns, `Retry-After` or nearness fails the
scripted test of each.

## The OpenAPI document
It is generated from the handlers, but their annotations are written by hand. A test calls every
route on a real cluster, rightly and wrongly, and brings about a real 429, 503 and 504. It checks each
answer with `jsonschema`, allows no member that the document does not name, and fails if a described
status was never seen. A generator of random requests was not tried: most statuses need a story, such
as a refused key or a lost directory.

The first run found 45 disagreements, of three sorts, all in the document: `Retry-After` and
`WWW-Authenticate` were missing, seven reads obeyed `Hopwire-Timeout-Ms` without saying so, and
`/metrics` had the wrong media type. Every JSON body conformed. No test brings about `unsound_record`'s
500 here.

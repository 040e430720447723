# Clients follow the nodes by default

**Decision.** A client that is still in use 5 s after it was made asks for `/v1/nodes`. If the list has one of the client's own URLs, the client follows it from then on. Otherwise it keeps to its URLs, and does not ask again.
The older option still forces following, at once, and there is a way to forbid it.

| Option | For | Against | Verdict |
|---|---|---|---|
| Follow only when asked, as released | No surprise | A machine that joins gets no requests, and a client dies with the nodes that it was given | Replaced |
| Always follow, and use whichever nodes answer | Simplest | A client would go round a proxy that its owner put there on purpose. Through a tunnel, a listed address may belong to another machine, which would be shown the token | Rejected |
| Have nodes mark requests that came through a proxy | Catches aliases | A node cannot see a TCP proxy or a tunnel | Rejected |
| **Follow if the list has one of the client's URLs** | The match shows that the client reaches nodes by the cluster's own addresses | A client that was given another name for a node, such as `localhost`, does not follow | Chosen |

Only the first of these rows and the last were built.

## Details

- **One match is enough.** If all URLs had to match, a client whose settings still name a retired node would never follow.
- **The wait of 5 s** spares a short-lived script up to three connections in each region. The cost is that a client whose only node dies sooner, or which is never used after that time and before its nodes leave, learns of no other.
- **The node that gave the list is measured first.** An unmeasured node ranks behind every measured one, so no request waits on an address that a firewall blocks, unless the measured nodes fail.
- **A lone node's silence falls from 12 s to about 1 s** once there are others to turn to. Rust fixes that time when it connects, so it opens a new connection and lets the old one finish.
- **The command line, the load generator, chaos and the tests use `Client::pinned_to`.** They choose nodes on purpose, and the command line has its own rules for keeping a token from revoked machines.
- **A revoked machine can now be shown the token of a client that was never given its URL,** until that client's next list, which is usually within 5 s.

## A node that has stepped aside

Python and TypeScript read `Hopwire-Share` from the head of each answer, since the end of a bulk answer may come seconds later. They go through the nodes in good standing from near to far, and take each with the probability that it asks for.
Both already left a node whose bulk answer had a line of 503, and that now has a test.

## Check

One client in each language was given only the first of three real nodes, with 30 ms between regions, and sent steadily for 16 s. That node was paused at 10 s, for the rest of the run.
All sends settled within 2 s: 8,000 in Rust, 800 in TypeScript (the slowest in 1.7 s) and 800 in Python (1.2 s). This was one run.

# The console, traces and the demo

## The problem

The only page was a table of nodes. Nothing showed why one transaction was slow, or which object was
to blame. The controller has no I/O, so it cannot call a tracing library, and whatever is added must
cost the headline workload under 5%. Unless a figure is given, the options below were weighed, not built.

## One trace, made by the gateway

The usual way is for every node to export its own spans. But then the console would need a collector
to see a whole transaction, and spans from five clocks would have to line up. In one region a hop
takes about 0.1 ms, and cluster time is known only to within a round trip to a witness.

So the gateway notes its own steps, the program carries marks home, and the trace is one output of the
replica. Marks are on each node's own clock and are compared only with that node's. The price: a run
and its waits are measured, but the rest is shared out among its hops, which the console shows with
"≈". And a gateway that dies takes its traces with it. A vote is timed from the gateway, so the trace
does not say how much of it was the disk, the link or a queue at the leader.

**Sampling is by rate**, five a second on each node. One in a thousand shows nothing on a developer's
cluster, and one in ten is too many on a busy one. "Hottest objects" is drawn from those samples, so
it counts a quiet gateway as much as a busy one. A count of every claim would be exact, and would be
paid by every transaction.

**Export** is OTLP's JSON, written with `serde_json` and posted with `hyper`, which were here already.
The test parses it with OpenTelemetry's own protobuf definitions, which reject an unknown field.

## How the console sees every node

A browser could ask each node, but would have to reach and trust 183 of them. Instead the serving node
asks the others over the links that it has. That is a layer above the controller's messages, and costs
each of them a byte. Queues are worked out only when someone asks.

The total of money is added up by the browser, through the auditor's API. No route knows what money
is, and nothing takes a node's word for the sum. It gives up beyond a few thousand objects.

The demo has an address of its own, which passes reads to a living node with the browser's token. So
the node that serves the console can be killed too, and no node has a route that kills.

## Ranges, moves and objects

They are two more views, on routes that were already there, so the console can show nothing that its token could not read anyway.

| Question | Chosen | Rejected, and not built |
|---|---|---|
| 36 nodes and 100 ranges | Two tables, with trouble first, and a filter by node | A grid of nodes by ranges has 3,600 cells, of which about 300 are filled |
| A list's pages | Slices of what has been read at one cut, with up to ten requests for each | One request for each page: where most ids are destroyed, as orders are, most pages would be empty |
| A member's list | It chooses an index, and types its name | A new route that names a token's owner |
| A monitor | One node's `/metrics`, as a table | Opening `/v1/cluster` to it, which names members and objects |
| Types | JSDoc, checked by the SDK's `tsc` | TypeScript would put a build step before `cargo build` |

It was looked at on 36 real nodes with 100 controllers, while one node was killed, one drained and one range split. `/v1/activity` was then 509 kB,
and the page took about 190 ms of CPU a second, on a very busy machine. That showed three faults which six nodes had hidden:

- **The page froze when a node was retired.** The node still replied, but was no longer listed, and the loop that refreshes the page ended with an
  exception. The last state stayed on the screen as if it were current. Its test fails without the mend.
- The starved nodes went round many of their links, and one node's list of detours filled the whole panel. Beyond five, they are now only counted.
- Naming each node's arrivals in the table of nodes pushed its other columns out of view. They are now only under Moves.

CI does not start so large a cluster. Its test enlarges a real answer, and puts the moves and outages into that.

## What tracing costs

Commits 58ef57d (before) and 9e57c6b (after), release builds, `skewed` at scale 0.05 on 4 controllers
30 ms apart, no console open. The machine was very busy: a load of 40 to 100 on 32 cores.

Running them in turn (`lab/measure/compare`) told nothing. In µs of CPU a transaction:

| Offered | Before | After |
|---|---|---|
| 2,000 | 2,656, 2,568, 2,392 | 2,508, 2,280, 2,551 |
| 6,000 | 1,125, 1,296, fell behind, 1,120 | 1,349, fell behind, fell behind, 1,245 |

So both ran *at once*, each offered 3,000 a second with the same seed, to suffer the same neighbours:

| Before | 1,054 | 1,501 | 1,507 | 1,639 | 1,214 | 1,840 | 1,971 |
|---|---|---|---|---|---|---|---|
| After | 1,055 | 1,518 | 1,532 | 1,638 | 1,220 | 1,860 | 1,991 |

The median is 1.0% more, and the worst 1.7%. In an eighth pair both fell behind, settling 2,680 and
1,717 a second. A [later try](history/measurements-of-the-old-node.md) at the cost to the sustained rate was too noisy to tell.

Held to two cores with `taskset`, the demo settles 128 a second on 0.6 of one core and 515 MB.

## What the console found

**The demo's first traffic was an abort storm.** Six sweeps a second read the exact balance of one
account that other deals added to all the time. With a region cut off the console showed 1,165 retries
and 42 `contended` a second, for 107 settled, and payments to that account took 17 attempts. The
cause was plain from the first screenshot. The demo now sweeps a third as often, over ten accounts.
The weakness was real, and needed no fault. [Its cause and partial cure](adds-share-an-object.md) came later.

**A read can blame the wrong controller.** With controller 1 down, the listing said "controller 0 is
unreachable". Controller 0 was up, and probably waiting on attempts in doubt with controller 1. Its
leader now tells the read's gateway who has not answered, and that controller is named. A read that
times out within about a second of the doubt may still name the owner.

**The test of the help entries** failed on its first run, for a code of the VM's that had been missed.
It finds the VM's and the client's codes by reading their source, which is crude.

# The Java client

**Decision.** The client keeps all its state on one thread, speaks HTTP/1.1 through the JDK's own client, and gathers sends below its rules for resending. Jackson is its only dependency.

A bank's services are mostly in Java. A client that is generated from `/openapi.json` makes one try of each request, so each shop had to write the rules for dates, doubt and failover itself, and that is where money gets lost.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| HTTP | 1.1, with 64 requests open at a node | The JDK's HTTP/2 cannot ping, so it keeps a connection to a machine that is gone. Netty or OkHttp would bring their own versions into every user's build |
| Threads | One loop holds the state, so the rules read as the TypeScript client's do | A thread for each send needs Java 21, and locks around the budget, the dates and the nodes |
| When is a failed try `aborted`? | When its body has not left, and never will. One flag decides that, and the body leaves once at most | Going by the exception's class. The JDK can be set to repeat a POST by itself, and then a refused connection follows a try that may have run |
| Resends after `unknown` | They share a request if their doubts have the same date. A try is dated as it leaves, so all sends of a lost request have one | Sending each alone, as the other clients do over HTTP/2. By arithmetic, 64 connections would take 25 s to resend 8,000 over 200 ms |
| A paused node | A probe of `/readyz`, once its requests have been quiet for half a second | Waiting for each request's timeout, which is 6 s |
| Building | A script around `javac` and `jar` | A `pom.xml`, which nothing here could test |

## Figures

One process called `sendAll` with Tallyhall's `pay` between 20,000 accounts, chosen evenly. The cluster was a trial build of `f3a44487`, with three nodes, six controllers, TLS and 30 ms each way between regions.
It shared its cores with the client, and the machine was busy with other work. Every send committed, and an audit of each run found the money conserved.

| Version | Cores | 1,000 sends | Three lists of 200,000, a second | The client's CPU for each, µs |
|---|--:|--:|---|---|
| A request leaves whenever a place is free | 10 | 0.25 s | 18,973; 19,335; 18,237 | 72; 32; 41 |
| The same | 14 | 0.22 s | 19,804; 20,157; 18,711 | 72; 39; 43 |
| It waits up to 8 ms, by how many are open | 12 | 0.22 s | 21,188; 21,078; 20,916 | 60; 38; 35 |

The aim was 20,000. A lone send took 130 to 190 ms, which is the cluster's own wait. The first list of each run includes the JVM's warming.

More cores changed little at first, so we suspected the places. Small requests took all 64 at once, and the next sends then waited a whole round trip for one.
The wait was expected to halve that delay, and it gained only about 7%, in one run on a less busy machine. So the one node that takes all of a client's sends may be the limit instead. That was not measured.

## Tried from outside

A language model that had not written the client used it from its README, and read it against [the rules for clients](../docs/writing-a-client.md). The cluster was a debug build with three nodes and TLS, on four cores of a busy machine. The sends had a member's token.

Four kinds of client sent payments for about a minute: one with the defaults, one with a timeout of 30 ms and no patience, one with `keepKeys` and little patience, and new ones that were closed up to 25 ms after their sends.
Each node was paused for 4 s in turn, and then two together for 3 s. Then a node joined, and the first was killed. Each send's outcome was compared with the keys in the histories. It was one run.

| The client said | Applied once | Not applied | Applied twice |
|---|--:|--:|--:|
| `Committed` | 109,266 | 0 | 0 |
| `Aborted` | 0 | 7,218 | 0 |
| `Unknown` | 19,053 | 9,488 | 0 |

No call hung. A watch that had been given only the URL of the node that was killed followed the others, and got every entry once and in order.
Odd keys and ids, bodies of up to 30 MB, and answers and events with maps of 3,000 entries all behaved. Four inputs did not, and each now has a test that failed before its mend.

| Input | What happened | Now |
|---|---|---|
| A supplier of tokens that throws an `Error`, such as `NoClassDefFoundError` | The loop swallowed it, and the call waited for ever | That try is aborted as `no_token` |
| A patience of `Long.MAX_VALUE` ms, or `ChronoUnit.FOREVER` | The deadline overflowed, so nothing was resent. The longer one threw in the constructor | It is cut to a thousand years |
| An id with half of a surrogate pair | It left as `?`, so no answer named it, and the call ended `Unknown` when patience ran out | `IllegalArgumentException` |
| A cut of 100,000 characters | The node's 431 was taken for no answer, with the same end | The same |

## What is left

The client has no calls for statements or personal data, and no generated types. Its feed asks for one page at a time, where the other clients ask for eight.
Its headers for a doubt are tested against scripted nodes. No test lets a real cluster forget a key while this client resends it, and none tests the following of nodes that join, or `Hopwire-Share`. A client that has been closed gives the code `closed`, as a halted cluster does, so only the message tells the two apart.

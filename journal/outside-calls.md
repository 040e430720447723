# Calls to other systems

**Decision.** A call is an indexed object, which the TypeScript SDK declares. The worker posts it, and sends the answer to that object, which destroys itself and sends a letter in one transaction.
The nodes know nothing of calls. [The manual](../docs/calls.md) has the rules.

| Option | For | Against | Outcome |
|---|---|---|---|
| A handler waits for the request | The simplest to write | It would hold objects for as long as another system takes, and an audit could not run it again | Not built |
| A letter whose target is an address | Nodes deliver letters already | Nodes would call out, and one slow endpoint would block a line | Not built |
| The worker finds calls in the feed | No index | It would read every transaction, and need a cursor that waits for the slowest call | Not built |
| The worker pages through an index of calls | No cursor, so a restore or a new worker needs no rule. Calls do not wait for each other | Each pass reads every waiting call | Chosen |

## Choices

- **Only an answer ends a call.** A 400 after a request that timed out does not show that the first did nothing, and a 401 or 404 is usually the operator's mistake. So there is no outcome called failed, and an endpoint declines in its answer.
- **The program gives the key.** An id drawn by the SDK would differ when a member sends a request again after a restore, and the endpoint would act twice.
- **A call whose time is up is not made,** even for the first time. A payment that was meant for yesterday should not leave when a worker comes back.
- **The target is checked when the call is made.** A letter that could not be sent would otherwise show only after the endpoint had acted.
- **A page of calls lasts 2 s.** With a slow endpoint, the first version could have made a call minutes after an operator had given it up.

## Turns

The first worker took a place for each call as it read the index, oldest first, and read no further until it had one. So 100 calls of one firm that each took 8 s held up another firm's call for 23 s.
Reading now goes on by itself, and [`turns.rs`](../crates/worker/src/endpoint/turns.rs) chooses among the calls that were listed in the last 2 s.

| Option | Outcome |
|---|---|
| An index by firm, and a cursor for each | Not built. It changes a stored kind, and a pass would take a request for each firm |
| A firm may take only half of the free places | Not built. It halves the rate of an endpoint that one firm uses |
| **The caller with the fewest open requests goes first, and an eighth of the places are kept for callers with none** | Chosen. Without the kept places, a newcomer would still wait for a timeout of 30 s |
| **Each page comes with the newest 100 calls** | Added, since turns alone did little behind a long backlog, where the delay was the reading |

The table gives the seconds from a second firm's send to its letter, with no link delay and then with 30 ms each way. The builds were `trial`, and the old and new workers took turns on one cluster of three nodes, with a Node.js endpoint, on a busy machine.
The middle column ran on six cores, and the others on four.

| The first firm has | Before | With turns | And with the newest calls |
|---|---|---|---|
| Nothing waiting, the median of five | 0.07 and 0.67 | 0.07 and 0.62 | 0.07 and 0.68 |
| 250 calls that hang | Over 12 for both | 0.05 and 0.61 | 0.12 and 0.57 |
| 30,000 calls that hang, the worst of three | Not tried | 2.6 and 5.7 | 0.08 and 0.71 |
| 10,000 calls that are answered at once, the worst of three | 1.1 and 4.1 | 0.75 and 3.4 | 0.57 and 1.1 |

Those 10,000 calls were each requested once. With no delay the old worker made 5,900 to 6,800 a second, and the new one 5,500 to 6,600. Over the slow links it was 2,000 to 2,200, and then 2,400 to 2,500.
A firm that keeps making calls still pushes another's out of the newest 100, and that call then waits for the pass, as in the middle column.

## What it costs

These are single runs of a `trial` build. Three nodes with TLS, the worker and a Node.js endpoint over TLS shared 8 cores of a busy machine. The endpoint answered at once, and `concurrency` was the default.

| | No link delay | 30 ms each way |
|---|---|---|
| A backlog of 30,000 calls, each requested once | 4,000 a second | 2,300 a second |
| From the call's transaction to its letter's, at the median of 21 | 67 ms | 568 ms |
| The longest of those | 94 ms | 839 ms |

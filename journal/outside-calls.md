# Calls to other systems

**Decision.** A call is an indexed object, which the TypeScript SDK declares. The worker posts it, and sends the answer to that object, which destroys itself and sends a letter in one transaction.
The nodes know nothing of calls. [The manual](../docs/calls.md) has the rules.

| Option | For | Against | Outcome |
|---|---|---|---|
| A handler waits for the request | The simplest to write | It would hold objects for as long as another system takes, and an audit could not run it again | Not built |
| A letter whose target is an address | Nodes deliver letters already | Nodes would call out, and one slow endpoint would block a line | Not built |
| The worker finds calls in the feed | No index | It would read every transaction, and need a cursor that waits for the slowest call | Not built |
| The worker pages through an index of calls | No cursor, so a restore or a new worker needs no rule. Calls do not wait for each other | Each pass reads every waiting call, so many failing calls delay new ones | Chosen |

## Choices

- **Only an answer ends a call.** A 400 after a request that timed out does not show that the first did nothing, and a 401 or 404 is usually the operator's mistake. So there is no outcome called failed, and an endpoint declines in its answer.
- **The program gives the key.** An id drawn by the SDK would differ when a member sends a request again after a restore, and the endpoint would act twice.
- **A call whose time is up is not made,** even for the first time. A payment that was meant for yesterday should not leave when a worker comes back.
- **The target is checked when the call is made.** A letter that could not be sent would otherwise show only after the endpoint had acted.
- **A page of calls lasts 2 s.** With a slow endpoint, the first version could have made a call minutes after an operator had given it up.

## What it costs

These are single runs of a `trial` build. Three nodes with TLS, the worker and a Node.js endpoint over TLS shared 8 cores of a busy machine. The endpoint answered at once, and `concurrency` was the default.

| | No link delay | 30 ms each way |
|---|---|---|
| A backlog of 30,000 calls, each requested once | 4,000 a second | 2,300 a second |
| From the call's transaction to its letter's, at the median of 21 | 67 ms | 568 ms |
| The longest of those | 94 ms | 839 ms |

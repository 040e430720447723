# The worker

**Decision.** Feeds leave the cluster through a separate process. Its cursor and lease are one object of a small program, so no stored format and no protocol changed.
[The manual](../docs/worker.md) has the rules.

| Option | For | Against | Outcome |
|---|---|---|---|
| Nodes deliver | No other process to run | Every node needs a way out of its network, and the receivers' secrets. A slow receiver takes a node's memory | Not built |
| A worker, with cursors in the catalog | Nothing to install | A new directory command, and a write to the directory each second. A restore keeps the *newest* catalog, so a cursor would point into abandoned history | Not built |
| A worker, with cursors on its own disk | The simplest | A second worker cannot take over | Not built |
| A worker, with cursors in objects | Backups, restores, splits and scopes work unchanged | `hopwire worker install` once, and a transaction for each save | Chosen |

## The problem

A trial as a new user found that nothing called out after a commit. Each user had to write a follower of `/v1/feed`, with its own cursor, failover and handling of restores.

## The lease is no part of the promise

A worker can be paused between its last check of the lease and its request, so no lease can stop a late delivery. The order comes from two other rules.
A cursor is saved only after the sink has taken all up to it, and each batch begins at a place that the sink has acknowledged. So a late batch can only repeat, and the receiver drops it by identifier.

Three things follow from restores.

- Every batch names its era. Otherwise a late batch of the old cluster could pass for news, and a late `restored` could make a receiver undo what followed it.
- A worker checks each page against the eras that it knew when it took the lease. One that lived through a restore could otherwise go on into the new era, and have its successor announce the restore too late.
- A restore may lose the lease object itself, so a new feed on a restored cluster also gets the notice.

A standby only reads the lease until that has run out, because a refused `take` would be recorded for ever.

## Failing receivers

An operator needs to skip one event and not a thousand, so a failing batch is halved, and grows again with each success. That also finds a receiver's limit on bodies, though 413 lowers the size for good, with no pause.
There is no queue of dead events. A gap that nobody chose is worse for a ledger than a feed that stops and raises an alert.

Alerts come from the worker's own metrics, and not from the nodes', which would have had to know of this program.

## Parquet

An export's bytes follow from its two ends, so the periods are fixed by the clock, and a repeat needs no coordination.
The test through a restore found a fault: a period with no transaction has an empty `programs` folder, S3 keeps no empty folder, and the audit refused the download. It now takes that folder as optional.

## What it costs

These are single runs of a `trial` build. Three nodes with TLS, the worker and the receiver shared 8 cores of a machine whose load was 130 to 220. The receiver was Node.js over TLS, and checked each signature and parsed each event.

| | At first | Now |
|---|---|---|
| A backlog of 302,000 payments, of 860 bytes each, to a webhook | 23,000 a second, with 7 s of the worker's CPU | 41,000 a second, with 4 s and 160 MB of memory |
| The same to S3, as 95 MB in six exports | 6.3 s | 7.5 s, or 40,000 a second |
| From a commit's time to the receiver, on an idle cluster, over 100 | 51 ms at the median, and 78 ms at most | 31 ms, and 57 ms |
| The longest delay after SIGKILL of the holder, with the default lease | 9.2 s | 9.6 s |

At first the worker asked for one page at a time, parsed it whole, and asked again after 50 ms. It now uses the client's reader, which fetches pages side by side and waits for news, and it passes each event on unparsed. Those two changes were not measured apart.

One feed has one request in flight, which is what keeps its order. So a receiver that takes 50 ms for a batch of 1 MiB limits it to about 20,000 such events a second, whatever the cluster does. Beyond that, divide the kinds among several feeds.

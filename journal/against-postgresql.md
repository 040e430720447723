# Against PostgreSQL

Somebody who needs Tallyhall today would shard PostgreSQL and commit in two phases. Beating a
careless version of that would prove nothing, so the aim was the version that its own experts would
write. It is in [lab/postgres](../lab/postgres), and one script runs both systems:

```sh
lab/postgres/compare
```

## Results

On `skewed` at 12 shards, one run each, on a 32-core machine that was also building.
That was at `21bc596`. [A later run](history/results-against-postgresql.md), on a quiet machine and with Hopwire at 540 µs,
gave 6.3 times per core without delay and 15.5 with. The reasons below still hold.

| | PostgreSQL | Hopwire | Ratio | The aim |
|---|---|---|---|---|
| No delay: sustained a second | 4,635 | 28,849 | 6.2 | |
| &emsp;Per core | 320 | 1,447 | **4.5** | 8: missed |
| 30 ms links: sustained a second | 221 | 22,008 | 100 | |
| &emsp;Per core | 113 | 1,186 | **10.5** | 8 |
| &emsp;Cold p99 at 111 a second, ms | 142 | 76 | **0.54** | 0.25: missed |
| &emsp;Hot p99, ms | 299 | 77 | **0.26** | 0.25: missed |

**The one aim that is met is met for a poor reason.** With delay, [hot rows](#hot-rows) hold PostgreSQL to
a rate at which its servers mostly idle, and idling is charged to few transactions. On `even` with the
same links it sustained 4,627 a second, or 311 per core. So the fair figure for work done is about four
times, and the hundredfold is what not locking a hot row buys. Eight times would need Hopwire at 390 µs
a transaction, and it spends [about 700](history/cpu-per-transaction.md).

**The aim for p99 assumed a slower PostgreSQL.** This one answers in two round trips and Hopwire in one,
so a half is about the best there is, except where PostgreSQL queues for a row.

**Hopwire is cheap only when it is busy.** At 111 and at 2,314 a second it spent a tenth more CPU than
PostgreSQL did. It also collapsed when builds took its processors: see
[overload](overload.md#at-twelve-controllers-resends-defeat-it).

## What is the same

The driver implements the benchmark's `Target`. So the trades, the open-loop arrivals, the rule for
a sustained rate (99.9% of hot and of cold within 2 s) and the search are the same code for both.

| | PostgreSQL 15 | Hopwire |
|---|---|---|
| Objects | The same firms on the same shard numbers, 4 million rows | 4 million objects |
| Replicas | A primary and two standbys, one in each region | Three, one in each region |
| Saved means | Flushed on the primary and `ANY 1` standby of every shard | Flushed on a majority of every controller |
| Leaders | Shard `n`'s primary is in region `n % 3` | Likewise |
| Clients | In a random region | Likewise |
| Delay | A proxy on every client and replication link between regions | On every link between regions |
| Left behind | A history row for each append, indexed by object, and a receipt | Histories and a receipt |
| CPU | User and system time of every process of all 36 servers, from `/proc` | Of every node |

After each run the driver demands that nothing is left prepared, that money and securities are
conserved, that there is one receipt for each commit, and that the history rows add up to what the
benchmark works out for itself. An extra unit planted in an escrow's balance was caught, and so was
one in its history row.

*Per core* is the sustained rate over the cores that the servers used at that rate. The waits are
compared at half of PostgreSQL's sustained rate, because at its limit any system's p99 is just under
the deadline.

## How a trade runs

1. The coordinator, in the client's region, reads both parties' rates and the order from that
   region's own replicas. It takes no locks and crosses no link.
2. It sends `BEGIN`, one stored procedure and `PREPARE TRANSACTION` to every primary at once,
   pipelined. The procedures read everything again under locks, and change balances by conditional
   `UPDATE`.
3. When all have prepared, it answers. `COMMIT PREPARED` follows, without waiting for a standby.

That is two round trips to the answer: one to the primary, and one from there to a standby. With
30 ms links, three shards and 100 a second, the median was 131 ms. The prototype before the project
took 515 ms, in a closed loop of 256 clients.

**The decision is never logged.** A trade is committed exactly when all its shards have prepared,
and each prepared transaction's name lists them. A logged decision would cost another quorum.

**It is serializable by two-phase locking.** `SERIALIZABLE` would not do, because each server sees
only its own conflicts. Changed rows are locked. Firms, rulebooks and custodians are covered by one
shared advisory lock, which a trigger takes exclusively to amend them. `FOR SHARE` would have
written to every row that is read.

**Hot rows are locked in order,** and the rest in parallel. A 2 s `lock_timeout` and a retry end the
rare deadlock through a cold row. Each region lets three trades at a time go to one hot row, so that
its queue cannot take all the connections.

## What was tried

One run each, on a 32-core machine whose load average was 80 to 100. The runs in one column were
made at the same time. They rank the options, and are not results. The figure is CPU µs for each
transaction on `even`.

| `--scale 0.05 --rate 700` | No delay | 30 ms |
|---|---|---|
| As first written | 3,496 | 2,867 |
| Each shard's three statements as one message of text | 3,504 | 2,996 |
| `commit_delay` of 1 ms | **2,758** | 2,801 |
| `commit_delay` of 3 ms | 2,272 | **2,684** |

A profile put 60% of the time in the kernel, most of it in switching and waking, and no function of
PostgreSQL's above 3.3%. The guess that the client's messages caused that was wrong. The flushes did.
Without link delay the shorter wait is used all the same: a hot row is held through two flushes, so
3 ms would by arithmetic cap `skewed` near 5,000 a second. `--set commit_delay=3000` tries it.

A shard that is only read must vote before the last other one prepares, or else prepare too.

| `--scale 0.1 --rate 400` | No delay | 30 ms |
|---|---|---|
| `--readers hold`: lock first, write nothing | **4,935**, median 7 ms | 4,227, median 203 ms |
| `--readers prepare`: along with the rest | 5,499, median 8 ms | **4,642**, median 152 ms |

With delay it pays a tenth more CPU to save a round trip, since waits are compared there.

## Hot rows

With 30 ms links a row is locked for 60 to 120 ms: a quorum, and the way to the coordinator and
back. So it takes about ten trades a second. The busiest account is in 2.5% of `skewed`, which caps
the whole system at a few hundred a second on any hardware. Its servers are then nearly idle, and an
idle server spends more on each transaction: about 6,000 µs at 100 a second, against 2,200 to 3,000
at 1,500. **That part measures hot rows and little else.** `even` is there for this reason: its
busiest row is in 0.125% of trades at scale 0.2.

A search on three shards and the busy machine passed 308 a second for 5 s, failed 308 and then 261
over 30 s, and confirmed 188. The search retreats in widening steps, so it can understate either
system: read its trials along with its result.

Two remedies were left out. Coordinating each hot trade from its row's region would raise the cap
by less than two times, and make those trades travel further. Splitting a hot balance over many rows
would lift it, but that is a different program, with no single gapless history for the object.

## Where PostgreSQL has the easier job

- The coordinator's CPU is not counted, nor the proxy's. There is no HTTP, JSON or token. Hopwire's
  figure includes all of those, and running the program.
- The procedures are written for these two messages. The coordinator knows every shard in advance,
  and which rows are hot. Keys are 64-bit integers.
- There is no consistent cut across shards, and no read of the past.
- Nothing fails over, and nothing resolves the prepared transactions of a coordinator that died. A
  shard that only holds a read would lose that lock with its primary.
- A refusal leaves no receipt. An order that cannot be found is asked for again, never refused.
- No checkpoint falls within a run, and pages have no checksums.

## Where it has the harder one

- The proxy and the coordinator share the machine with it, as the generator does with Hopwire.
- No huge pages are set aside, since the script changes nothing on the machine.
- Waking a process is dear on a virtual machine, and PostgreSQL does more of it.

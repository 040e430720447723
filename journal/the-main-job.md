# The main job, and its number

## The job

Hopwire exists to settle Tallyhall's trades: 40,000 a second over 60 controllers and 20 million
objects. Each hops between 3 and 5 controllers, reads about 12 objects and appends to 4, and 5% of
them want the same 200 escrows.

The number is **the sustained rate of `skewed` with 30 ms links**: the highest rate at which 99.9%
of hot transactions, and 99.9% of cold ones, settle within 2 s for 30 s, with nothing wrong.

```sh
hopwire bench --workload skewed --scale 0.2 --link-delay 30ms --find-rate --json
```

Beside it stand the waits at a fixed rate, in round trips of the link, and the CPU for each
transaction. [docs/benchmark.md](../docs/benchmark.md) says what the benchmark does. This says why.

## Why not throughput

Throughput hides the very failure that the project is about. These are the first runs on the first
cluster: `--scale 0.01 --controllers 8 --seconds 6 --link-delay 30ms`, so 400 a second and 2 hot
objects. One run each, three at a time, on a 32-core machine whose load average was about 80. They
show the shape of things and are not a baseline.

| Workload | Offered | Settled | Cold p50 | Cold within 2 s | Hot within 2 s | Wrong |
|---|---|---|---|---|---|---|
| `even` | 407 | 394 | 257 ms | 100% | 0% | 0 |
| `skewed` | 406 | 381 | 259 ms | 100% | 1% | 0 |
| `rewrite` | 403 | 384 | 260 ms | 100% | 26% | 0 |
| `tangle` | 410 | 387 | 283 ms | 100% | 0% | 0 |
| `chain` | 402 | 394 | 371 ms | 100% | 7% | 0 |
| `single` | 401 | 2 | | | 0% | 0 |

`even` settles 97% of what is offered while not one hot transaction is in time. So hot and cold are
judged apart. A search at `--scale 0.02 --controllers 6 --link-delay 30ms` on the same busy machine
took 103 s and found 92 a second for `skewed`, where that scale asks for 800.

## Choices in the measuring

None of these was a contest between two builds. Each closes a way in which a benchmark flatters.

- **Open loop, and waits from the scheduled arrival.** A client that waits for its answer slows down
  with the server, and never sees the queue that real firms would build.
- **What never settles waits for ever.** Leaving it out would reward giving up on hot transactions.
- **The settled rate counts answers that came inside the window.** In one collapsed run at scale 0.2,
  18,125 of the window's requests settled in the end, most of them in the drain. Counting those
  would have claimed 2,266 a second. The rate in the window was 216.
- **The generator's lateness stays in the waits,** and is reported. Its timer ticks every
  millisecond, and the median lateness was 1.1 ms. That matters only with no link delay, and is the
  same for every version. The generator used 76 µs of CPU a request at 6,000 a second, so a thread
  for each 2,000 a second is about 15% busy. When the machine is saturated it is late all the same
  (p99 56 ms in that collapsed run), and says so.
- **The generator keeps a record of each request and nothing else.** Figures, timeline and check are
  functions of those records, so they cannot disagree. The price is about 60 bytes a request, or
  under 2 GB for an hour at 8,000 a second.
- **Clients stay in their region.** On one machine only the links between nodes are delayed. A client
  that picked the leader, wherever it stood, would get a wide-area trip for nothing.

## Choices in the traffic

- **A firm's objects share a controller,** as `@` invites. So in `skewed` one controller starts a fifth
  of all transactions. Spreading a large firm over desks would be kinder, and would hide that.
- **All firms have 5,000 objects,** whatever they send, so that one load serves every workload. The
  cost is that the largest firm's ordinary accounts are warm: by arithmetic, each is in about 0.6
  transactions a second at scale 0.2, and 3 at scale 1. They count as cold.
- **The busiest account counts as hot.** At scale 0.2 it is in more transactions than any escrow.
  That makes 7.4% of `skewed` hot, of which 5 points are the escrows.
- **No fee account or counter is shared by accident.** Commissions go to a broker's ordinary account,
  levies to the trade's escrow, and an order takes its name from the request. Firms and rulebooks are
  read by many and written by none.
- **A purchase takes only an order whose offer was acknowledged a second or more before.** No answer
  depends on a request in flight, so every refusal is either planned or wrong. It also keeps a
  purchase from racing its own offer to a follower, which would heat cold objects. Orders that were
  loaded are never bought, so a cluster can be run again without loading.
- **A planned refusal comes after all the reads.** One that failed at once would be a cheap 1%.
- **In `chain` both parties share the first controller.** Otherwise the request would name a second
  one in advance. It takes 15 reads, not 12, because eight of them are the chain.

A test runs every workload on the real VM and counts reads, visits and appends. It found two
mistakes before any cluster ran. The chain from a controller to itself named one custodian twice.
And the planned refusals failed with `escrow_full` and not `insufficient_funds`, because a levy too
large for any account was also too large for the escrow.

## Choices in the check

Summing all balances at a cut was the obvious check. It would read 4 million objects after a short
run, would not say which transaction was at fault, and would pass two errors that cancel, or a
transaction that vanished whole. Instead the benchmark works out each request's appends for itself,
and compares them with the difference between neighbouring entries. That also lets several
generators each check their own requests, and covers those that never got an answer.

I expected to need a batched read route. Plain pinned GETs read 275,293 histories in 0.9 s, so there
is none, and no sampling. The check does not read objects that no request named, so it would miss a
stray append to one of those. That is an audit's job.

Each of its rules has a test that doctors a faultless record. One more test changes the fees in a
real cluster behind the benchmark's back, and sees it fail.

## Loading

Objects are opened through the public API, 250 to a transaction. Scale 0.2 with 30 ms links loaded
its 4,001,068 objects in 21.6 s, on the same busy machine. Scale 1 has not been tried.

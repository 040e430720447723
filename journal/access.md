# Access

## The problem
The first version had one token and no encryption. Four thousand rivals are to share a cluster, and
the checks may cost a tenth of its rate at most. [The threat model](../docs/threat-model.md) says
what holds now. The options below were weighed by argument, not built, unless they have numbers.

## Where a token is checked
| Option | |
|---|---|
| Ask the directory on each request | Every transaction would pass through one group |
| Signed tokens | A signature check for each request, and revocation needs a list on every node anyway |
| **Hashes in every node's catalog** | One BLAKE3 hash and one lookup. The copy can be stale |

The catalog's listing travelled whole on each change. Credentials now carry the version that last
changed them, and a node asks for those after its own: with 4,000 firms, a revocation is under 200
bytes beside the listing. A credential can only lose power, so commands need no ordering. The price
is that none can be forgotten, hence the limit of 200,000.

**How stale can a copy be?** The first idea was a second lease, renewed by the directory's bulletins.
A directory replica that is itself cut off sends bulletins too, and a paused node reads old ones when
it wakes, so that needed majorities and round trips: the clock's whole argument again. So it *is*
the clock's. A reading ends at a ceiling in the directory's log, at most 6 s ahead, and its bulletin
names the catalog's version. A node that can tell the time therefore knows of every change older than
6 s. At first it then got 2 s to fetch it, which [let a revoked token in](the-age-of-a-catalog.md) at a node
that had been away. Now a copy's age counts. Handlers believe the event loop's word for 1 s. No message was added,
and little availability lost, since a node without the time could serve nothing anyway. The exception
is diagnosis: locking operators out of `/v1/cluster` whenever the directory is down would be absurd.

A token used straight after it was issued would get a 401 until the next poll. So an unknown token
makes the node ask the directory, ten times a second at most.

## Whose an object is
| Option | |
|---|---|
| The name after `@` | Free, but it ties ownership to placement, and nothing could change hands |
| A `canRead` handler in the program | The most general, but it runs the VM for every entry of every read |
| **A field marked `@owner`** | The host reads it from the stored bytes, at any cut |

It has one owner and no public objects: a firm cannot read the rulebook that it trades under.

Tallyhall used to check the owner itself. That cannot hide anything, because the host says
`not_found` before a handler can say `forbidden`. So the check of the addressed object moved into the
VM, where an audit repeats it. Messages are the operator's unless marked: a forgotten mark shuts a door.

Filtering a page of history by owner was not enough. A new owner's first page could be empty, which
means "the end", and skipping ahead would take a time that shows a stranger the history's length. So
the owner at the cut is checked first, in one read, and only then are others' entries skipped.

## What a review of Tallyhall found
Its test said that a member moves only its own money. Reading it as a rival found three ways round:
- **A buyer could take from the seller.** The buyer names the escrows that guarantee a trade, and both
  sides paid each a levy. Naming its own escrow four times took four levies from the proceeds. An
  order now says how many levies it shares, none by default.
- **A firm could use up another's ids**, as orders or escrows, and ids are never reused. The refusal
  also showed which were taken.
- **A firm with no money could read an escrow's headroom.** The levy was added before the sender was
  debited, so `escrow_full` or `insufficient_funds` answered one question of a binary search, free.
  The sender's own checks now come first. Each "it fits" costs the amount; a cap cannot hide more.
  That was not enough: [running out of fuel](free-questions.md) is a refusal too.

## Crowding
A cap on connections lets whoever comes first hold them all, and an idle HTTP/2 connection has no
timeout. Making room by closing the oldest of the largest holder needs no tuning. Room for open
requests had the same flaw: about 530 stalled bodies from one firm would have filled a node. A firm may
now hold only as much as it leaves free, and a large answer keeps its room until the client has read it.

## What it costs
**The aim of under 10% is missed:** [the last figure](history/measurements-of-the-old-node.md#what-tls-and-the-later-features-cost) is about 11%.
[What TLS costs](what-tls-costs.md) takes that apart.
[Offered 35,000 a second](history/measurements-of-the-old-node.md),
as a stand-in for the sustained rate, `--tls --members` settled 9%, 39% and 23% less than plain, on a
host that was short of CPU. The earlier figures below had promised better. They are of CPU for each
transaction, on 32 cores with a load average of 40 to 135.

Running the variants one after the other gave from 5% less to 33% more, following the load: a starved
node makes larger batches, and looks cheaper. Running them at the same time is fairer:

| `hopwire bench --workload skewed --scale 0.02` | Plain, µs | `--tls --members`, µs | |
|---|---|---|---|
| `--rate 6000 --seconds 8 --accept-overloaded`, load 40 | 767, 918, 931 | 803, 964, 955 | +4.7%, +5.0%, +2.5% |
| `--rate 1500 --seconds 10`, load 66 to 119, 8 runs | 615 to 1,968 | 597 to 2,259 | median 0%, from -4% to +15% |

A ninth run is left out of that row. With the machine starved, the TLS cluster collapsed to 281 a
second while the plain one beside it reached a p99 of 2.4 s. Why only one fell is not known.

`perf` on the TLS nodes put 3.5% of 18,000 samples in rustls and ring, and under 0.1% in the functions
that check tokens (the hash is not among them). A turn's messages to one peer were already one write,
so they are one record for each 16 KiB. The raw clock needs three readings for one; all reading of
clocks is 0.9%.

## Looking again: the cost was in the handshakes
The machine had a load average of 50 to 130 throughout, so only shares of CPU are given.

**Requests.** `perf` at 9,000 a second on six controllers put 3.7% of all samples, the generator's
included, in rustls and ring. With three controllers in overload it was 2.4% of the nodes', and 1.3%
more in copying. Checking tokens was about 0.2%, so a cache of them has nothing to save. Members
share the generator's connections, and always did. A turn's messages are already one record.

**Handshakes.** The same profile showed big-number arithmetic that only P-384 uses. Nobody had chosen
that curve. It is `rcgen`'s default for keys, and rustls ranks it first for the exchange, whatever
the order in its provider: putting X25519 first only added a retry, and so a round trip. It has to be
left out. CPU for one mutual handshake, both ends, in memory, 200 at a time:

| Certificates | Exchange | Two runs, µs | |
|---|---|---|---|
| P-384 | P-384 | 9,499, 9,115 | As it was |
| P-256 | P-384 | 2,690, 3,432 | |
| P-384 | X25519 | 4,764, 4,030 | A cluster whose keys were made before |
| P-256 | X25519 | 617, 563 | |
| **P-256** | **X25519** | **527, 529** | No session tickets, which diallers never used |
| Ed25519 | X25519 | 434, 433 | With AES-128. Browsers would refuse the console |

The price is 128 bits of security for 192. The 12,000 dials of a cold cluster of sixty controllers
come to 6 s of CPU where they were 110, by arithmetic: that cluster was not started again. Each run of
the benchmark also opens a connection from every thread to every node, some 600 at 35,000 a second,
just as its load begins. That may be why the overloaded runs began behind. It is a guess.

AES-128 would save 0.06 µs on a record of 1,500 bytes, of 0.94, so AES-256 stays. The Rust client now
reads its socket 16 KiB at a time, as nodes do. That was not timed apart.

**Measuring it.** What settles in overload is the noisiest figure there is. `lab/measure/cost`
compares CPU below the limit, and then walks each cluster up and down a staircase of rates, in turn.
One short trial on the busy machine (`--scale 0.01 --controllers 3 --rate 6000 --pairs 1`) gave +0.2%
for the servers' CPU, +9% for the generator's and 9% less rate. The two clusters' CPU differed by up
to 22% in its other pairs, so that shows only that the script works.

## Seen to fail
Each of these was done to the code, and failed the test named for it: a route without a decision, a
route with a looser rule, no expiry, no limit on staleness, no check of the owner in reads, no check of
the seat in a certificate, no dismissal of connections, and no share of the room for a firm.

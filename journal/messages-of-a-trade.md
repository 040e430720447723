# The messages of a trade

**A turn's requests to one leader travel as one message, and so do its reports to one gateway. A hop's memory patch is made with AVX-512 where there is that.**
Bundles save about 5 µs of a trade's 280, and 0.3 KB of its 5.1. The patch saves about 3 µs more on some processors. The aims of 240 µs and 4.5 KB are missed.
A hop is as large as it was, so a trade still costs more in a larger cluster.

| Change | Its own gain in µs a trade: the median, and the mean ± its error | Bytes | Kept |
|---|---|--:|---|
| Bundles of requests and of reports | 5.4, and 7.5 ± 1.5 | 280 fewer | Yes |
| Rows of 64 programs for 16, and a thread for each 32 that wait, for each 8 | 4.8, and 3.7 ± 1.6 | The same | [No](#longer-rows) |
| A hop's memory patch is made and applied with AVX-512 | [See below](#the-memory-patch) | The same | Yes |
| All of a node's sends go to one gateway, and not to two | 4.1, and 4.1 ± 0.5 | The same | [No](#one-gateway) |
| A bundle of 4 or more requests goes straight to a far leader, with no relay | -0.3, and -1.6 ± 1.1 | 120 fewer | No |
| The same for 12 or more | -0.1, and -3.4 ± 1.9 | 65 fewer | No |
| A row of programs hands its messages to the links once, and not after each | 0.4, and 0.4 ± 0.8 | The same | No |
| Ids, names and keys that are ASCII skip the check for UTF-8 | -2.2, and -1.3 ± 0.8 | The same | No |

## Method

One release build had a switch for each row, and its nodes threw the next switch at every second, in a changing order. The commit is "Try switches on a trade's messages and programs".
The machine was a quiet AMD EPYC VM with 32 vCPUs. Ticks were held at 8 ms, as in a full cluster, and the data was on a RAM disk.

    lab/measure/switches target/release/hopwire 45000 79

That runs `hopwire bench --scale 0.05 --controllers 12 --link-delay 30ms --members --tls --bulk`. It reads the workers' CPU time over the last 0.8 s of each second,
and compares it with the median of that round of nine. Five runs gave 39 rounds. Their trades took 269 to 295 µs in all, of which the workers took about 206, and no check found anything wrong.

Two switches changed nothing on that machine, and so show the noise. Their gains were -0.1 and 0.0 by the median, and -2.5 ± 1.7 and -0.2 ± 0.7 by the mean, which a few slow seconds move.
**None of this was measured at the sustained rate,** where queues are long and turns are full in any case. So the gains there may be smaller.

## Bundles

A trade sent 15 messages between nodes, and now sends 4.7 at 45,000 a second. Most of the 15 were a few dozen bytes, and each was framed, checksummed, relayed and posted to its task by itself.
Each seal and each outcome also brought the other participants' log positions, which the gateway read under a lock and the leader entered in a tree.

A task's `Outputs` now adds a request or a report to the last message of the same turn that goes the same way. The first goes as it always did, so a quiet node sends no bundles and nothing waits for one.

- **The positions go once,** as the latest that any member came with. A leader notes them before it judges a member. A replica that does not lead gives them to each seal and outcome that it passes on.
- **A bundle has no payer,** so it is kept under 12 KB by an estimate. That is below the size from which a message counts against a member's memory. A larger request goes by itself.
- **The models are unchanged.** They let messages be lost, repeated and overtaken in any way, which includes those that are lost or arrive together.
- **The simulator checks its assumptions on each member.** While a fault is aimed at one step of the protocol, it sends the members one by one, in the bundle's order.

Two tests of a lost coordinator assumed that seals go to the two participants in turn. With bundles one participant is ahead of the other, and 3,520 transactions committed where they expected 3,500.
They now count the seals that each participant has logged, and demand the same outcomes. A third test crashes the coordinator while one participant is many seals ahead.

Two tests of stepping aside failed because the simulator charged a turn for each message, so bundles made its overloads lighter. It now charges for each member.

A lane's test failed too, with an append that took 620 ms beside a firm that has no room for letters. Its limit is just that, and without bundles seven seeds gave 600 to 620 ms, so it had passed by chance.
With bundles they gave 600 to 700. The slowest append fell twice: once behind a batch with that firm's letters, and again with letters that came next, since one refusal barred nobody.
Our first mend returned the firm's letters from the batches behind as well, and changed no figure. Now a refusal also bars its poster for one vote, and six seeds give 560 ms. Seed 2 still gives 650, which was not traced.

We expected a large bundle to be cheaper without its relay. But a relay passes a bundle on without decoding it, which costs no more than the writes that it spares.

## Fewer threads

The two largest gains beside bundles both come from doing the same work in fewer, fuller turns. Savings of instructions, as in the table's last two rows, did not show at all.
We suppose that a thread which comes to help spends its time fetching code and tables from another core's cache.

### Longer rows

A row of programs ends after 16 jobs or the fuel of 15 trades, and the queue asks for a thread for each 8 jobs that wait. "Run cheap programs in longer rows, on fewer threads" made each four times as much.
The simulator then showed its price. Programs got more of an overloaded node, and the work that was under way got less.

| Settled in 3 s, by `an_overload_beside_a_weak_machine…` | Seed 1 | Seed 2 | Seed 3 |
|---|--:|--:|--:|
| Before | 7,488 | 7,210 | 7,268 |
| With bundles | 7,322 | 7,216 | 7,636 |
| With bundles and rows of 64 | 4,365 | 3,009 | 3,805 |

So it was taken out again. Asking for fewer threads was not the cause, and may be the half that gained. It was not measured by itself, so it went too.

### One gateway

A node with five threads has two gateways. With one, its bundles are fuller and it has half as many turns. But a gateway takes about 30 µs of a trade, on one thread at a time.
At 100,000 a second on six nodes that would be half of a core, on a machine whose threads already wait for cores, and a gateway's queue makes admission hold work back.
Each gateway also has its own room for open transactions. So this needs a trial at the sustained rate first, with that room doubled.

## The memory patch

Both loops took a byte at a time, for as many bytes as differ in a block. With AVX-512 VBMI2, one instruction gathers those bytes and one spreads them again. The patch itself is the same, so nodes need not be alike.

The quiet machine lacks those instructions. So this comes from two profiles of `trial` builds on a shared Intel Xeon, at 16,000 and 6,000 a second. Making and applying a patch took 5.6 µs a hop before, and 2.8 after.
Two functions beside them, which did not change, took 7.2 and 6.5 µs a trade. No gain was shown in a whole trade's CPU, since that machine was too noisy.

## Where the time goes now

This is a profile of the release build at 50,000 a second, on the same machine, with bundles. A trade took 310 µs while it was profiled. The rows overlap a little, and leave out the stores and HTTP/2.

| Part | µs | Of which |
|---|--:|---|
| Replicas' turns | 92 | Applying 28, judging 19, packing and unpacking entries 15, prefetching 13 |
| Programs, and sending them on | About 65 | The program's own code at most 12, reads 12, making and applying patches 4 |
| Reading from peers | 23 | Decoding 14, of which hops 5.6, prepares 3.9 and results 2.1 |
| Gateways' inboxes | 19 | Taking a result 9, counting reports 6 |
| Writing to peers | 14 | Encoding 6 |
| Sends in bulk, without HTTP/2 | 14 | JSON 6 |

## What was not built

These are estimates from that profile, and from reading real hops.

| Idea | It could save | Why not |
|---|---|---|
| Fetch the objects that a call's arguments name, and run the whole program at its gateway | 6% of the CPU, and nearly half of the bytes | Hopwire is required to move the running program to the data, and no ordinary trade would move any more. [A rough trial](a-transactions-cpu.md#fetching-in-place-of-hopping) also gained nothing |
| A program takes along what its arguments name on the node that it leaves, so that it need not come back | 1% and 0.5 KB, on six nodes | With more nodes in a region a program seldom comes back, and it would only pay for the search |
| Compress each write to a link | Perhaps half of the bytes, for about as much CPU as it saves | Two hops of one message are mostly the same bytes. But a hop has a member's own arguments beside the objects of others that its program has read, and the member can repeat it at will. So its length would tell a watcher of the link far more than a log entry's does |
| Seals and commits as lists in the log | Under 1% | Each must still be applied by itself, and compression already removes what repeats. It would be a new stored form, which must be read for good |
| A result without its leased claims | 0.1 KB | The gateway needs them if the leases run out, and if it hands the transaction to a lane |
| A result without its invocation, or a hop with its arguments once | 0.1 and 0.2 KB | Each needs a second layout of a program in flight, for under 0.3% of the CPU |
| Prepares that are judged in place | 2% | As [before](cpu-of-a-trade.md#what-was-not-built). Encoding, decoding and writing the vote now take 8 µs together |
| A cheaper request for each trade | Little | With a `trial` build at 14,000 a second, the HTTP threads took an eighth of the CPU that nodes and generator used, and the generator a tenth. About half of each was inside `h2`, `hyper` and TLS |

## Other traffic

`rewrite` at 2,000 a second ran with and without these changes at the same time, on eight shared cores. The workers took 853 µs a trade for 863, ± 13, and the hot median wait was 385 ms for 393.
Tallyhall in TypeScript, a request for each trade and clusters of more than six nodes were not measured.

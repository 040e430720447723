# Serving clients

**Clients speak plain HTTP/2 and JSON, through one router, to a few threads that do nothing else.** The aim was
45 µs of CPU for a request. That is met once a thread takes about 5,000 to 10,000 a second, and missed below that.

| Option | µs a request, against the plain way | Verdict |
|---|---|---|
| **The plain way**, at 2,000, 5,000 and 15,000 a second on one thread | 112, 68 and 32 | Kept |
| Hash the token once, and count waits without a lock, at 10,000 | 40.9 for 41.7, which is noise | Kept: it is one lock fewer |
| Take sends past the router, straight to their handler, at 10,000 | 38.8 for 40.9 | No. 2 µs does not pay for a route outside the table of rules |
| Look at the sockets only once a millisecond, at 2,000, 5,000 and 15,000 | 99, 60 and 32 | No. It adds to every wait, and saves nothing at the rates that matter |
| Half as many threads | Not run. By the first row, up to 25 less at half load and little at full | No. One thread is full at 35,000 a second, and in an overload it must also refuse |
| Many sends in one stream | 53 for 62, on the earlier design | [Built, and taken out](#a-batched-protocol-built-and-taken-out) |

These are medians of three to seven runs of the real handlers, with 4,000 members and a trade's arguments, in front of
a stand-in node that answers after 70 ms. Each pair ran side by side, without TLS, on a 32-core VM at a load of 20 to 95.

## Where the time goes
We guessed that the handlers were dear: their locks, the router and the tree of JSON. At 10,000 a second, HTTP/2
takes 26% of the thread, the kernel 25% and copying 7%. Our own code and the router take 6% each, and JSON 3%. No function takes more than 4%.

What does move the cost is how busy the thread is. One that wakes for a single request pays for the wake-up, and most likely finds
its caches cold. Real clusters show the same. Three nodes with one such thread each (`hopwire bench --scale 0.02 --controllers 12
--nodes 3 --node-threads 4 --link-delay 30ms`) spent 89 µs on each request that was offered at 6,000 a second, and 41 to 47 at 15,000, on a
machine too busy to settle them all. So the cost falls just as the node comes to need its processor.

A request takes a few node-wide locks, each for a look-up or a counter: its caller's entry in the admission queue, and
the count of memory. They have not been measured with more than two threads in a node.

## The queue in front of admission
The node decides how much to admit, and gives one threshold. A request that does not pass it waits behind its caller's
others for up to a second, unparsed, and is then refused. Each controller used to have a threshold of its own, each caller a queue for each, and
a table remembered which controller had sent a request back. All that went with admission's move to the entrance. The price is that
a caller's work for an idle controller now waits behind its work for a full one. [Overload](overload.md) has the reasons for the rest.

## Earlier work, when each replica was a process
The figures from here on are from one 32-core Intel VM that builds kept at a load of 50 to 130, with the runs
given priority on 16 or 32 cores:

    hopwire bench --scale 0.02 --controllers C --link-delay 30ms --rate RATE --seconds 7 --warm-up 3

with scale 0.05 for 12 controllers. CPU is from each thread's `schedstat`, in µs a transaction over all
nodes. Packets are from `ss`, and system calls from `perf stat`. Each figure is one run, and **the same
run twice differed by up to 15%**, so counts and shares within a run say more than times do.
Every run was checked, and none was wrong.

## Two writes for each request
I had expected window updates and pings. But hyper gives the connection a request's body only after
the headers have gone. The node woke twice, and TCP acknowledged the second packet at once. Now the
client lets ready tasks run before each write (`client/src/unhurried.rs`). With 6 controllers at 8,000:

| For each request | Client's packets: data, bare | Node's: data, bare | In all |
|---|---|---|---|
| Before | 1.86, 0.21 | 0.74, 0.82 | 3.6 |
| After | 0.94, 0.21 | 0.75, 0.30 | 2.2 |

Before, a client made 1.8 writes, 0.8 reads and 1.05 waits for each request. Over loopback the saving in
CPU is within the noise. It is kept for real networks, where it has not been measured. The bare packets
that remain are most likely delayed acknowledgments, since an answer takes longer than Linux's 40 ms.

## A thread for clients: kept
It serves sockets, TLS, HTTP, JSON and tokens (`server/src/http_threads.rs`).

| Controllers, rate | Clients served by | Replicas' threads | Clients' threads | All | Busiest replica's thread | p50 / p99 ms |
|---|---|---|---|---|---|---|
| 12, 28,000 | The replica's thread | 463 | | 531 | 22.4 | 115 / 418 |
| | **Their own, resting as it does** | 380 | 82 | 526 | 18.1 | 112 / 230 |
| 12, 36,000 | The replica's thread | 378 | | 423 | 16.7 | 114 / 194 |
| | **Their own, resting** | 311 | 62 | 421 | 16.7 | 115 / 198 |
| | Their own, never resting | 383 | 102 | 538 | 19.5 | 123 / 406 |
| 6, 4,000, twice | The replica's thread | 1,406, 1,268 | | 1,817, 1,665 | 99, 88 | 72, 70 / 114, 98 |
| | **Their own, resting** | 1,312, 1,130 | 194, 179 | 1,963, 1,705 | 88, 74 | 72, 69 / 94, 95 |

It takes a sixth off the average replica's thread. That costs nothing under load, and perhaps 5% on a
cluster that is half idle. The busiest replica gains less, because clients already spare it. **A higher
limit was not shown**: 3 controllers that were offered 32,000 settled 24,246 without it and 24,913 with.
It has not run on 2-core machines.

Three things came with it:
- **Answers stopped sharing packets**, 0.97 each for 0.14. Tokio runs a task woken from another
  thread, then all that it woke, before the next such task. Told to prefer them, it gave 0.04 to 0.07
  at 30,000 a second, where one thread gave 0.16 to 0.18.
- **An answer could overtake the catalog** that its turn published. Answers now leave last.
- **A stuck replica would have answered pings**, and clients would have waited on it for their whole
  timeout. So the clients' thread stops within 200 ms of the replica's.

## A batched protocol: built, and taken out
`POST /v1/pipeline` kept one HTTP/2 stream open, with a line of JSON for each send and each answer.
Every line had its token, its place and its admission checked. The Rust client opened one in the
background after eight sends to a node in a second, and no send waited for that.

| Controllers, rate | | Servers, with one thread | Clients' threads, when apart | Generator |
|---|---|---|---|---|
| 12, 28,000 | Requests | 531 | 82 | 63 |
| | Pipeline | 535 | 63 | 53 |
| 12, 36,000 | Requests | 423 | 62 | 61 |
| | Pipeline | 464 | 53 | 53 |
| 6, 8,000 | Requests | 996 | 174 | 100 |
| | Pipeline | 969 | 129 | 81 |
| 3, 16,000, twice | Requests | 400, 368 | | 52, 47 |
| | Pipeline | 354, 341 | | 32, 30 |

It saves about a quarter of the cost of serving clients, which is 2 to 4% of the servers on the headline's shape,
and about 10% where a few connections carry everything. It saves no packets: with many nodes, sends
seldom meet on one connection, so there is nothing to batch. Two fifths of the clients' thread is
the kernel, and stays. It helps only a caller that is busy under one token, and takes nothing off the
replica's thread once clients have their own. That did not pay for a second way in, with its own limits
on memory. It is in the commit "Carry a busy caller's sends down one HTTP/2 stream", with its tests.

## The generator
Its own code is 2% of its profile. The kernel is 40%, and HTTP/2 and Tokio 30%. At 8,000 a second a
request cost 100 µs on four threads and 55 on one, at the same median wait. So beside its own cluster it
now has a thread for each 4,000 a second and not 2,000. That also halves the connections, which the
servers may find cheaper; `--threads` gives the old number. The table at 4,000 and those for 12
controllers were made that way. It also reserves room for its records at the start, so that it never
stops to move a gigabyte.

## Checking a long run
An hour at 8,000 a second gave no percentiles. The report came after the check, and the check made a
GET for each object, which would have taken half an hour. Now the figures come first, and the check
streams each controller's record, as the audit does.

- **The change feed** was not used. It merges all controllers on one node and renders JSON.
- **Giving each generator a third of the controllers** would read everything once and not three times.
  But only a generator knows what its clients were told, and generators do not talk. So each reads
  every controller, from its own region's replica, which also checks all three replicas.
- **Records are left out** (`entries_only`), since the check wants none of them.
- **A page names the start of the next**, so pages come one to a round trip. The check cuts time into
  slices of about eight pages, and reads three at once from each replica.

Three generators, 6 controllers, 3.25 million entries, all on 16 cores of a machine at a load of 90:
each generator took 2.5 to 2.9 s and 1.7 µs of CPU an entry, and the replicas 0.9 µs an entry served.
One generator alone checked 4.5 million entries in 2.2 s, at 2.4 and 1.5 µs, and with priority 6.1 million
in 1.7 s, at 1.4 and 1.0 µs, both within 930 MB. Only 16 controllers' objects are in memory at once.
**No run of tens of millions has been timed.** Ten minutes at
full size leave about 116 million entries, which by these rates is 160 to 280 s of one core on each generator.

With a bug planted that dropped the adds of one transaction in 2,003, a run of 7,080 requests was
found wrong three times: two acknowledged requests were not whole, and securities were not conserved.

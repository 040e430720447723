# The replica's data path

**A replica keeps its attempts and objects in tables of slots, leaves a vote's body as the log has it, and prefetches each step for a whole batch.**
That took its work from about 156 µs a transaction to 105, over three replicas. We had hoped for 50, so the aim is missed.
[A cheaper replica](a-cheaper-replica.md) goes on from here.

| Each change, on top of the last | Round 1 | Round 2 | Round 3 | Its own gain, µs | Verdict |
|---|---|---|---|---|---|
| Before | 144 | 158 | 153 | | |
| 1. Attempts and members' bytes in hash tables, and not B-trees | | 152 | 148 | 6, 5 | Within the noise. Kept, since 4 needs it |
| 2. An append's object is looked up once, and its slot kept | 140 | 163 | 139 | −11, 9 | None that shows. Kept, since 4 needs it |
| 3. A vote stays as its bytes, and its record is copied undecoded | 129 | 147 | 141 | 11, 15, −2 | Followers gain 4 to 11, and judging loses 3 to 6 |
| 4. Applying prefetches each step for 64 commands | 98 | 124 | 112 | **32, 23, 28** | Most of the gain |
| 5. The leader's tables are slots too, and judging prefetches | | 102 | 109 | 23, 3 | Judging itself gains 14 and 8 |
| Huge pages: `_RJEM_MALLOC_CONF=thp:always` | | 99 | 94 | 3, 15, and 15 in another pair | Not made the default: its cost in memory is unmeasured |

The five are `bba85696`, `d19c7f08`, `5332f27c`, `e04a9133` and `5564fdc0`, after `06d8870d`.

The joined tree sustained about 38,000 transactions a second on 32 cores, at 646 µs of server CPU each, and the aim is under 200.
The replicas' work was the largest part of that.

## The profile before

This is a release build of `7e631c65`, on four cores of a heavily loaded AMD EPYC VM, with its data on a RAM disk. It is one run, of 14,057 samples,
so a row of 20 µs is good to about 1. Waiting for memory is dearer here than on a quiet machine, so trust the shares more than the sums.

    hopwire bench --scale 0.02 --controllers 12 --nodes 3 --node-threads 2 --link-delay 30ms --members --tls --rate 3500

`lab/measure/stages` made the table, and says how. The last three columns are parts of the first.

| Stage | µs | Kernel | Allocator | Copying |
|---|---|---|---|---|
| All | 648 | 113 | 34 | 45 |
| HTTP, TLS and JSON | 88 | 13 | 6 | 6 |
| Applying | 68 | 2 | 2 | 4 |
| Gateway | 50 | 1 | 5 | 6 |
| Judging | 42 | 1 | 2 | 2 |
| Peers' sockets and TLS | 41 | 22 | 4 | 2 |
| Raft | 39 | 1 | 2 | 1 |
| Running programs | 38 | 1 | 2 | 4 |
| Scrubbers | 36 | 21 | 0 | 1 |
| The log's thread | 29 | 15 | 1 | 2 |
| Routing and scheduling | 27 | 1 | 0 | 1 |
| Appending to the store | 23 | 5 | 1 | 4 |
| Encoding and decoding messages | 23 | 1 | 4 | 4 |
| Waking workers | 22 | 18 | 0 | 0 |
| Compressing, indexing | 22 | 6 | 1 | 2 |
| Programs' reads | 19 | 0 | 0 | 0 |
| The rest of a replica's turn | 18 | 0 | 1 | 2 |
| Looking ahead | 18 | 0 | 0 | 0 |
| Decoding entries | 17 | 0 | 3 | 2 |
| Hash chains | 9 | 0 | 0 | 1 |
| Other | 7 | 3 | 0 | 0 |
| Encoding entries | 6 | 0 | 1 | 1 |
| Forgetting outcomes | 5 | 0 | 0 | 0 |

**The data path is 207 µs, or a third:** applying, judging, appending, reads, looking ahead, decoding, hash chains, encoding and forgetting.
So even a free data path leaves 440. The aim needs every large row halved, or better.

- **Three nodes hide the hops.** Each has a replica of every controller, so no program is suspended. The headline has six nodes.
- **Fixed costs loom large at this rate.** The scrubbers' 36 µs would be about 7 at 38,000 a second on six nodes. Raft, the log's thread, sockets and waking are
  paid mostly for each batch, and batches here should be about a tenth of the headline's.
- **The scrubbers allocate a buffer for each read.** They cause over half of all page faults, and most calls of `madvise`: about 15 µs together.
- **HTTP is the largest row.** Of it, 32 µs is `h2` reading and writing frames, and 38 is axum's routing with the handler.
- **The gateway** spends 21 µs on reports, of which there are eight for each transaction, and 14 on a program's result.
- **In applying, nearly all is looking things up:** two B-trees of attempts, a table of proposals by the object's text, and a B-tree of members by name.

## The yardstick

    cargo run --release -p hopwire-controller --example data_path -- 20000 3

It gives 36 real replicas, on real stores, their turns in one thread. They hold a million objects, and settle 20,000 trades in each simulated second,
drawn afresh in each run. A trade appends to four objects and reads about six more, and firms are drawn by Zipf 1.12. At the end every replica's
balances and receipts are checked against the books, and its heads against its peers'. No run found anything wrong.

It counts the thread's CPU time, Raft's included. The machine's load was 200 to 300, and the old build took from 144 to 173 µs as that changed.
So the builds of a round were started together, on the same cores. Even so the stores' jobs, whose code is the same in all, took from 30 to 41 µs
within one round. **Read a difference under 10% as none,** unless every round shows it.

| µs, in rounds 2 and 3 | Reads | Judging | The leader's applying and the rest | Two followers |
|---|---|---|---|---|
| Before | 16, 15 | 34, 33 | 39, 38 | 70, 68 |
| After | 15, 16 | 23, 25 | 23, 25 | 41, 43 |

It leaves out what threads cost. In a node a replica moves between cores, and its prepares were decoded on another. It has no lanes, leases or letters,
and it was run at one rate only. A thinner batch has less to overlap, and the cost of looking ahead then is unmeasured.

## The design

- **`crates/slots`** has one table for all of these. Its index is the one that the heads had, which they now share. A row never moves, so a vote keeps
  its objects' slots. `hashbrown` cannot be told to prefetch a bucket, and moves its rows when it grows.
- **Order.** A table is walked in the order of its rows, which owes nothing to the process's hashes, so a seed still repeats. Checkpoints, a new leader
  and a restore sort the attempts first.
- **A prefetch is now an instruction,** which takes one `unsafe` line for each processor. It was a load that was thrown away, and a load must finish
  before what follows it can retire. The line for ARM has not been compiled.
- **A vote's body is a slice** of its entry, or on a leader of a 16 KB chunk. One vote in doubt would keep a whole entry alive, so any that is pending
  at two sweeps in a row is copied out.
- **A body is checked once,** when it is read, as far as its framing and its ids. So the readers of those cannot fail. A claim that does not decode is
  found at its commit, and no longer when its entry is unpacked. A record that does not decode is found only by whoever indexes or reads it.
- **The leader reckons a record's charge,** and logs it, since followers no longer see its fields.

Votes are encoded anew, in the log and the checkpoint. `FORMAT` stays 17, which has not been released, so **a disk that an earlier build of 17 wrote must not be given to this one.**

## What was checked

Seeds 0 to 69 pass, and so do the simulator's 595 tests outside `seeds`, the store's 106, and the fuzzer of forged commands. Each of the six new tests
failed with a planted bug. `hopwire restore` proves the crashed folder of format 12 whole, but the cluster that it made was not started.
The 24 tests of `restores` and `frozen`, which read pending votes from stopped disks, pass on real processes.

## A test that changed with it

`two_busy_controllers_that_share_their_nodes_are_parted_and_then_left_alone` failed once votes were a few bytes longer. It expects no move after 90 s,
which the balancer promises only under a steady load. But work is counted in bytes of log, and each of its appends logged a longer list. From 15 s to 120 s
one controller's work rose from 1,746 to 4,949 bytes a second, and the other's from 56% of that to 88%. At 99 s the balancer moved the idle controller off the
second one's leader. The test now sends transfers between the same two cells, which are all of one size. Its times, seed and assertions are as they were.
A second reader found it as strict for a steady load. No test now shows rest under a growing one.

## Wrong guesses

- **That the B-trees and the repeated look-ups were the cost.** They topped the profile, but taking them out gained almost nothing. The first touch of a cold
  row is the cost, in any table. Slots paid only by making that touch something that can be started early.
- **That an undecoded vote would be nearly free.** It saves the allocations, but a follower now walks the body six times, and checks its text
  as UTF-8 each time. That is about a tenth of what is left.
- **That prefetching would hide nearly all the waiting.** The prefetching passes themselves take 23% of what is left. Huge pages gain a tenth more,
  which suggests that they wait for page tables. There were no hardware counters to show it.

## What is next

Walking a body more cheaply, prefetched reads and reads without the lock are in [a cheaper replica](a-cheaper-replica.md), which lists what is left.
Smaller heads (8% of the 105 µs went on prefetching them) and reusing the open segment's blocks (4% went on page faults) have not been tried.

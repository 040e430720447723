# The CPU of a trade

**On a busy node no socket wakes a second worker, a node's code is in huge pages, a send is parsed once, and the package has the profile-guided build.**
The layouts of prepares, hops and results stay as they are.
These gains were measured at a seventh to a third of the sustained rate, and not at that rate.

| Change | Measured by | Before, µs a trade | Its own gain | Kept |
|---|---|--:|--:|---|
| 1. No socket wakes a second worker | A pair | 406 in workers | 32 ± 2 | Yes |
| And help is called only after half a tick, or a whole one | Switches | 254 in workers | None, ± 7 | No |
| 2. A bulk request is read in one pass, and arguments are encoded from their text | A pair | 65 in HTTP threads | 5.1 ± 0.6 | Yes |
| 3. A gateway's tick looks only at transactions that may be due | Profiles | 2.3 | 1.4 | Yes |
| 4. Claims are divided with less copying | Profiles | 6.8 | 1.2 | Yes |
| 5. The file's own code in huge pages | A pair | 490 in all | 24 ± 3 | Yes |
| A private copy of the code in huge pages | A pair | 471 in all | 53 ± 4 more | No |
| jemalloc keeps large blocks (`oversize_threshold:0`) | A pair | 450 in all | None, ± 2 | No |
| Ticks of 16 ms | Switches | 331 in all but the stores | 40 ± 11, for 78 ms more wait | No |

## How single changes were measured

The machine was a 32-vCPU AMD EPYC VM that many builds shared, with no hardware counters. So these figures compare, and do not say what a trade costs.
The builds are `--profile trial`, the data was on a RAM disk, the balancer was off, and every tick was forced to 8 ms.

- **A pair** is the old and the new cluster at the same time on the same nine cores, each at 8,000 a second for 18 or 22 s. Each thread's time came from `schedstat` every 2 s,
  and ± is the standard error of those differences. At this rate a tick's fixed costs weigh far more than at the limit, so rows 1 and 5 gain less there.
- **Switches** changed one running cluster every 2 s, at 17,000 a second. The host drifted by more than a pair's error. The switches are in `759b6010`.
- **Profiles** are 30,000 stacks of each build, at 14,000 a second. A function's samples were divided by those of `StateMachine::apply`, which did not change. Rows 3 and 4 together gained 6.5 ± 3.1 in a pair.

    hopwire bench --scale 0.01 --controllers 12 --node-threads 4 --link-delay 30ms --members --tls --bulk --rate 8000

Row 5 was measured with the advice given from outside the binary. A node that asks for itself then had 44 MB of code in huge pages.

## Other traffic

These compare `0113714b` with rows 1 to 4, on eight cores of the same machine, with ticks left to themselves. No check found anything wrong.

| Traffic | CPU µs, before | After | Cold p50 ms, before | After |
|---|---|---|---|---|
| `rewrite` at 8,000 a second, in turn | 878, 914, 869 | 892, 866, 845 | 224, 234, 225 | 226, 217, 235 |
| Tallyhall in TypeScript at 3,000, in turn | 2,185, 2,200 | 2,253, 2,190 | 212, 208 | 204, 207 |
| `skewed` at 500, in a pair | 7,442 | 7,649 | 221 | 217 |
| `rewrite` at 4,000, in a pair that filled the cores | 940 | 998 | 643 | 1,057 |

A calm node takes about 2% more, probably because each wake-up now reads two epoll sets.
In the last row the two clusters competed for cores. We suppose that the one which wakes fewer threads got less of them, but that was not shown.

## Where the time went

| Part | % of the samples | Of which |
|---|--:|---|
| Replicas' turns | 25 | Applying 13, judging 7 |
| Messages | 19 | Decoding 6.5, TLS and sockets 5, encoding and queueing 4 |
| Programs | 15 | Reads 3.6, suspending and resuming 1.2 |
| Stores and the log | 14 | |
| Gateways | 10 | Taking a result 3.3, the tick 2.5 |
| HTTP | 10 | JSON 2.6, `h2` and TLS 2.2 |

That is before these changes, at 14,000 a second with ticks of 24 ms, which make batches nearer to a full cluster's. Those ticks also made gateways send some requests again.
Apart from `memmove`, no function has 2%.

## Waking

Each worker that slept used to wait on the sockets, so every write of a peer woke one, even while another was about to run out of work. The two then split small turns between them.
Now the sockets have an epoll set of their own, which is inside the sleepers' set only while the node is calm or everybody sleeps. A worker that is awake looks at it after each slice.
The alarm is set for the next tick meanwhile, so a long program delays a heartbeat by a tick at most, and the spare worker is as it was.

We expected most from making work wait for help, and it gained nothing beyond this. A calm node keeps the old way, since there the alarm would add a wake-up to every message.

## Code in huge pages

[Earlier trials](the-runtime.md#the-build) could not tell its gain. The first one here copied the code to anonymous huge pages, and was 11% worse.
Our explanation is that six nodes then no longer share the code's lines in the processor's caches, which also suggests how much of a trade is spent fetching instructions.

So the pages must stay the file's own. The linker aligns the code to 2 MB in the file and in memory alike, and a node asks for `MADV_HUGEPAGE` and `MADV_COLLAPSE`.
That worked with Linux 7.3 on ext4, also for a file that had just been written in small pieces. Where the kernel refuses, nothing changes.

## The package

`scripts/build-deb` now packs what `scripts/build-trained` makes. CI gives it the plain build that it has already, and `scripts/nightly` runs its checks on the trained one.
The gain that is known is [9 to 16%, on earlier code](what-limits-the-rate.md#a-profile-guided-build). On this code only the script's parts were tried: its training run with an ordinary binary, and Debian's `llvm-profdata-22` on a small program. [A later measurement](the-rate-against-the-release.md#the-profile-guided-build) has the whole build's gain.

## What was not built

These are estimates from the profile, as parts of a whole trade.

| Idea | It takes now | It could save | Why not |
|---|--:|--:|---|
| Prepares that are copied and judged in place | 4.9% | 3% at most | Writing once and checking the body remain. It needs a second layout at the link's edge, and the lock manager rewritten |
| A result without its invocation and its leased claims | 0.9% | 0.3%, and 0.2 KB | A gateway would have to keep each launch's invocation |
| A hop that has its arguments once | 6.5% for all of 1.2 hops | 0.3%, and 0.4 KB | A byte on a link costs about 2.5 ns, and finding the copies in the program's memory would cost about as much |
| A footprint that stays one buffer | 1.3% | 0.7% | It is under what a pair can show |
| A request's answers as one vector | 1.5% | 0.7% | Sends go to the node as one vector already. Without a future each, admission and rendering would be written twice |
| Links that reuse their buffers | 0.4% | Little | We guessed that they did not, but queues do. What is left is inside `rustls`, whose unbuffered interface would need its own handshake |

So hops and results are no smaller than they were, and their cost still grows with the cluster.

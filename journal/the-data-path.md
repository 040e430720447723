# The replica's data path

The joined tree sustains about 38,000 transactions a second on 32 cores, at 646 µs of server CPU each. The aim is under 200.
This entry has the profile of a whole transaction, and then the work on its largest part: what a replica does to read, judge, log and apply it.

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
  paid mostly for each batch, and batches here are a tenth of the headline's.
- **The scrubbers allocate a buffer for each read.** They cause over half of all page faults, and most calls of `madvise`: about 15 µs together.
- **HTTP is the largest row.** About a third of it is `h2` reading and writing frames, and a little over a third is axum's routing with the handler.
- **The gateway** spends 21 µs on reports, of which there are eight for each transaction, and 14 on a program's result.
- **In applying, nearly all is looking things up:** two B-trees of attempts, a table of proposals by the object's text, and a B-tree of members by name.

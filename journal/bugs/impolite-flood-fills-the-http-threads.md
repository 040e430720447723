# Clients that ignore `Retry-After` can fill the HTTP threads

**Open.** It was first seen [as a busy account that settled 3% of its lane's rate](../a-crowded-lane.md#measured).

**How it shows.** Three nodes of two threads each, and seven generator threads, shared twelve cores of a busy machine. Each row is one checked run of 8 s, and nothing was wrong.

```sh
hopwire bench --scale 0.02 --controllers 6 --nodes 3 --node-threads 2 --link-delay 30ms --members --bulk --workload giant --hot-share 1 --rate 80000 --warm-up 4 --seconds 8 --patience 3 --threads 7 --impolite
```

| Clients | The nodes committed | Clients saw settled | Gave up while a send was unanswered | Settled in each of the last six seconds |
|---|--:|--:|--:|---|
| Obey `Retry-After` | 66,643 | 77,128 | 6% | 4,000 to 11,000 |
| Ignore it | 78,427 | 14,405 | 75% | 900 to 2,000 |

The nodes' count is of the measured seconds, and the clients' is of the requests that arrived in them.

**Cause.** The lane did not slow down. It committed transactions whose clients had already given up. Each node's one HTTP thread was running or waiting for a core nearly all the time, and the generator's median lateness was only 6 ms.
So we infer that sends waited for over 3 s before the node read them. A refusal costs that thread about as much as an answer, and admission never sees a wait that comes before the reading.
Whether the first run, on a quiet machine, failed in just this way is not known. With six nodes and 48,000 offered, impolite clients saw 9,400 and 15,200 a second settle, and polite ones 15,500.

| Option | Verdict |
|---|---|
| Blame the generator | Our first guess. With two threads it was 0.8 s late, and nothing collapsed |
| Refuse a whole request of many sends, unparsed, while its thread is behind | Not built, and the next thing to try. Each send may have its own token, so this could turn away firms that had sent little |
| Read the newest requests first | Not built. The backlog is in the clients' connections, where the node cannot reorder it |

**Test.** There is none. The simulator has no HTTP threads, and a test on real processes would have to assert a rate.

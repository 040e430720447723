# Many receipts in one request

**Decision.** `POST /v1/receipts` shares only the envelope, as [many sends](many-sends.md) do. Each read has its own token, memory, admission and date. The Rust client gathers reads by itself.
All three clients hold back new reads of receipts once a node has refused one for overload. **Whether this meets the stampede's aim at the sustained rate has not been measured.**

| Option | Result | Verdict |
|---|---|---|
| Rank reads behind sends, and refuse them at once | In an earlier trial the HTTP threads took no less CPU, since a refusal costs about as much there as an answer | Rejected |
| **A shared envelope, with each read as a lone one** | 6 to 19% less of the nodes' CPU for each receipt | Chosen |
| Admit and date the whole request once | It would save more, but a thousand reads would count as one against their caller, and entries with other tokens would be charged to the carrier | Not built. One date for all is the next thing to try |
| **Clients hold back after a refusal** | Tested against scripted servers only. Its gain under load is not measured | Chosen |
| Gather in Python and TypeScript too | | Not built. They still make a request for each receipt |

## Details

- **Each entry's token is checked again after its read,** because only the read has the witnesses vouch for the catalog. A lone read does the same.
- **A shared request that fails in any way is followed by lone reads.** That covers older nodes, proxies that do not know the route, and large answers on slow links.
- **A held read is treated as if it had been refused,** and so waits for a [budget of resends](resending-a-burst.md). A plain pause would only have sent the same reads a second later. Receipts have a budget of their own, or five waiting reads for each trade would use up the trades' budget.
- **Holds are by token,** since a node refuses its busiest callers first. A refusal that names a quota starts none.

## Figures

All runs used the `dev` profile on a busy machine, so they are a rough guide.

Three nodes shared one core, with 30 ms between regions. One HTTP/2 client kept 1,000 reads open at one node, and read 30,000 receipts in each run. Every answer had the right history identifier.

| Receipts in a request | CPU of all nodes for each receipt, in three alternating runs |
|---|---|
| 1 | 203, 230, 250 µs |
| 100 | 190, 192, 203 µs |

That is less than was hoped for. Most of a receipt's cost is behind the HTTP layer, and it has not been profiled.

`lab/measure/bad-days stampede --nodes 3 --controllers 3 --threads 1 --scale 0.005 --rate 1500 --seconds 20` ran once each way on four cores. Neither run had a wrong answer. No read was refused for overload, so the hold never acted.

| Sends and receipts | Receipts served | Cold within 2 s after the loss | CPU for each trade |
|---|---|---|---|
| Alone | 65,375 of 67,310 | 99.8% | 1,192 µs |
| Gathered | 65,505 of 67,565 | 100% | 1,185 µs |

The benchmark tries each receipt only once. Why about 3% failed in both runs was not traced.

# Results: against PostgreSQL

These runs are of code from before [the join](join.md), which lacked [the fixes and their cost](../what-the-fixes-cost.md). [Today's figures](../../docs/results.md) have their own page.

| Aim, on `skewed` | With 30 ms links | Without delay |
|---|---|---|
| 8 times the sustained rate per core | 15.5 times, but only because hot rows leave PostgreSQL nearly idle | **Missed:** 6.3 times |
| A quarter of its p99 | **Missed** for cold transactions, at 0.53. Met for hot, at 0.20, from only 70 of them | |

Commit `aad67ff`, a release build, and Debian's PostgreSQL 15, on one virtual machine that ran nothing else:
32 vCPUs (Intel Xeon), 125 GB and one disk. Scale 0.2: 12 shards of three replicas, and 4 million
objects. [The journal](../against-postgresql.md) has the set-up, and what makes it fair.
All the figures are from one run of this, in which both systems were checked and had nothing wrong:

```sh
lab/postgres/compare --parts skewed:0ms,skewed:30ms --hopwire-first-rate 32000
```

## Sustained rate

| Links | System | A second | Failed at, over 30 s | CPU µs each | Cores used | Per core |
|---|---|---|---|---|---|---|
| No delay | PostgreSQL | 4,635 | 5,453 | 3,377 | 15.7 | 296 |
| | Hopwire | 38,466 | 45,255 | 536 | 20.6 | 1,867 |
| 30 ms | PostgreSQL | 150 | 245 | 8,397 | 1.3 | 119 |
| | Hopwire | 38,466 | 45,255 | 541 | 20.8 | 1,847 |

The search moves in steps, so each system's limit is somewhere between its two columns.

## Waits at a rate that both sustain

With 30 ms links, at 75 a second for 15 s, in ms:

| System | Cold p50 | Cold p99 | Hot p99 | CPU µs each |
|---|---|---|---|---|
| PostgreSQL | 132 | 135 | 332 | 9,603 |
| Hopwire | 65 | 72 | 68 | 12,924 |

A quarter of PostgreSQL's cold p99 is less than one round trip, so no commit across regions could meet
that aim. **At so low a rate Hopwire spends a third more CPU than PostgreSQL.**

## Earlier

At `21bc596`, with builds running beside it, the ratios per core were 4.5 without delay and 10.5 with. That run
also had `even` with 30 ms links, where hot rows hold nobody back. PostgreSQL sustained 4,627 a second there, at
3,211 µs each. At half of that its cold p50 and p99 were 135 and 154 ms, and Hopwire's 73 and 93. Hopwire's
search on it did not finish, and has not been repeated.

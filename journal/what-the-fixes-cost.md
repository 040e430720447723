# What the fixes cost

**Decision.** Keep every fix of lost data, wrong answers and lasting doubts, though a transaction now takes three round trips where it took one.
One is [the directory's date](bug-stale-reads-by-clocks.md), and one [the seal](bug-lost-controller-locks-objects.md). Nothing has been tuned since.

`hopwire bench --scale 0.2 --seconds 20 --link-delay 30ms --workload W --rate R`, on a 32-core EPYC that ran nothing else.
Each figure is the worst of three runs, and the two commits took turns. Every run's own check found nothing wrong.

| | `9ad5f53` | `b6814b1` |
|---|---|---|
| `skewed` at 8,000 a second: cold wait, p50 / p99, in ms | 72 / 99 | 216 / 239 |
| Its CPU in µs, and messages, for each transaction | 2,334; 20 | 2,350; 40 |
| `rewrite` at 8,000: hot wait, p50 / p99, in ms | 191 / 272 | 367 / 469 |
| `skewed` at 28,000: cold wait, p50 / p99, in ms | 115 / 198 | 315 / 602 |
| Its CPU in µs, and messages, for each transaction | 746; 20 | 742; 30 |
| Its share that settled within 2 s | 100% | 99.97% |
| A whole run of all three, with loading and checking, in s | 107 | 138 |

The sustained rate has not been searched for again, nor has anything run on separate machines. So **40,000 a second is not shown for this code.**
A few later fixes, to letters, floors and rejoining, are not in `b6814b1`.

## Availability

- Without the directory's majority, service stops at once, and not after 5 s.
- Two disks of one group that come back empty or old stop it, even if the third has everything.
- A replica that restarts waits for the directory too, unless both its peers are sound and have a leader.
- A lane whose batch is being sealed waits for the directory, if a controller is lost just then.
- After a long pause of every machine, timers are late until the operator runs `hopwire leap`.
- A line delivers one letter in about four round trips, so 1.2 a second on links of 100 ms. A busier line falls behind.
- Every node must be able to dial every other.

## Formats

`FORMAT` went from 7 to 9, and `PROTOCOL` from 8 to 12. The log, its new note, the history's frames, manifests, checkpoints and the
directory's log all changed, and nothing converts an older disk. Exports keep their format. The API gains the code `too_old`, the route
`/v1/catalog`, and [headers that date a request](../docs/operating.md#late-requests). Each bug's entry has its own costs.

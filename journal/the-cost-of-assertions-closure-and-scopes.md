# The cost of the assertions, the closure and scopes

**Decision.** Keep [the assertions in consensus](asserting-the-commit.md), [the closure after reboots](reboots.md), [scoped tokens](scoped-tokens.md), and the header that forbids caches to keep an answer.
With all of them, Tallyhall's trades still settled in time at 40,000 a second, and the check found nothing wrong.
The median CPU for a trade was 2.3% higher, which is less than the runs of one build differ. Attempts for a trade rose a little in every run.

| Option | What the runs say | |
|---|---|---|
| Take fixes out, or make them optional | Three runs of each build show no cost in CPU that stands out from the noise | Not built |
| **Keep them all, by default** | The median went from 453 to 464 µs of CPU for a trade, and the older build ranged from 449 to 484 | Built |

## Method

The older build is `c4310433`, the last release. The newer one is `e580b114`, which is 77 commits later. The comparison covers all of those commits, and does not take the four fixes apart.

```sh
cargo build --release --locked -p hopwire
target/release/hopwire bench --scale 0.2 --link-delay 30ms --members --tls --rate 40000 --json
```

The nodes and the generator shared one virtual machine with 32 AMD EPYC cores and 128 GiB of memory. It ran nothing else, but its host had other tenants.
The builds took turns, three times each, with no run to warm the machine. Each run started a new cluster and measured for 30 s. No run was left out or repeated.

Each build ran its own generator, and the two differ: since `84194aa0`, the benchmark dates its orders by the cluster's time.

## The six runs

They are in the order in which they ran. Every run kept up, and none had a request that was aborted, unknown or unsent. Waits are in milliseconds.

| Run | Build | Settled a second | Requests checked | Wrong | Cold p50 / p99 / p99.9 / worst | Hot p50 / p99 / p99.9 / worst | CPU for a trade |
|---|---|---|---|---|---|---|---|
| 1 | `c4310433` | 40,011 | 1,280,655 | 0 | 260 / 725 / 1,458 / 1,810 | 262 / 807 / 1,450 / 1,835 | 483.8 µs |
| 2 | `e580b114` | 39,956 | 1,279,337 | 0 | 233 / 676 / 1,450 / 1,860 | 234 / 741 / 1,450 / 1,778 | 467.3 µs |
| 3 | `c4310433` | 39,987 | 1,279,511 | 0 | 231 / 561 / 1,294 / 1,614 | 232 / 676 / 1,286 / 1,589 | 449.4 µs |
| 4 | `e580b114` | 39,921 | 1,277,988 | 0 | 242 / 815 / 1,597 / 1,958 | 243 / 872 / 1,589 / 1,950 | 463.8 µs |
| 5 | `c4310433` | 39,976 | 1,279,942 | 0 | 240 / 582 / 1,360 / 1,712 | 241 / 672 / 1,376 / 1,597 | 453.3 µs |
| 6 | `e580b114` | 40,041 | 1,281,881 | 0 | 233 / 590 / 1,098 / 1,393 | 234 / 700 / 1,090 / 1,368 | 449.5 µs |

Attempts, messages and bytes are for one trade. The last column is how long the machine's cores waited for the host's, in all.

| Run | Build | Attempts, cold / hot | Messages | Network bytes | Disk bytes | Largest node | Waited for the host |
|---|---|---|---|---|---|---|---|
| 1 | `c4310433` | 1.0116 / 1.0108 | 17.7 | 8,826 | 12,120 | 1,572 MB | 38.5 s |
| 2 | `e580b114` | 1.0144 / 1.0135 | 18.0 | 8,810 | 12,008 | 1,534 MB | 2.8 s |
| 3 | `c4310433` | 1.0108 / 1.0097 | 18.3 | 8,910 | 11,992 | 1,520 MB | 1.3 s |
| 4 | `e580b114` | 1.0140 / 1.0144 | 18.2 | 8,932 | 12,033 | 1,567 MB | 2.2 s |
| 5 | `c4310433` | 1.0101 / 1.0094 | 18.0 | 8,808 | 11,835 | 1,515 MB | 3.5 s |
| 6 | `e580b114` | 1.0161 / 1.0253 | 18.0 | 8,873 | 12,139 | 1,522 MB | 1.2 s |

## What the runs do not settle

- **A cost of a few percent could be real.** The host was busy during run 1, and that run alone makes the older build's range wide. Its other two runs used 449 and 453 µs, and two of the newer build's three used more than both.
- **The long waits may have grown.** The median p99 went from 582 to 676 ms for cold trades, and from 676 to 741 ms for hot ones. The ranges overlap. The newer build had both the best and the worst p99.9.
- **There is little room at this rate.** The slowest trade of run 4 took 1,958 ms of the 2,000 allowed.
- **The newer build made more attempts in every run.** The median for cold trades went from 1.0108 to 1.0144, and for hot ones from 1.0097 to 1.0144. The ranges do not overlap. We did not look for the cause, which could be in the nodes or in the generator.
- **Only an ordinary day was measured.** No machine failed or rebooted, so the cluster never closed. We did not search for the highest sustained rate.

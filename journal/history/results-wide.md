# Past the limit, and against an earlier version

Each figure is **one run of 4 to 7 s**, of `c7fddaaf` with `--scale 0.01 --controllers 6`, on part of a machine of 32 vCPUs (AMD EPYC) while other runs had the rest. Nothing was wrong in any.

## Three times the limit

The nodes had eight vCPUs and the generator eight others, with `--link-delay 30ms --members --tls`. Both ways kept up with 22,000 a second, on 7.4 of the eight. The limit
was not searched for, and may be higher. So the aim of 90% is **not shown**.

| Offered 66,000 | Settled a second | Of 22,000 |
|---|---|---|
| A request for each | 19,342 | 88% |
| `--bulk` | 19,986 | 91% |

## Against `ed27496`

Each cluster shared eight vCPUs with its generator, and had `--accept-overloaded`. The new version settled all in time. The old one was past its limit, so this does not compare waits.

| Settled a second | Offered | `ed27496`: no delay, 30 ms | Now: no delay, 30 ms |
|---|---|---|---|
| `--shared-rulebook --awkward`, which keeps writing what all read | 12,000 | 10,596, 11,536 | 11,958, 11,972 |
| `rewrite` | 16,000 | 12,825, 13,732 | 15,964, 16,356 |
| `chain` | 16,000 | 12,577, 12,252 | 16,254, 16,528 |

We had expected the rulebook's writes to drive every trade into the lane. Only 1 to 2% went there, probably since its readers [wait for the next lease](../read-leases.md).

The other workloads were not timed, and the benchmark of `ed27496` has none of the Bourse's shapes.

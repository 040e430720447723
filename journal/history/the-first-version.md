# The first version

Commit `9adc44c`, tagged `first-version`. It is the whole idea, done plainly: programs run at
leaders, a tally is an ordinary read and write, and a transaction that has lost twice reserves what
it lost. Every later version is measured against it.

```sh
lab/measure/compare --rounds 1 --bench '--scale 0.2 --seconds 8 --patience 3' first-version
lab/measure/compare --rounds 1 --bench '--scale 0.2 --seconds 8 --patience 3' --cluster '--controllers 12' first-version
```

One run each, on an otherwise idle machine with 32 cores (AMD EPYC): 12 controllers, 4 million
objects, 8,000 offered a second. The windows are 8 s and not the usual 30, and clients give up after
3 s and not 10. Workloads shared a loaded cluster, with `skewed` and `single` last, as they collapse
hardest. **The check found nothing wrong in any run.** Waits are in ms.

## With 30 ms links

The link's round trip measured 61 ms.

| Workload | Settled a second | Cold p50 / p99 | Hot within 2 s | Hot that ever settled | CPU µs each |
|---|---|---|---|---|---|
| `even` | 7,786 | 249 / 313 | 8.4% | 978 of about 3,200 | 2,200 |
| `skewed` | 7,491 | 250 / 676 | 5.3% | 486 of about 4,700 | 2,276 |
| `rewrite` | 7,713 | 249 / 313 | 25.0% | 1,002 of about 3,200 | 2,231 |
| `chain` | 7,706 | 344 / 414 | 3.8% | 704 of about 3,200 | 2,626 |
| `tangle` | 7,568 | 248 / 313 | 0.2% | 56 of about 3,200 | 2,286 |
| `tangle` at 16,000 | 15,228 | 254 / 334 | under 0.1% | 8 of about 6,400 | 1,393 |
| `single` | 0 | | 0% | none of about 64,000 | |

## With no link delay

| Workload | Settled a second | Cold p50 / p99 | Hot p50 / p99 | Hot within 2 s | CPU µs each |
|---|---|---|---|---|---|
| `even` | 8,056 | 8 / 14 | 8 / 37 | 100% | 1,836 |
| `skewed` | 7,850 | 8 / 25 | 1,417 / never | 84.2% | 1,989 |
| `rewrite` | 7,979 | 7 / 13 | 8 / 92 | 100% | 1,906 |
| `chain` | 8,002 | 10 / 17 | 10 / 45 | 100% | 2,252 |
| `tangle` | 7,829 | 7 / 36 | 1,581 / never | 62.8% | 2,100 |
| `single` | 0 | | never | 0% (2 requests settled) | |

## How it collapses

- **Throughput hardly shows it.** Except in `single`, at least 93% of the offered rate settles. Only
  the hot twentieth fails, and that is why [the main number](../the-main-job.md) judges it apart.
- **A cold transaction takes four round trips,** and 5.6 in `chain`, because every hop to a leader in
  another region crosses a link. All that time its reads are going stale.
- **A hot object serves about three a second.** In `even` each of 40 escrows is asked for ten a second,
  and 978 of eight seconds' requests got through. Those that did took 3.0 attempts: two lost, and then
  one under reservation.
- **More load settles less.** Doubling `tangle` cut its hot settlements from 56 to 8. In `single`
  nothing settles at all, even with no delay.
- **Clients are not told.** In `even`, 91% of hot requests had neither a result nor `contended` after 2 s.
- **It spreads a little.** In `skewed` the cold p99 doubles, and cold transactions need 1.07 attempts.

We had expected that at this rate everything would collapse, cold traffic too, as it had on a busy
machine. On an idle one it does not.

What followed is in [one-round-trip.md](../one-round-trip.md),
[adds-share-an-object.md](../adds-share-an-object.md) and
[finishing-at-the-owner.md](finishing-at-the-owner.md).

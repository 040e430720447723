# Read leases

**An object that hundreds read each second, and that is seldom changed, is leased.** Its owner logs that one version is
the latest through an *end*, a second ahead. Any node may keep that version, so a reader neither hops to the owner nor
needs its vote. A writer has the lease recalled, and waits outside until the end has passed. Nobody declares anything.

| When every trade reads one rulebook | Its controller votes on | Hops | A write to it takes |
|---|---|---|---|
| Every read goes to the owner | 100% of transactions | 3.9 | 0.25 to 0.8 s |
| Split or move that controller | Still 100%: one object has one owner | | |
| Lease it, and date a writer just above the end | Not measured | | Another transaction, which touched nothing leased, took 649 ms where it takes under 100 |
| **Lease it, and let the writer wait outside** | **40% is the busiest of all** | **3.0** | **0.8 to 1.2 s** |

The third row is from the simulator, with that rule taken out. The rest is [measured below](#what-it-gains).

## The problem

[At sixty controllers](history/sixty-controllers.md), one firm's controller set the limit. A split divides that firm's accounts and
orders, but each of its trades also reads its `firm` and its `rulebook`, and no split divides those. Reads do not
conflict, so [the lane](one-lane.md) is no help. The cost is the hop and the vote themselves.

## Why this form

- **A lease is a fact about history, not a lock.** It covers a range of identifiers, and every voter refuses to propose beyond
  its end. So no clock bears on safety, no recall need reach a reader, and a lost node holds nothing up. The price is that a
  writer always waits out the rest of the second.
- **The writer is not dated ahead.** That is serializable too. But its commit raises closed timestamps beyond the clock,
  and each later commit on those controllers must then wait for its time to pass.
- **One transaction in 64 ignores leases.** An owner that no longer votes cannot see whether a lease is still wanted. That
  sample tells it, by the same count that chose the object.
- **Rarity is counted in reads, not seconds.** The design asked for a quiet minute. We ask for 10,000 reads between two
  appends, which is 50 s at the threshold and under a second for a rulebook that all read at full load.
- **Readers wait through a rare write.** Otherwise all would reach the owner at once, and be in the writer's way.
- **A lane never reads under a lease,** and returns a writer that meets one to its gateway. The design had the lane wait for
  the end. [The model](../lab/spec/src/leases.rs) shows that a batch needs only the checks of any attempt.

## What it gains

```sh
lab/measure/leases --scale 0.05 --controllers 24 --rate 2000 --pairs 4 --shared-rulebook
```

That is `skewed` on six nodes, with 30 ms links and no splits, in runs of 30 s, each checked, on two clusters in turn. The rulebook was amended every ten
seconds. The data was on a RAM disk, and **the machine's 32 cores were shared, at a load of 120 to 240.** Counts can be
trusted, and times only roughly.

| Run, in order | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| Leases | off | **on** | off | **on** | off | **on** | off | **on** |
| Transactions under a lease | 0 | 99% | 0 | 99% | 0 | 96% | 0 | 98% |
| The busiest controller votes on | 100% | 40% | 100% | 40% | 99% | 41% | 101% | 42% |
| Votes for each transaction | 4.6 | 4.0 | 4.6 | 4.0 | 4.6 | 4.1 | 4.6 | 4.1 |
| CPU for each, µs | 1,922 | 1,899 | 1,638 | 942 | 1,292 | 1,181 | 1,129 | 1,020 |
| Cold p50, ms | 95 | 90 | 125 | 1,155 | 270 | 360 | 330 | 684 |
| Cold p99, ms | 301 | 221 | 573 | 3,490 | 1,343 | 1,458 | 1,802 | 1,974 |
| Cold within 2 s | 100% | 100% | 100% | 84% | 100% | 100% | 99.3% | 99.1% |
| The slowest of three amendments, ms | 296 | 930 | 598 | 1,007 | 554 | 1,018 | 794 | 1,174 |

Every amendment settled within 2 s. Only the first pair had enough of the machine to show that it makes nothing else late. In the
other three, waits were longer with leases on, and we cannot tell that from the changing load. The CPU figures show no gain that
can be trusted either: a starved node batches more, and so spends less on each transaction.

The busiest controller's share is estimated from the outcomes that each remembers. With leases it is the largest firm's, which
has its accounts there. So **without a shared rulebook, leases alone do not relieve that controller.** It must be split first,
as [24 machines](history/results-twenty-four-machines.md) bear out: with a fixed layout, 69% of 100,000 a second were in time without leases, and 73% with. Plain `skewed` overloaded the shared machine at 3,000 a second, with leases off or on.

## What it costs a writer

In the simulator, with 30 ms links and 500 readers a second (`readers_wait_through_a_rare_write_and_stay_away_from_the_owner`):

| | The write takes | The slowest reader takes |
|---|---|---|
| One writer | 783 to 953 ms | 291 ms |
| Two at once | 906 to 1,077 ms | 386 ms |

## A shorter term

A write took the rest of the term and then its own commit, which came to over a second. The term is now 0.6 s, and is renewed every 150 ms where it was 250.
A reader's vote must come before the end, so a short term alone would cost most near a cluster's limit, where programs wait in queues. The term therefore grows back to a second with the
owner's round trips and syncs, and with the program queues of its replicas' nodes. The rules have not changed, and the model allows any end.

With `lab/measure/leases --scale 0.005 --controllers 3 --rate 1500 --seconds 40 --pairs 1 --shared-rulebook`, on six cores of a busy machine, four amendments took 720 to 798 ms, and about 530 with leases off.
Of 58,855 commits under a lease, 29 had missed one first. That is one run, and the sustained rate was not measured again.

## What failed

- **Three of fourteen rules could be taken out, and their scenarios still passed.** In one, the outcome that was to be lost got
  through. In another, a resent read made the next leader grant a lease of its own, which hid the lost one. In the third, the
  node forgot the old version before a renewal could revive it. All three now fail with a stale read.
- **A reader waited 0.8 s on each of its runs,** for a lease whose renewals all came too late to use. Seeds found it, where nodes
  have different timeouts. A transaction now waits once, and no longer than for the next renewal.
- **A writer gave up too soon,** in another such seed. Its patience ran from the end that its own node knew, which was out of date.
  It now runs from the end that the owner names.
- **Slow programs could never commit.** No seed has a program that travels for seconds, so a review found these, and
  `slow_leases.rs` has them. A reader that took 3 s missed its lease and was run again, and so ended `unknown` in the 5 s that it had fitted before.
  Its leased reads now go to their owners' votes. A writer that took 10 s found the object leased again each time it came back, since
  an owner waits for it 6 s at most. Its gateway now repeats the recall.
- **Overload ends leases just when they would help.** In one overloaded run, five were granted and eleven retired, probably
  because the sample did not reach the owners for 3 s. That is not mended.

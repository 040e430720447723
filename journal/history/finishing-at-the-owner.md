# Finishing at the owner

> All of this was deleted in favour of [one lane for each program](../one-lane.md). The files and the model that it
> names are at `ed27496`.

## The problem

[Shared adds](../adds-share-an-object.md) do nothing for a book, whose plain fields are read and rewritten.
With them, only about 55% of `rewrite`'s hot requests settled within 2 s, after five attempts.

## Two designs, both built

**D: queued locks** (`4a343f9`). The system notices a hot object. Its writers queue at its leader by
age, and read it when their turn comes. A transaction whose turn cannot come in time is told
`contended` at once. The object is still held across the link.

**E: finish at the owner** (`1ffd26b`). The other participants vote first. Then the program runs again
at the hot object's leader, on the latest value, and that vote decides. Reruns build on each other in
the leader's log, so the object is never held across the link.

From the alternating runs in [one-round-trip.md](../one-round-trip.md). "Told" is settled or told
`contended`. The cold p50 was 66 to 68 ms in every run from C on, and the cold p99 at most 78.

| `rewrite`, hot | Within 2 s, % | Told in 2 s, % | p50 ms | Attempts | CPU µs each |
|---|---|---|---|---|---|
| First version | 26.3, 24.9, 34.8 | 26.8, 25.7, 35.3 | never | 2.7, 2.7, 2.7 | 5,245, 5,092, 5,187 |
| C, the step before | 56.0, 53.6, 54.9 | 89.8, 92.6, 94.9 | 1,630, 1,647, 1,638 | 5.0, 5.3, 5.4 | 5,410, 5,388, 5,522 |
| D | 65.9, 63.5, 64.5 | 100, 100, 100 | 905, 1,090, 1,008 | 2.2, 2.5, 2.4 | 5,048, 4,991, 5,121 |
| E | 100, 100, 100 | | 195, 195, 195 | 1.0, 1.0, 1.0 | 4,856, 4,890, 4,870 |

| `tangle`, hot | Settled, of about 600 | Within 2 s, % | Told in 2 s, % | CPU µs each |
|---|---|---|---|---|
| First version | 6, 9, 7 | 0.0, 0.0, 0.3 | 4.2, 4.2, 5.3 | 5,325, 5,316, 5,324 |
| C | 37, 22, 34 | 4.1, 1.5, 2.7 | 79.2, 80.0, 78.2 | 5,734, 5,802, 5,978 |
| D | 127, 116, 121 | 14.7, 12.6, 14.5 | 100, 100, 100 | 5,281, 5,339, 5,500 |
| E | 239, 234, 242 | 28.2, 27.9, 28.3 | 100, 100, 100 | 5,203, 5,462, 5,345 |

A queue makes the failure orderly, and only E removes it. So E is kept, and D's queue stays for the
cooler of two hot objects, because only one controller can vote last. Neither costs `even` anything
that shows: 4,793 to 4,895 µs at C, 4,803 to 4,987 at D, and 4,799 to 5,016 at E.

**What E costs.** A hot transaction takes three round trips: the votes, the decision, and making the
amended appends durable at their owners. With no link delay its median was 13 ms, against 8 in the
first version, though its p99 fell from 92 to 22. The coordinator cannot withdraw after the referral.
And the program runs twice.

## At scale 0.2

30 ms links and 8 s windows. The second figure in a cell is from just before `279de71`.

| `tangle` | Hot settled, first version | Hot settled, now | Told in 2 s, % | Cold p99 ms |
|---|---|---|---|---|
| 8,000 a second | 56 | 1,093, 1,176 | 99.9, 100 | 96, 79 |
| 16,000 a second | 8 | 1,103, 1,047 | 100, 99.9 | 108, 143 |

The aim was no fewer when the load doubles. One pair met it and **the other fell by 11%**. It is a
plateau and not a collapse, but not a clear pass until [loans](#two-hot-objects-lending-the-cooler-one). In two of the four runs up to 0.1% were told late.

## One rewritten object

`--workload rewrite --hot-objects 1 --hot-share 1`, with 30 ms links. On an idle machine `2f1cbc2` kept
up with 2,000 a second in three runs of three, with 4,000 in two, and with 8,000 in none.
[The ceiling is now **10,000**](measurements-of-the-old-node.md#the-ceilings-of-one-object). These are earlier runs of 6 s
at scale 0.02 on 6 controllers, on a machine whose load average was about 90.

| Offered | Within 2 s, % | p50 / p99 ms | |
|---|---|---|---|
| 1,200 | 100 | 194 / 228 | |
| 3,000 | 99.1 | 324 / 1,925 | |
| 1,200, 3,000, 6,000 | 27.9, 14.4, 1.5 | never | In turn on one cluster. The generator itself fell behind |

The last row is a collapse that was [explained only later](#above-the-ceiling). The guess was that a sudden rush loses its votes
before the object is known to be hot, and then queues in front of all who come later. The simulator
seemed to refute that: from cold, it settled every one of 4,000 rewrites a second.

## Decisions on the way

- **Each replica counts heat for itself,** from the rewrites that it applies. The leader could have
  logged it, but programs run on followers, every replica sees every rewrite, and a disagreement costs
  only time.
- **Readers need more heat than writers** before they go to the owner. Otherwise a rulebook that
  everyone reads, amended now and then, would draw all the traffic to one leader.
- **A revision names the run,** and not the attempt. A referral that a new leader decides afresh can
  write different bytes under the same attempt. At first it hashed the bytes, which
  [lost updates](../a-revision-names-a-run.md).
- **A rerun may drop a shared add.** The starting design said that it must repeat them exactly. But
  every other holder already reckons with that add aborting, and a rerun that ends in a refusal needs this.
- **Considered and not built:** letting the hot object's owner coordinate, with votes that are
  conditional on the writer before. That would take two round trips and not three, but one abort would
  cascade through all that followed it, and recovery would have to follow the chain.

## Two hot objects: lending the cooler one

`tangle` settled about 160 hot transactions a second whatever its load. Each holds its cooler book for
a turn of 200 ms or more, and there are 39 such books. No tuning makes that grow with the load.

From a throwaway script in the simulator: 12 controllers, 40 books, 30 ms links, clients that resend
as the benchmark's do, two seeds. 400 hot a second is `tangle` at scale 0.2.

| Hot that settled, from 5 s of arrivals | 400 a second | 800 | 1,600 |
|---|---|---|---|
| Shorter turns (`4c6e484`) | 888, 911 | 1,002, 973 | 986, 979 |
| With [barriers](../adds-share-an-object.md) (`eef3634`) | 852, 864 | 929, 871 | 935, 925 |
| **With loans** (just before `65e317d`) | 1,876, 1,869 | 3,372, 3,338 | 6,125, 6,138 |

**Shorter turns.** A program that queued at a distant leader had no follower at home to report its
votes, so each took two round trips. Mending that should by arithmetic have given 40%. On real
processes it gave 12%, 21% and 32% (the table below). We take the reason to be that a turn also includes
the decider's wait for a book that is itself in someone's turn.

**Loans** (`owner/loans.rs`). All in a book's queue that have the same decider take one turn, and hold
the book together. The decider runs each on what the last one left, so it does for the borrowed book
what it did for its own. The longer the queue, the more share a turn.

- **The decider's memory of a loan is not in its log.** That would have been a table in every
  checkpoint. Instead the attempts that share a loan must lie within 250 ms of each other. Then a new
  leader need only refuse loans from up to 250 ms past its inherited floor, and old ones can be dropped.
- **Rewrites can now reach their owner out of order,** as adds do, and go through the same backlog.
- **It bends a rule of the starting design,** that objects have no copies outside their owner. For one
  turn, the newest version of a lent book is at its borrower. Nobody but a second run reads it there.
- **Only one object can be lent to a transaction, and only its plain fields.** Three hot objects on
  three controllers queue as before.

Each commit and its parent ran in turn with the first version, three times, on 32 cores with nothing
else to do. The round trip was 61 to 63 ms, and nothing was wrong. In the three rounds of 111 s the vCPUs
waited 31, 22 and 4 s for their host. The pair for shorter turns ran only at 8,000, at the end of each round.

```sh
lab/measure/compare --bench '--scale 0.02 --hot-objects 40 --seconds 5 --warm-up 1 --patience 3' \
  --run 'tangle --rate 8000' --run 'tangle --rate 16000' first-version 6595b8f 65e317d a8f5e68 4c6e484
```

| `tangle` at 8,000 | Hot settled, of about 2,000 | Within 2 s, % | Told in 2 s, % | Cold p50 ms | Cold p99 ms | CPU µs each | Messages each |
|---|---|---|---|---|---|---|---|
| First version | 38, 33, 28 | 0.3, 0.2, 0.4 | 5.8, 5.0, 6.8 | 253, 251, 249 | 590, 578, 565 | 2,134, 2,168, 2,214 | 23, 23, 24 |
| Without shorter turns | 778, 753, 676 | 31.0, 30.0, 26.0 | 100, 99.9, 99.7 | 71, 71, 71 | 78, 82, 79 | 2,295, 2,306, 2,315 | 22, 23, 23 |
| Shorter turns | 871, 908, 891 | 32.3, 33.9, 30.5 | 100, 99.8, 99.8 | 71, 71, 71 | 77, 78, 79 | 2,330, 2,277, 2,354 | 22, 22, 23 |
| Without loans | 879, 897, 803 | 33.2, 34.3, 28.5 | 100, 100, 99.8 | 72, 71, 71 | 87, 82, 81 | 2,256, 2,263, 2,249 | 22, 22, 23 |
| Loans | 1,824, 1,792, 1,765 | 79.0, 80.7, 85.0 | 99.9, 100, 100 | 70, 71, 70 | 82, 81, 84 | 2,119, 2,188, 2,162 | 21, 20, 21 |
| **At 16,000** | **Of about 4,000** | | | | | | |
| First version | 11, 5, 7 | 0 | 0.5, 1.3, 1.6 | 274, 259, 255 | 754, 692, 692 | 1,267, 1,323, 1,376 | 22, 22, 22 |
| Without loans | 841, 827, 883 | 14.3, 14.2, 14.9 | 100 | 81, 81, 81 | 106, 100, 100 | 1,234, 1,217, 1,227 | 24, 24, 24 |
| Loans | 3,350, 3,499, 3,459 | 73.3, 79.9, 77.4 | 100 | 80, 79, 79 | 106, 98, 106 | 1,144, 1,139, 1,139 | 22, 22, 22 |

Loans double what settles, and make it grow with the load. Neither change has a cost that these runs
show, and loans save 3% to 7% of the CPU. Those that settle are still slow: the hot median with loans was
1,130, 1,073 and 999 ms at 8,000, and 1,278, 1,147 and 1,155 at 16,000.

Ordinary seeds shared a loan only 10 times in 300, so every tenth seed is now a rush of tangles.

| Planted | Of 150 such seeds | The model (`loans`) |
|---|---|---|
| A second run ignores the one before | 116 | Caught |
| It builds on an earlier loan's version | 122 | Caught |
| The last rewrite to *arrive* shows | 55 | Caught |
| A new leader decides a loan at once | 2 | Caught |
| Two borrowers share a loan | 1 | Caught |
| Two revisions share a loan | **0**; a unit test pins it | Caught |
| No limit of 250 ms; a loan is forgotten early | Not planted | Caught |

## Above the ceiling

Three things were wrong, and the largest was not in the mechanism.

- **The first guess, the cold start, was a real fault after all.** Heat counted commits, and a held object commits
  only a few times a second. In a sudden rush nearly everyone lost twice before it showed, and then
  queued, each stalling all deciders for a turn. Of 300 rewrites sent to a cold cell in 300 ms, 57
  settled within two attempts and half a second more. Now
  a lost vote counts as heat too, and all 300 do (`f56a59c`).
- **Every waiting decider ran again whenever its object stirred.** Now the first run's claims say
  whether it must wait, and only the head of the line is looked at (`eef3634`). A test counts the runs.
- **The leader's thread fills, and admission acted too late.** With 4 controllers on half of a busy
  machine, 8,000 a second settled 1,221 a second, and 12,000 none. With the
  [new admission](../overload.md) and nothing else, they settled 9,090 (with a backlog) and 11,099.

So what a client hears above the ceiling is `overloaded`, and not `contended`. The limit is the
controller's thread, and a request is refused before anyone knows which objects it would touch. A line
for each decider at each gateway was designed and not built, since admission would act before it did.
[The figures](measurements-of-the-old-node.md#the-ceilings-of-one-object).

Lost votes as heat, on their own: 4,000 a second at one book, measured from the first request. The
versions ran in turn, three times, on the same idle machine, and nothing was wrong.

```sh
lab/measure/compare --bench '--scale 0.02 --rate 4000 --seconds 4 --warm-up 0 --patience 3' \
  --run 'rewrite --hot-objects 1 --hot-share 1' first-version 1cac4a3 f56a59c
```

| | Within 2 s, % | p50 ms | p99 ms | Attempts | CPU µs each | Messages each |
|---|---|---|---|---|---|---|
| First version | 0: only 11, 9 and 9 ever settled | never | never | | | |
| Without | 100 | 198, 197, 198 | 766, 770, 594 | 1.10, 1.10, 1.08 | 3,288, 3,272, 3,251 | 28, 29, 28 |
| Lost votes are heat | 100 | 198, 197, 198 | 324, 322, 336 | 1.01, 1.01, 1.02 | 3,358, 3,356, 3,348 | 27, 27, 26 |

It about halves the p99 of a cold start, and nobody is told `contended` any more. It took 2% to 3% more CPU.

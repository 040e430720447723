# Adds share an object, and nobody starves

> The rule for adds stands. Barriers, ages and second runs at the owner gave way to [one lane for each program](one-lane.md).

## The problem

With commits down to [one round trip](one-round-trip.md), over 90% of `skewed`'s hot requests still
missed their deadline. An object that is held across a link serves a few transactions a second, and
the busiest account is asked for hundreds. No back-off or queue can mend that. But these transactions
do not care what the balance is, only that their amount fits.

## One rule

A claim on a tally says: "I do the same for any starting value in `min..=max`, and I add `delta`."
A leader accepts it if its range, and that of every pending claim, holds however the pending ones end
and are ordered. This is O'Neil's escrow method (`d5d36f7`).

The starting design had separate cases for an add that fitted, one that did not, one without bounds,
and a read of the exact value. They are all ranges, the last being the narrowest. A property test
holds the rule to its definition, by trying every subset of the pending claims.

Outcomes can now arrive out of order, so a committed add gets its sequence number only when nothing
earlier is pending. Its client does not wait for that.

## Gain and cost

From the alternating runs in [one-round-trip.md](one-round-trip.md). B is the step before, and C is this.

| | Hot within 2 s, % | Hot p99 ms | Attempts, hot | CPU µs each |
|---|---|---|---|---|
| `even`, first version | 24.8, 28.4, 20.5 | never | 3.0, 3.0, 3.0 | 5,222, 5,113, 5,153 |
| `even`, B | 99.4, 93.9, 94.4 | 1,835, 2,654, never | 2.8, 2.8, 2.9 | 5,003, 5,028, 5,075 |
| `even`, C | 100, 100, 100 | 73, 69, 70 | 1.0, 1.0, 1.0 | 4,895, 4,793, 4,847 |
| `skewed`, first version | 6.2, 6.0, 6.1 | never | 3.1, 3.0, 3.1 | 5,508, 5,418, 5,481 |
| `skewed`, B | 9.5, 8.3, 8.3 | never | 3.0, 3.0, 3.0 | 5,356, 5,256, 5,376 |
| `skewed`, C | 100, 100, 100 | 70, 69, 71 | 1.0, 1.0, 1.0 | 4,922, 4,627, 4,857 |
| `rewrite`, B | 53.3, 53.6, 50.7 | never | 2.5, 2.4, 2.5 | 5,157, 4,854, 5,126 |
| `rewrite`, C | 56.0, 53.6, 54.9 | never | 5.0, 5.3, 5.4 | 5,410, 5,388, 5,522 |

A hot add now costs what a cold one does. The cost fell on `rewrite`, whose books have no tallies: it
settled about as many, with twice the attempts and 7% more CPU. That was not traced, since
[the next step](history/finishing-at-the-owner.md) took it away.

`single` settles 8,000 bounded adds a second on one escrow with a p99 of 86 ms (`1ffd26b`, scale 0.2,
30 ms links, 8 s), where the first version settled none. `--find-rate` put its ceiling at 18,340 a
second for 30 s, in one search just before `279de71`. Three later rounds of 10 s
[put it at **20,000**](history/measurements-of-the-old-node.md#the-ceilings-of-one-object).

## Nobody starves

A stream of adds never leaves its object free, so whatever needs it quiet could wait for ever. On a
conflict the older transaction waits and the younger gets No, and one that has lost twice leaves a
reservation, which bars younger work.

A reservation carries the claim, and acts as a pending add that is not there yet. The simpler
reservation, "keep this tally quiet", was not built. By reasoning and not by measurement, it would
cascade: every add that lost to an exact read would reserve in its turn, and they would go one by one.

Two things went wrong.

- **Reservations outlived their transactions.** One burst of timeouts kept a hot object stuck for good,
  as each stale reservation stalled it for half a second. Now a transaction that ends says so (`f4ec90f`).
- **A wide transaction starved.** We thought that age alone guaranteed progress. But a transaction over
  200 busy objects heard only the first No of each attempt, reserved those objects, and lost others the
  next time. The simulator had it told `contended` after 1.7 s. Now one that has lost three objects
  reserves all that it uses, at every leader at once (`279de71`).

`lab/sim/tests/sim/starvation.rs` and `reservations.rs` pin these cases in simulated time. If
reservations bar nobody, all five tests of starvation fail. If an ended transaction's are not released,
or its stragglers may make new ones, the sixth does. On real processes, three runs on one cluster, with nothing wrong:

```sh
hopwire bench --scale 0.2 --link-delay 30ms --seconds 20 --shared-rulebook --awkward
```

| Transaction | Sent in each run | Worst wait, ms |
|---|---|---|
| The exact balance of the busiest account | 15 or 16 | 606, 614, 565 |
| A change to its credit limit | 16 to 18 | 631, 639, 397 |
| A large debit on a nearly empty, busy account | 16 | 369, 852, 479 |
| A write to the rulebook that everyone reads | 16 or 17 | 518, 815, 424 |
| A sweep of 200 accounts, spread over all 12 controllers | 12 | 1,057, 1,032, 1,036 |

The traffic pays for their turns. With each of the five coming nearly once a second, all of it still
settled within 2 s, but the cold p99 was 545 to 729 ms, against 82 in a run with neither flag. The
sweep's program crosses every controller, and its time at 60 of them has not been measured.

## A storm between exact readers and adds

The demo showed it: six exact reads a second of an account that was being paid, and payments took 17
attempts. The simulator agreed, with no fault at all: 100 adds a second to one cell for 5 s, 30 ms
links, and a reader every 170 ms. A *statement* only reads. A *sweep* also moves money out. A *wide*
reader reads the payer too, so it meets the adds twice.

Our guess was that barred adds retry blindly. They do, but that was the smaller half. An add that has
lost twice reserves too, so by age the cell changed sides for every single reader. That takes longer
than 170 ms, so the queue grew until everyone gave up.

| Adds that failed, of 500 (most attempts) | Statements | Sweeps | Wide |
|---|---|---|---|
| Before | 257 (16) | 276 (16) | 384 (17) |
| Twice the back-off | 312 (15) | 322 (14) | 387 (14) |
| Barred adds wait at the leader | 77 (3) | 79 (3) | 163 (4) |
| Waiting readers take one turn together | 0 (9) | 196 (16) | 378 (18) |
| Both | 0 (3) | 10 (3) | 281 (4) |
| **Both, for readers that wait for one object only** | 0 (3) | 59 (3) | 97 (4) |

A reader that passes an add at one object and waits behind it at another closes a cycle, which we take
to be why wide readers did worse with both. The last row also makes adds wait only when an exact
reader is in their way. Each cell is one run of one seed. Nothing changes before a second lost vote.

This is not a cure for all. Sweeps shut each other out too, so six a second is about all that one
account can serve, and 18 of 30 wide readers still failed (15 before). At half that rate of sweeps
nothing failed before or after, but the adds made 1,200 attempts where they had made 758.
The next section took the readers' shared turn away again.

## Exact readers that do not meet the adds

Every remedy above shortens a queue in which readers and adds take turns. These two need no turns.
Each is used at a transaction's second attempt, so one that meets nobody pays nothing. The figures here
are simulated, and [those of real processes](#each-remedy-on-its-own) follow.

**A bookmark, for one that changes nothing** (`5ce49c8`). A GET reads at a cut and blocks nobody. A
statement could not, only because its receipt must lie at the identifier at which it read, and by the
time it has read, the floor is past that. So the order is turned round. The receipt is voted on first,
alone, and its proposal is the cut. The program then runs pinned to it, on any number of controllers,
and the commit brings the true record. Recovery cannot know that record, so an inquiry aborts a bookmark.

**A barrier, for one that also writes** (`eef3634`). A sweep's debit is a real conflict with other
debits. But it need not hold the account across the link: it [finishes at the owner](history/finishing-at-the-owner.md).
While the pending adds drain, new ones *wait* at the leader, where they used to get No. Then every
waiting sweep is run, one after another in the same turn, and then the adds are voted on.

The same load as above, by a new throwaway script, one run of one seed. "Before" is `4c6e484`. Its
sweeps pay a third cell, and fared better than those above. A *wide sweep* reads both busy cells and pays.

| Reader | Every | Adds that failed, of 500 | Adds' p50, ms | Readers that failed | Readers' p50, ms |
|---|---|---|---|---|---|
| Statement | 170 ms | 0 → 0 | 421 → 63 | 0 → 0 of 30 | 447 → 259 |
| | 50 ms | 0 → 0 | 490 → 63 | 0 → 0 of 100 | 393 → 260 |
| Sweep | 170 ms | 0 → 0 | 514 → 63 | 0 → 0 | 451 → 285 |
| | 50 ms | 397 → 0 | 2,332 → 64 | 50 → 0 | 2,264 → 246 |
| Wide | 170 ms | 76 → 0 | 1,817 → 63 | 15 → 0 | 1,860 → 287 |
| | 50 ms | 234 → 0 | 2,185 → 63 | 81 → 0 | 2,025 → 288 |
| Wide sweep | 170 ms | 102 → 0 | 1,859 → 931 | 19 → **20** | 1,761 → 598 |
| | 50 ms | 420 → 0 | 2,223 → 1,008 | 69 → **89** | 2,128 → 240 |

**Wide sweeps are not cured.** Only one controller can decide, so they still queue, and about two a
second get through. So does a sweep whose amount goes to another controller, since a second run may
not change a shared add there. With both mechanisms, 115 and 340 adds still failed for them. Now a
reader whose turn cannot come in time is told `contended` early, and an add never is for readers
(`5fcb3d8`). The adds wait about a second.

Running every read-only transaction under a bookmark was not built: it takes three round trips where
a vote takes one, and a transaction is known to change nothing only after it has run.

**A bug that 1,500 seeds missed.** The second attempt was referred to the owner of the tally that the
first had lost, even if the second run never went there. That crashed its gateway (`6595b8f`).

| Planted | Caught by |
|---|---|
| A bookmarked program reads the latest, and not its cut | 134 of 600 seeds |
| One that turns out to append is committed all the same | 72 of 600 |
| An inquiry seals a bookmark | 21 of 600, and the model |
| The gateway answers before the bookmark's commit is reported | The model. Not planted in the code |
| A barrier bars nobody; readers are never turned away | One test each in `starvation.rs` |

## Each remedy on its own

Each commit ran in turn with the one before it and with the first version, three times, on 32 cores
with nothing else to do. The round trip was 61 ms, and nothing was wrong. The first version's benchmark
has no `--awkward`, so `3117d51` stands for it: the same server, with that flag added.

```sh
lab/measure/compare --bench '--scale 0.02 --hot-objects 40 --rate 8000 --seconds 7 --warm-up 1 --patience 3' \
  --run 'skewed --awkward' 3117d51 f00837e 279de71 8fb3b2e e20ebfc 4c6e484 5ce49c8 eef3634 2a779b3 5fcb3d8
```

The traffic, in ms. All of it settled within 2 s, except in the first version: 87% of cold and 4% to 5% of hot.

| | Cold p50 | Cold p99 | Hot p99 | Attempts, hot | CPU µs each | Messages each |
|---|---|---|---|---|---|---|
| First version | 283, 281, 281 | never | never | 2.95, 3.01, 3.03 | 2,800, 2,598, 2,637 | 40, 37, 38 |
| `f00837e` | 69, 69, 69 | 212, 371, 251 | 590, 590, 623 | 1.31, 1.32, 1.37 | 2,106, 2,129, 2,079 | 20, 21, 21 |
| **Reserve everything** | 68, 69, 69 | 330, 258, 283 | 553, 602, 709 | 1.41, 1.38, 1.43 | 2,244, 2,089, 2,203 | 22, 21, 21 |
| `8fb3b2e` | 72, 71, 71 | 573, 438, 528 | 963, 549, 713 | 1.82, 1.32, 1.53 | 1,967, 1,965, 1,957 | 23, 22, 22 |
| **Barred adds wait** | 71, 71, 71 | 401, 471, 424 | 766, 614, 684 | 1.40, 1.37, 1.31 | 2,001, 1,959, 1,947 | 21, 22, 22 |
| `4c6e484` | 71, 71, 71 | 319, 336, 375 | 700, 537, 578 | 1.30, 1.26, 1.28 | 2,083, 2,022, 2,018 | 22, 22, 23 |
| **Bookmarks** | 71, 71, 71 | 346, 346, 369 | 403, 414, 506 | 1.17, 1.17, 1.17 | 2,020, 2,000, 1,947 | 22, 23, 22 |
| **Barriers** | 71, 71, 71 | 274, 229, 281 | 371, 297, 340 | 1.14, 1.08, 1.10 | 2,021, 1,990, 2,006 | 22, 22, 22 |
| `2a779b3` | 71, 71, 71 | 344, 246, 377 | 416, 358, 512 | 1.17, 1.12, 1.22 | 2,078, 1,974, 2,024 | 22, 22, 22 |
| **Readers turned away** | 71, 70, 71 | 344, 309, 342 | 485, 360, 403 | 1.18, 1.14, 1.14 | 2,026, 2,035, 1,989 | 22, 22, 22 |

The worst wait of each of the five, in ms. A run sends at most seven of each. "Never" is that a client gave up.

| | Exact balance | Credit limit | Large debit | Rulebook | Sweep of 200 |
|---|---|---|---|---|---|
| First version | never | never, never, 6,324 | never | never | never |
| `f00837e` | 586, 598, 590 | 569, 212, 578 | 244, 227, 260 | 234, 395, 260 | never |
| **Reserve everything** | 514, 618, 512 | 506, 500, 700 | 245, 261, 239 | 311, 250, 319 | 791, 872, 1,036 |
| `8fb3b2e` | 1,012, 492, 606 | 664, 247, 602 | 367, 342, 255 | 655, 416, 672 | 987, 918, 975 |
| **Barred adds wait** | 692, 557, 598 | 672, 403, 249 | 346, 250, 289 | 438, 586, 700 | 1,036, 778, 963 |
| `4c6e484` | 582, 606, 522 | 770, 253, 255 | 254, 241, 401 | 285, 397, 506 | 1,044, 893, 999 |
| **Bookmarks** | 293, 289, 291 | 228, 237, 219 | 510, 565, 537 | 352, 403, 520 | 901, 1,155, 1,016 |
| **Barriers** | 303, 305, 301 | 231, 272, 242 | 545, 498, 303 | 334, 231, 311 | 1,130, 1,020, 1,065 |
| `2a779b3` | 313, 309, 346 | 236, 233, 240 | 274, 518, 520 | 401, 243, 512 | 975, 823, 987 |
| **Readers turned away** | 338, 309, 338 | 212, 291, 260 | 651, 565, 537 | 449, 346, 461 | 1,004, 926, 1,090 |

- **Reserving everything** is what lets the wide sweep through. Hot requests pay with 5% more attempts.
- **That barred adds wait shows no clear gain:** two rounds were better and one worse. One exact
  reader a second is not the storm that it was built for. Barriers have since replaced part of it.
- **Bookmarks** halve the exact reader's worst wait, though not its median, and take an eighth to two
  fifths off the hot p99. **The large debit's worst wait about doubled,** and stayed there. That is not traced.
- **Barriers** look like a gain in the tails, but `2a779b3` has them too and is back where bookmarks
  were, so it may be noise. **Turning readers away** shows nothing. None of the five often does what these two are for.
- None costs the cold median anything. Only reserving everything may cost CPU: 6% in two rounds of three.

So the last two were also given the load that they were built for, by `scripts/measure-sweeps` (last in
`ed27496`; `hopwire bench --beside` has since replaced it): each
busy account is paid 100 times a second and emptied 20 times. The versions ran in turn, three times, on
16 cores that others used too (a load average of 16 at the end). It neither measures CPU nor checks histories.

```sh
cd target/versions && ../../scripts/measure-sweeps 9adc44c 5ce49c8 eef3634 2a779b3 5fcb3d8
```

| Narrow sweeps | Payments that failed, of 500 | The rest's p50, ms | Sweeps that failed, of 100 | The rest's p50, ms |
|---|---|---|---|---|
| First version | 485, 488, 486 | 2,458, 2,777, 3,139 | 97, 98, 96 | 65, 1,333, 2,693 |
| `5ce49c8` | 89, 120, 134 | 1,635, 1,655, 1,663 | 0, 4, 20 | 784, 877, 280 |
| **Barriers** | 3, 0, 9 | 1,407, 1,457, 1,228 | 10, 13, 11 | 267, 262, 263 |
| `2a779b3` | 3, 0, 0 | 1,285, 314, 316 | 8, 4, 9 | 266, 267, 265 |
| **Readers turned away** | 0, 0, 0 | 562, 795, 592 | 11, 7, 7 | 263, 267, 265 |
| `4d4ea7f`, run afterwards | 0, 0, 0 | 300, 728, 755 | 6, 9, 7 | 261, 275, 277 |

| Wide sweeps | Payments that failed, of 1,000 | The rest's p50, ms | Sweeps that failed, of 100 | The rest's p50, ms |
|---|---|---|---|---|
| First version | 983, 985, 988 | 2,514, 2,667, 2,261 | 97, 98, 97 | 3,171, 1,937, 1,474 |
| `5ce49c8` | 383, 413, 429 | 2,040, 1,892, 1,649 | 58, 61, 49 | 280, 285, 275 |
| **Barriers** | 309, 209, 255 | 2,312, 2,282, 2,319 | 90, 92, 93 | 470, 466, 642 |
| `2a779b3` | 299, 182, 318 | 2,324, 2,217, 2,342 | 91, 86, 94 | 654, 293, 840 |
| **Readers turned away** | 0, 0, 0 | 836, 803, 861 | 87, 86, 86 | 1,118, 1,096, 1,054 |
| `4d4ea7f`, run afterwards | 0, 0, 0 | 820, 951, 832 | 86, 86, 79 | 1,059, 1,160, 681 |

Barriers all but end the payments' failures beside narrow sweeps, and turning readers away ends them
beside wide ones. **Wide sweeps pay for it:** about nine tenths fail, where it had been 49% to 61%. Of narrow ones
about a tenth fail, before and after.

**The simulator flattered barriers.** There, with narrow sweeps every 50 ms, nothing failed and an add
took 64 ms. Here payments wait from a third of a second to one and a half. The cause is not traced.

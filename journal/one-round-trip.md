# One round trip

## The problem

In [the first version](history/the-first-version.md) a cold transaction took four round trips of the link,
and 5.6 over eight controllers. Its program went from leader to leader, and two hops in three crossed
a region. Then the prepare went to a leader, the leader to a follower and back, and the vote home.
The longer the trip, the staler the first read.

## What was built

- **A: run on the nearest replica** (`f3ad668`). With a replica of each controller in each region, a
  program never leaves its client's region. Its reads are one replication delay old, however far it
  hops. Leaders still validate.
- **B: the follower beside the coordinator reports the vote** (`6d057fa`). The leader syncs before it
  replicates, so a follower that has synced too knows that a majority has.

A rests on two rules, and a bug was planted in each, at `aad67ff`. When leaders trusted what a follower had only
read, 404 of 600 seeds failed. When a follower that had fallen behind ran programs anyway, its scenario did.

B needs one condition that the starting design left out: the follower must know of a leader. Without
it 86 of 3,000 seeds fail; see [disks-that-lie.md](disks-that-lie.md). Taking locks while hopping was
not built. In the models made before the project it was no faster than the first version's design.

## Each step's gain and cost

The steps are cumulative, so each is judged by the row above. C, D and E are in
[adds-share-an-object.md](adds-share-an-object.md) and
[finishing-at-the-owner.md](history/finishing-at-the-owner.md), from the same runs.

```sh
lab/measure/compare --bench '--scale 0.05 --seconds 6 --warm-up 1 --patience 3' \
  --run even --run rewrite --run tangle --run skewed \
  first-version f3ad668 6d057fa d5d36f7 4a343f9 1ffd26b
```

That is 12 controllers, 30 ms links and 2,000 a second, which asks as much of each hot escrow as scale
0.2 does. The machine had 32 cores and nothing else to do. The versions ran in turn, three times, each
on the workloads shown for it, and every run is here. Nothing was wrong in any. The round trip was 61 ms.

| `even` | Cold p50 ms | Cold p99 ms | Hot within 2 s, % | CPU µs each | Messages each |
|---|---|---|---|---|---|
| First version | 247, 247, 247 | 311, 309, 309 | 24.8, 28.4, 20.5 | 5,222, 5,113, 5,153 | 38, 39, 38 |
| A | 127, 127, 127 | 132, 133, 133 | 21.5, 24.8, 23.3 | 5,143, 5,129, 5,304 | 36, 37, 38 |
| B | 67, 67, 68 | 73, 72, 71 | 99.4, 93.9, 94.4 | 5,003, 5,028, 5,075 | 35, 37, 35 |

| Hot within 2 s, % | `rewrite` | `skewed` |
|---|---|---|
| First version | 26.3, 24.9, 34.8 | 6.2, 6.0, 6.1 |
| A | 31.6, 34.6, 32.9 | not run |
| B | 53.3, 53.6, 50.7 | 9.5, 8.3, 8.3 |

Each step about halves the wait, at no cost that these runs can show. **A alone does nothing for hot
objects,** though fresher reads sound as if they should. B helps, as it shortens the time that an
object is held, but hot requests in `even` still took 2.8 to 2.9 attempts. The CPU figures are high
because the rate is low: at 8,000 a second they are about 2,100 µs, and at 18,000 about 1,100.

## All five steps together

```sh
lab/measure/compare --rounds 1 --bench '--scale 0.2 --seconds 8 --patience 3' 1ffd26b
```

One run each at 8,000 a second, in round trips of 61 ms, with the aim in brackets. All requests
settled within 2 s, apart from the hot ones of `tangle`.

| Workload | Cold p50 | Cold p99 | Hot p99 | Attempts, hot |
|---|---|---|---|---|
| `even` | 1.13 (1.25) | 1.39 (2.2) | 1.41 (2.2) | 1.00 (1.1) |
| `skewed` | 1.13 (1.25) | 1.39 (2.2) | 1.41 (2.2) | 1.00 (1.1) |
| `rewrite` | 1.13 (1.25) | 1.36 (2.2) | 3.52 (4.5) | 1.00 (1.2) |
| `chain` | 1.18 (1.35) | 1.33 (2.5) | 1.31 (2.5) | 1.00 (1.1) |
| `skewed`, homed | **3.07 (3)** | 4.33 (5) | 4.33 (5) | 1.00 (1.1) |
| `tangle` | 1.13 (1.25) | 1.57 (2.5) | | |

Homed placement **missed its median** by 4 ms. Its hops really do cross regions, so its waits come in
whole round trips. The median transaction makes three, and any work at all puts it over.

## Homed placement: one crossing fewer

Counting every way to draw three to five of twelve controllers gives the share of transactions that
need at most five one-way crossings, the vote's two included. It must be over half.

| Idea | Five or fewer | |
|---|---|---|
| As it was | 48% | So the median needs six |
| Coordinate in the first object's region | 25% | The request and the answer must cross too |
| Visit the custodians in the best order | 52% | Barely, and the order is the program's, not ours |
| The last stop sends every prepare | 74% | A silent run might have committed, so every timeout is `unknown` |
| **The last stop sends the distant prepares** | **68%** | Built (`2a779b3`) |

Caching objects that seldom change would save whole hops. It was not built, as the project's premise
is to move the program and not the data.

The last stop names the attempt, and leaves to the gateway the prepares of the participants in the
gateway's region. If there is none, it sends nothing. So the reason for
[the gateway to coordinate](the-commit-protocol.md) stands: nothing commits that it has not taken up,
it may launch a second run freely, and `aborted` is exact. **What is given up** is that a run leaves no
trace at all. If its way home is lost, its holds stay for 800 ms, until their owners inquire. To keep
that rare, only a first launch sends ahead, and only in its first 300 ms.

With the bug planted that the last stop sends every prepare, 42 of 600 seeds fail, and so does the model.

The commit and its parent ran in turn with the first version, three times, on 32 cores with nothing
else to do. The round trip was 61 ms, and nothing was wrong.

```sh
lab/measure/compare --cluster '--controllers 12 --link-delay 30ms --placement homed' --run skewed \
  --bench '--scale 0.02 --hot-objects 40 --rate 8000 --seconds 4 --warm-up 1 --patience 3' \
  first-version eef3634 2a779b3
```

| `skewed`, homed | Cold p50 ms | Cold p99 ms | Hot p99 ms | Hot within 2 s, % | CPU µs each | Messages each |
|---|---|---|---|---|---|---|
| First version | 189, 189, 189 | 492, 481, 489 | never | 11.5, 11.3, 11.7 | 2,215, 2,128, 2,177 | 26, 25, 26 |
| Without | 190, 190, 190 | 262, 262, 261 | 264, 259, 261 | 100 | 1,901, 1,867, 1,901 | 21, 21, 21 |
| Prepares sent ahead | 163, 163, 163 | 238, 238, 238 | 238, 238, 237 | 100 | 1,910, 1,904, 1,975 | 21, 21, 20 |

The median falls by 27 ms, to **2.67 round trips**. Nothing before had improved on the first version's.
It took more CPU in every round, by 0.5% to 4%.

## With no link delay: a miss

The aim was that nothing gets slower. Cold tails did, and so did the median of `chain`. These runs
alternate the first version with a build of all five steps, at scale 0.2 for 6 s. The first pair met
other load on the host.

| | Cold p50 ms | Cold p99 ms | Hot p99 ms | CPU µs each |
|---|---|---|---|---|
| `even`, first version | 8.7, 7.4, 7.6 | 21, 16, 14 | 44, 40, 38 | 1,854, 1,825, 1,846 |
| `even`, later | 8.6, 7.5, 8.0 | 32, 19, 17 | 34, 19, 17 | 2,021, 1,967, 1,991 |
| `chain`, first version | 13.4, 9.2, 9.3 | 44, 15, 15 | 89, 40, 46 | 2,169, 2,204, 2,190 |
| `chain`, later | 16.5, 10.6, 10.6 | 44, 30, 22 | 42, 31, 22 | 2,392, 2,463, 2,520 |

The later build is from just before `279de71`, and has admission control and credentials too. But
`1ffd26b`, which has neither, leaned the same way in one run: 5% more CPU on `even` and 10% on `chain`,
whose cold p99 was 21 ms against 17. Its other four workloads were no slower. The cause has not been
traced. A guess is that hops now wake three times as many processes, each for a smaller batch.

## With no link delay: traced

Once [busy nodes rested](history/cpu-per-transaction.md), `chain` took 17 ms against 10. Sampled traces say
where. These are medians in ms at scale 0.2 and 8,000 a second, from two rounds of 3 s on a machine
with nothing else to do (`scripts/trials` at `8a6e463`). An
earlier round is left out: the host withheld a seventh of the CPU, and `chain` took anything from 19 to 61.

| | `even`, cold p50 | `chain`, cold p50 | Its run | Its vote | Its CPU µs |
|---|---|---|---|---|---|
| First version | 7.6, 8.6 | 9.3, 11.0 | | | 2,285, 2,229 |
| With rests | | 16.8, 16.6 | 5.8, 5.7 | 8.3, 8.3 | 2,047, 1,957 |
| No rests, as in all below | 8.0, 7.9 | 10.7, 10.9 | 2.3, 2.2 | 7.1, 6.9 | 2,590, 2,463 |
| Outcomes wait 4 ms to share a sync, as in all below | 8.3, 7.7 | 10.9, 10.8 | 2.3, 2.1 | 7.2, 6.9 | 2,606, 2,467 |
| Leaders report the votes | 7.8, 7.9 | 11.3, 10.8 | 2.4, 2.3 | 7.2, 7.0 | 2,603, 2,519 |
| 1 ms between a leader's entries | 8.6, 8.4 | 11.6, 10.6 | 2.5, 2.3 | 7.5, 6.3 | 2,586, 2,533 |
| Programs run at the leaders | 8.0, 7.4 | 10.0, 10.1 | 2.5, 2.5 | 6.0, 6.3 | 2,335, 2,338 |

- **The rests were 6 ms of the 7.** A rest that only saves CPU is now at most a twelfth of the round
  trip that the node's own probe measures, and so vanishes where there is none. A node that could not
  otherwise keep up still rests: with no rests at all, 40,000 a second had a p50 of 107 ms against 63.
- **The wait for the clock was nothing**, and it makes no difference who reports the vote.
- **Most of what is left is the disk**, in both versions. A sync takes 1.2 ms when 36 processes share
  it, and a vote waits for two, each behind the one that is already running.
- **Running at the leaders** wins back about half of the remaining millisecond, and the CPU, which bears
  out the guess above. It was not kept, because it gives the busiest leader all of its controller's
  programs: of 40,000 a second 31,450 settled, against 40,916.
- **A leader that sends before it syncs** was tried, unsafely, to see what it would be worth. The vote
  of `even` took 5.3 and 5.9 ms against about 5.4 in other runs, and there were more messages.

Needed rests first began at 12,000 messages a second. `chain` seemed to brush that, for its run took
3.0 and 3.8 ms, and 16 and 17 when programs ran at the leaders. They begin at 15,000. As built, by
`lab/measure/compare --cluster '--controllers 12' --bench '--scale 0.2 --seconds 3 --warm-up 1 --patience 3'`:

| | `even` p50 / p99 | `skewed` | `chain` | CPU µs, `even` and `chain` |
|---|---|---|---|---|
| First version | 7.6 / 17, 7.3 / 22 | 7.8 / 17, 7.5 / 12 | 9.9 / 69, 9.5 / 19 | 1,870 and 2,207 |
| Now | 8.4 / 19, 7.6 / 22 | 7.8 / 22, 7.8 / 13 | 11.2 / 28, 10.3 / 24 | 2,086 and 2,570 |

**The aim is still missed, by up to 0.8 ms, and by 0.8 to 1.3 in `chain`.** With no delay both the old
rule and the new kept up with 30,000 and 40,000 a second for 5 s. The new one is slower there, with a
p50 of 45 and 81 ms against 36 and 62.

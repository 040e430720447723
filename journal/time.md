# Time

## The problem
History identifiers must follow real time, even between transactions that share no object, and
wall clocks will not do: prototypes before the project measured them 57 ms apart, and they get
stepped. So a node needs two numbers. `upper` is above every time that has passed anywhere, and
`passed` is below every later `upper`. The gap between them is a wait that every commit pays, beside its votes.

## What was built
Each of the three directory replicas is a witness with a time of its own. Every node polls all
three, four times a second, and bounds each from the round trips. `crates/clock/src/lib.rs` has the
argument. The bounds hold if **every monotonic clock runs within 200 ppm of true time**. Order at first rested
on them, and [no longer does](paused-clocks.md): a majority of the witnesses now dates each request, and has shown its time
before its answer leaves. The bounds only propose identifiers, choose when to ask, and count spans of time.
[Wall clocks](wall-clocks.md) decides how far those are followed.
There are now [five seats](five-seats.md), which move.

- **One rule instead of two.** The starting design had a lifetime for readings and, apart from it, a
  ceiling in the log. Here a reading expires when its upper bound reaches the ceiling, so the
  ceiling is a lease, of 6 s. Nodes tell time for over 5 s without the directory's majority, but can date no request.
- **One way to be set.** A witness whose lease has run out is bound by no reading, and may jump to
  the others' time. Founding, restarting, an outage and being far off all take that one path.
- **Silence is counted from taking the seat in the log**, not from the start of the process. The
  machine that was replaced may still be alive, and was renewing its lease until then.
- **A cold start has one winner.** With nobody to follow, a witness proposes a time,
  on condition that nothing was granted meanwhile. The other two then follow it by round trips.
- **Samples are intersected.** Each side keeps its own fastest trip, and loosens by 732 ppm.

Not tried: reading the time from the directory's leader for each transaction (every transaction
would pass through one node), and hybrid logical clocks (they do not order unrelated transactions).

## Numbers
All from a seeded world (the tests are now in `lab/sim/tests/sim/directory`), none from real machines. It runs the
real Raft group, with each clock at -200, 0 or +200 ppm, and 50 µs added to every trip. The worst
wait on any node at any instant, over 24 seeds
(`cargo test -p hopwire-sim directory::wait -- --nocapture`):

| | No link delay | 30 ms links |
|---|---|---|
| From the first reading of a new cluster | 0.60 ms | 60.64 ms |
| From the first reading after all restart | 0.60 ms | 60.65 ms |
| One witness dead | 0.81 ms | 60.86 ms |
| One restarted, and another killed the instant it speaks | 0.81 ms | 60.90 ms |
| One was a second off, and 12 s later another is killed | 0.83 ms | 60.87 ms |

From a throwaway test in the same world, sampling every node every 37 ms:

| Jitter on each trip | Median | Worst | Median, one dead | Worst, one dead |
|---|---|---|---|---|
| No link delay, up to 50 µs | 0.34 ms | 0.59 ms | 0.41 ms | 0.79 ms |
| 30 ms links, up to 2 ms | 61.1 ms | 63.0 ms | 61.5 ms | 63.8 ms |
| 30 ms links, up to 5 ms | 61.7 ms | 64.3 ms | 62.4 ms | 66.2 ms |

A new cluster told time everywhere at most 0.31 s after its processes started, or 0.97 s with 30 ms
links. After all restarted it took at most 7.7 s. In a release build on a busy machine, `upper` took
4 ns, `passed` 6 ns, and `passes_at` 17 ns for a time still to come.

The promise is checked on every node at every step, under kills, pauses, one-way cuts, old and empty
disks, wall clocks stepped by hours, and messages lost, repeated and up to 10 s late. Two such tests
ran clean on 3,000 seeds each, 40 draws a seed (`HOPWIRE_SEEDS=3000`; 100 by default).

## Wrong guesses
1. **Steer toward the median.** The median witness never moves, so a clock at +200 ppm had to make up
   400 ppm alone, with 300 ppm of steering. With one witness then killed, the wait was 1.20 ms
   without link delay. Stronger steering would widen every node's bounds. Now the earliest and the
   latest both steer to the point halfway between them: 0.81 ms.
2. **A witness gives way only when it is provably far off.** One seed left a witness 17 ms off, and a
   wait of 77 ms. Over a 60 ms round trip no gap under 30 ms can be proved, so I made it go by its
   best guess. That closes a real hole, but it was not this bug: the seed then stalled instead. A
   trace showed the witness giving way correctly, and then setting itself from a sample taken while
   its own clock was running wild. Now it forgets its samples when its lease runs out: 60.87 ms.

## Rules taken out, one at a time
| Without | What the tests saw |
|---|---|
| The silence after a restart | `upper` 4.2 s below a time that had passed; two machines speaking from one seat |
| Starting above the old ceiling | `upper` 5 hours below, after the wall clocks were stepped back |
| Readings ending at the ceiling (3 s later instead) | `upper` 1.2 s below |
| A lease no longer than the silence (twice as long instead) | `upper` 5.6 s below |
| Enough allowance for drift and steering (244 ppm instead) | `upper` 6.5 µs below |
| One winner at a cold start | Waits of 88 ms on 30 ms links, and stalls |
| Giving way when far off | A wait of 1.01 s |
| The median of the wall clocks | Cluster time 3 hours off |
| Intersecting samples | A worst wait of 69.9 ms under 5 ms of jitter, against 64.5 ms |

## What it costs, and what is left
- A restarted witness is silent for 6 s, so a restart of the whole cluster takes that long, and so
  can losing a second witness within 6 s of restarting the first.
- At first nothing pulled cluster time back to wall time, so it drifted as the witnesses' crystals
  did, about 9 s a day at 100 ppm. It is now steered.
- On Linux, a time daemon that slews the wall clock slews `CLOCK_MONOTONIC` and `CLOCK_BOOTTIME` with
  it, and may do so by far more than 200 ppm. The first version read `CLOCK_BOOTTIME`. Nodes now read
  `CLOCK_MONOTONIC_RAW`, plus the difference of the other two for time spent suspended. That has not
  been tried under a real slew or suspend. A node that sees proof that its clock breaks the
  assumption replaces its bounds on that witness, and [names the suspect](bugs/one-fast-witness.md). Proof can
  come too late, or never, which costs only time.

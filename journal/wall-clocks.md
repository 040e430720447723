# Wall clocks

**Decision.** Cluster time follows the majority of *all* nodes' wall clocks: by steering when it is near, and by a leap
when it has been behind for 15 s. A cold start leaps only if all three witnesses agree. Without `hopwire leap`, the first
goes [a minute in a day at most, and the second 3 days](bugs/wall-clocks-fire-timers.md).

| Option | Two witnesses a day fast | One witness wrong after an hour's outage | Crystals that drift |
|---|---|---|---|
| The median of three at a cold start, and nothing afterwards, as at first | A day ahead for good | Right | 9 s a day at 100 ppm |
| All three at a cold start, and nothing afterwards | Right | An hour behind until the next cold start | The same |
| That, and follow two of the three while running | A day ahead, 15 s later | Catches up | Steered |
| **That, and follow most of all nodes** | Right | Catches up | Steered |

Only the first and the last were built.

## The problem
When everything restarted, the witnesses began from the median of their wall clocks. With two of them a day fast, cluster
time leapt a day, which expired every receipt, and a resend paid twice. A leap of 200 years was accepted the same way.
Time can never be taken back, so either was for good. Receipts no longer depend on it, but timers, tokens and the dates in the record do.

## What was built
Every poll now carries its sender's wall clock, so each witness hears them all (`clock/src/walls.rs`, `offset.rs`).

- **Steering** adds up to 200 ppm to all three witnesses alike, within the 300 that the bounds already allowed for.
  So no commit waits longer. With every crystal 150 ppm off, the simulated cluster was within 0.3 s of true time after
  100 minutes, in which it would have drifted by 0.9 s.
- **A leap** is one entry in the directory's log, which says by how much. Each witness lets its lease run out, and so is bound
  by no reading, as at a restart. It then adds that amount to its own time. So the three stay in step, and none has to
  sample another. Over 30 ms links some node could not tell the time for 260 to 360 ms, in 24 seeds.
- Leaping by way of a cold start would have needed less code. But each witness would wait for the last one's lease, and then
  two would have to sample the third.
- **`hopwire leap`** does not set the time. It names the latest time up to which the wall clocks may be followed, by default
  the operator's own. So an operator who obeys `hopwire status` while the cluster's clocks are 200 years off does no harm.

## What failed
- Demanding all three for *any* move at a cold start would leave a cluster with one bad wall clock a second or so behind after each
  restart. So two are enough for the first 10 s.
- A new test makes leaps under faults, and checks that time ends within 2 s of the wall clocks. Seed 405 ended 4.1 s
  ahead. I suspected a leap made twice. It was an old rule: a cold start began above every ceiling, and one
  witness had just reserved 6 s ahead. Now it starts from the wall clocks if they are within a lease of that ceiling.
- One old test relied on two wall clocks causing a leap. It now has the third's reported by a stand-in, and still fails
  without the rule that it guards.

## What is left
If most wall clocks are wrong together for 15 s, by under a minute, or 3 days at a cold start, the cluster follows them, and then loses the
lead at only 17 s a day. It cannot tell that from its own machines having all been paused.

## How it got past the checks
The cold start is from `afee915`. The tests stepped wall clocks by hours, and one even demanded that time follow two that were 7 hours
ahead. They checked order, which a leap keeps. No simulated receipt ever expired, no step reached the 24 hours of retention,
and nothing compared cluster time with true time unless only one clock was wrong.

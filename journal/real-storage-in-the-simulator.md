# Real storage in the simulator

**The simulator runs the real log and the real stores, over a file system in memory that fails.** What used to imitate them
now only says what they should answer, and every answer is checked. The file system is `lab/disk`, and the rest is in `lab/sim/src/disk`.

| Beneath a simulated node | CPU for a seed | Can find | |
|---|---|---|---|
| A store that is a list in memory | 0.31 s | Nothing in the store, nor between it and the node | What we had |
| **Real storage, on a disk in memory** | 0.41 s | Both, with a crash between any two steps | Built |
| Real storage, on real files | Not measured | Not a missing sync, since nothing can cut the power | Rejected on paper |

The times are over seeds 0..400 and 0..300, with the real log in both, on a busy machine.

## The problem

Storage's own tests drive it as its authors expect a node to, and the simulator gave the node a store that behaved as
we expected. Nothing ran the two together under faults but real processes, which cannot repeat a failure or lose what was not synced.

## How

- **The disk promises what POSIX does, and no more.** A power cut keeps any subset of the unsynced writes and renames, and tears writes at any byte or sector.
  After a failed sync the data can still be read, and may yet be lost. It remembers what was overwritten, so a sync costs nothing, and a copy shares its bytes.
- **Jobs are events.** Storage owns no thread, so the world takes its jobs in a seeded order and gives each a duration. A crash stops them, and the log, at a random step.
- **One chronicle for each group** lists all that any replica has applied. A store that agrees is a beginning of it, so one number says what any of its reads must
  return. Replicas that differ are now caught at that append, and not at the next crash.
- **Each seed draws its sizes,** down to segments of 2 KB and no cache.
- **Rot harms files,** and knows only their names: a flipped bit, a ruined sector, a shortened or a deleted file. A store's file rots on one replica only, and only once all three have it.
  A log that loses more than a bit counts as a lying disk until it has been written again.
- **Faults aimed at one group,** such as a gap at chosen entries, are written through the real log, and the chosen record is then destroyed.
- **One fault is harsher than the real log.** A torn write may keep some of its entries and lose its term and vote. Nothing leans on a write being whole.

## What it found

Seeds 0..3000 sealed 220,000 segments, made 360,000 cold reads, and repaired 5,400 files and 4,800 segments of log. No store gave a wrong answer.

| Seed | What was seen | Cause | Fix |
|---|---|---|---|
| 2406 | A node did nothing but retry 1,300 reads | Each cold read that finished woke all that waited. In a scenario, 500 reads took 74,000 tries | Rest 50 µs for each one that was retried. The scenario allows 5,000 |
| 2754 | After damage, the log had a newer term than expected | The expectation was wrong. The log repeats the term from memory | The simulator |

**A wrong guess:** that real rot would be met as often as the imitation's was. Caches hide it, and a replica had to start again once in 190 seeds, against once in 28.
Most seeds with rot now have no cache, and some harm every file that they may, which makes it once in 25.

## What it does not reach

- Pages that cannot be read, and a disk that fills. The tests of the log have both.
- Two jobs inside each other. Each runs whole, unless a crash stops it.

# The checker

## The problem

Hopwire's promises are about what clients see, and most can be broken without any error being
raised. A check built from the server's own types would repeat the server's mistakes. So the checker
was written from the requirements and the HTTP interface, by someone who had not read the server, and
depends on none of its crates: it sees JSON values, and identifiers as strings.

## Verify the order, or search for one?

| Option | Verdict |
|---|---|
| Search for a serial order, as Knossos and Porcupine do | Not tried. The search is exponential in the number of concurrent and unknown operations, and a fault leaves hundreds unknown |
| Infer dependencies from lists, as Elle does | Kept as a second check. It is blind to tallies, absence, refusals and pinned reads, which is where this design is unusual |
| Replay in identifier order against a sequential model, and compare identifiers with real time | Chosen |

The replay is the only one that can say whether a `tryAdd` answer or a refusal was right. It is also
stricter than strict serializability, which is wanted: cuts are defined by identifiers, so a
serializable run with wrong identifiers still misleads an auditor.

The two checks do differ. With a planted flaw that backdates the identifier of a transaction on a
quiet object, the replay and the real-time check both complain and the cycle check finds nothing:
the data is serializable, and only the identifiers lie. A stale GET trips both.

Time to check a record from the sequential reference in `lab/check/tests` (release build, one
thread, machine busy with other builds; the audit nearly doubles the number of exchanges):

| Calls | Exchanges | Commits | Seconds |
|---|---|---|---|
| 10,000 | 18,857 | 5,384 | 0.09 |
| 100,000 | 187,964 | 52,184 | 1.9 |
| 500,000 | 938,228 | 257,610 | 13.8 |

For a long time it was shown only the probe's lists, and so missed lost updates on small objects. It
now judges [generated programs](generated-programs.md) too.

## Requests whose fate is unknown

The replay needs the fate of every request. Resending each until it is answered would settle them,
but would also commit the ones that were aborted on every send, and with them goes the test that
those leave no trace. So the audit asks for receipts instead.

An unknown request may still commit while the audit runs, after one history has been read and before
another. The audit therefore takes a cut first and pins every history to it. Receipts come second:
one that is missing then cannot belong below the cut, and one above the cut is ignored.

## Small decisions

- **Refusals carry a digest** of what the program had observed. Without it, a refusal made on a torn
  state passes whenever the true state would also refuse.
- **Steps are words** (`offer cell:a cell:b 40`), not parallel arrays of numbers. Parsing costs the
  probe some fuel, but evidence can be read without a key.
- **Balances start at zero and may go negative**, so conservation is "every identifier's changes sum
  to zero", which needs no model and holds at every cut.
- **Holds are tested by trial** as well as by asking `/v1/cluster`: each living cell is rewritten at
  the end. A leaked hold is just the kind that the server would fail to list.
- **`--url` ignores `HOPWIRE_URL`**, so that a forgotten variable cannot aim this load at a real cluster.

## What the first runs found

All on one machine that was busy with other work (load average 40 to 70 on 32 cores), against the
first version, in which a tally is an ordinary read and write.

**A false alarm.** `hopwire chaos --seconds 60 --hot 40 --cells 400 --seed 13` reported 193
violations, and seed 14 with `--faults disk` 806. They began once appended values passed 2^31, and
only in lists of one element: AssemblyScript's own `join` cuts a lone `i64` to 32 bits. Hopwire had
stored the right values. The probe now converts each element itself; nothing in the checker, the
workload or the faults changed, and both commands pass. Shorter runs never got far enough to see it.

**No wrong answer.** After that, ten runs of 60 or 120 s (seeds 13, 14, 16 to 18 and 21 to 25, with 2
to 6 controllers, both placements, and links of 0 to 30 ms) made 331,805 commits through 405 faults.

**A contended object can stay stuck.** With no faults and no link delay (`--seed 1 --seconds 5
--faults none`), commits fell from 264 in the first half second to 23 to 44 a second, and 176 sends
waited their whole second to hear `contended`. In the seed 14 run above, five of 40 escrows, each
offered under ten transactions a second, settled about one a second for the eight seconds after
their cluster had healed. No promise is broken, so the checker passes such a run, but it tests less:
with the default three hot cells and 30 ms links, seed 24 made 1,243 commits in 120 s, against the
1,200 it must. `--hot` was added to spread the contention. The default stays, so that this shows.

## Not done

The Elle export follows Elle's documented format, but has not been run through Elle, which could not
be installed where this was written. When someone else did run it, Elle crashed: letters' appends were
read and never written, since no client sees a delivery (245 of 3,594 elements in a 15 s run). A delivery is
now an operation that begins with its sender and lasts until the record ends, and the check for cycles
has it too. That check had passed over an element with no writer in silence, and the export's only test
counted lines. The test now demands one writer for every element. Elle has still not been run on it.

# The checker

## The problem

Hopwire's promises are about what clients see, and most can be broken without any error being
raised. A check built from the server's own types would repeat the server's mistakes. So the checker
was written from the brief and the HTTP interface, by someone who had not read the server, and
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

Time to check a record from the sequential reference in `crates/check/tests` (release build, one
thread, machine busy with other builds; the audit nearly doubles the number of exchanges):

| Calls | Exchanges | Commits | Seconds |
|---|---|---|---|
| 10,000 | 18,857 | 5,384 | 0.09 |
| 100,000 | 187,964 | 52,184 | 1.9 |
| 500,000 | 938,228 | 257,610 | 13.8 |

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

## Not done

The Elle export follows Elle's documented format, but has not been run through Elle, which could not
be installed where this was written.

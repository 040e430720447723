# History

These entries describe designs that were replaced, and runs of code that has since changed. They are kept for their figures and for what failed.
[The journal's index](../README.md) has the decisions in force, and [the results](../../docs/results.md) have today's figures.

## Replaced designs

| Entry | Decided | What failed |
|---|---|---|
| [The first version](the-first-version.md) | Build the whole idea plainly, and measure everything against it | A hot object served three a second, and more load settled less |
| [One thread per replica](one-thread-per-replica.md) | The first design of a node, built to make few wake-ups. Replaced by [tasks](../a-node-of-tasks.md) | |
| [Storage](storage.md) | The first design of a replica's history on disk. Replaced by [sealed segments](../sealed-segments.md) | |
| [Finishing at the owner](finishing-at-the-owner.md) | Run a rewrite again at the hot object's leader, and lend it a second hot object | Queued locks, built first, only made the failure orderly. Shorter turns did not make two hot objects scale |
| [Two deciders](two-deciders.md) | The younger of two that wait for each other gives up first | The first cure for this cycle covered only a voter and a decider |
| [A second clock](a-second-clock.md) | Date each request by two machines. Replaced by the above | A region is paused together |
| [CPU per transaction](cpu-per-transaction.md) | What was tried while each replica was a process: resting between turns, and cheaper reads | The aim of 300 µs is missed. Relaying looked like a large gain in overload, and was 3% |

## How two versions of the server became one

| Entry | Decided | What failed |
|---|---|---|
| [The rebuild](the-rebuild.md) | Set a new design of the node aside until the known bugs were fixed | It failed a test for a reason that nobody knew |
| [Joining the two trees](join.md) | The rebuild is the trunk, and the fixes are written into it again | Independent readers found four silent losses in the new consensus |
| [The joined API](join-api.md) | The released tree's handlers, on the rebuild's node | A three-way merge gave 139 conflicts |
| [The rebuild's own bugs](join-bugs-of-the-rebuild.md) | Interpret what cannot run as native code | Four were still there after the join |
| [The tests of both trees](join-tests.md) | Keep every name, limit and seed, and let a test fail until its fix is in | Ten cases and the tests of accepted losses had nothing left to test |
| [A second reading of those tests](second-reading-of-the-joins-tests.md) | Compare bodies and judges, and not names alone | Three allowances had come back, and the directory had lost its tests of empty disks |
| [Taking the ported fixes out](taking-the-ported-fixes-out.md) | Remove each rule in turn, and see a test fail | Ten of 67 went unnoticed |

## Runs of older code

| Entry | Decided | What failed |
|---|---|---|
| [Measurements of the old node](measurements-of-the-old-node.md) | The figures on which the earlier entries rest | One machine sustained 40,000 a second, at 535 µs each |
| [Sixty controllers](sixty-controllers.md) | The job at its full size, on separate machines | One firm's controller sets the limit, so five times the machines give 1.2 times the rate |
| [Faults on real machines](faults-on-real-machines.md) | Cut power, step clocks and fill disks on 18 machines | Admission control turned failovers into overloads |
| [Past the limit, and against an earlier version](results-wide.md) | Single short runs | At three times a rate that it keeps up with, it settles 88 to 91% of that |

The benchmark, just after the join: [the headline, bad days and 36 machines](results-of-the-join.md).

The benchmark, before the join: [one machine](results-one-machine.md), [contention](results-contention.md), [24 machines](results-twenty-four-machines.md),
[183 small ones](results-sixty-controllers.md), [long runs](results-long-runs.md), [overload](results-overload.md) and [against PostgreSQL](results-against-postgresql.md).
Also [the check from outside](results-from-outside.md).

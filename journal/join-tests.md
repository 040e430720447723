# The tests of both trees, on the joined one

**Every test of the released tree keeps its name, its limits and its seeds, and simply fails until its fix is in.** One whose
subject is gone has a line in [replaced-tests.tsv](replaced-tests.tsv), with its successor or the reason.

| Question | Choice | Instead of |
|---|---|---|
| The released simulator's hooks | Parts of the simulator itself, under the rebuild's words. The released `cut` is `sever`, and its `break_links` is `cut` | An adapter of aliases, which would have kept two names for each thing |
| Faults that the node could not pass at first | A [`Trial`](../lab/sim/src/trials.rs), which `--trial` gives to every seed. The usual seeds drew each only once it passed, and now draw all five | Seeds that are known to fail, among which a new failure would hide |
| Tests of an accepted loss | The same fault, after which the group must stop and lose nothing in silence | Retiring them all |
| Tests that strike one replica | `hopwire dev --apart` | Looking up which node holds what, in each test |
| Two checks from outside | One command, `lab/outside/check`, with both workloads | One workload. The cells have 77 faults and judge time, but need root and cannot move a replica. The witness runs anywhere, on any cluster, and through joins, drains and splits |
| The cases | Nine are in `lab/cases`. Ten were about accepted losses, and went with them | |

## What was changed in a fault test

| Test | Change | Why |
|---|---|---|
| Healing, in the random simulation | Each order to move the directory gets its own time, for two further orders at most | Seed 302371 failed with orders that ran one after another, each in good time |
| `growing` | Its client stays on one node during the first phase | One that followed the nodes could settle on a new one, whose share was then its requests. The balancer also no longer counts requests against a node that has time to spare |
| Waiting for memory to drain | Detours are allowed while links are cut | They are what a cut link should cause |
| `forgetting` | Two forgetful disks of the directory meet a directory of five. The override's tests have successors without it | The directory's size and the flag have changed |
| `forgeries` | The forged store names its node as its owner | A node now refuses another's files before any audit could see them |
| `as_typed` | A host may have a port, so the bad line has a scheme. `init` with a saved authority stands in for `certify` | The flags have changed |
| Assertions on aides, and on which controllers a directory awaits | Dropped | Those mechanisms are gone |
| The cells' faults that take the directory's majority | Three of five replicas, for two of three | The same |
| The cells' faults with three roles | Given to three of the directory's five, which is weaker there | `hopwire init` gives so many nodes a directory of five |

## What the tests found in the join itself

- The gateway still parsed JSON within a string, which the released tree had stopped.
- An export held which send a record was. No hash covers that, so a byte could change under the same digest.
- `drain` and `split` could exit with "nothing was applied" after the cluster had accepted the order. They now exit with 5. No test covers it.
- Carrying over the checks of each answer's names broke the discovery of nodes in the Python and TypeScript clients. Their type checkers caught it.
- The cells took any seven-digit number in the list of quotas for their counter, and so reported a quota that nobody had set.

## What did not come over

- The random faults `LostAide` and `Override`, whose mechanisms are gone, and `FailedSync`, which the disk in memory already draws.
- The released fuzzers' changes. They were to its own formats on disk.
- Storms in which three disks of a group forget at once. The way on from there is a restore.

## What is left

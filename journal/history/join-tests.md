# The tests of both trees, on the joined one

**Every test of the released tree keeps its name, its limits and its seeds, and simply fails until its fix is in.** One whose
subject is gone has a line in [replaced-tests.tsv](../replaced-tests.tsv), with its successor or the reason.

| Question | Choice | Instead of |
|---|---|---|
| The released simulator's hooks | Parts of the simulator itself, under the rebuild's words. The released `cut` is `sever`, and its `break_links` is `cut` | An adapter of aliases, which would have kept two names for each thing |
| Faults that the node could not pass at first | A [`Trial`](../../lab/sim/src/trials.rs), which `--trial` gives to every seed. The usual seeds drew each only once it passed, and now draw all five | Seeds that are known to fail, among which a new failure would hide |
| Tests of an accepted loss | The same fault, after which the group must stop and lose nothing in silence | Retiring them all |
| Tests that strike one replica | `hopwire dev --apart` | Looking up which node holds what, in each test |
| Two checks from outside | One command, `lab/outside/check`, with both workloads | One workload. The cells have more faults and judge time, but need root. The witness runs anywhere, on any cluster |
| The cases | Nine came to `lab/cases`. Ten were about accepted losses, and went with them | |

## What was changed in a fault test

| Test | Change | Why |
|---|---|---|
| Healing, in the random simulation | Each order to move the directory gets its own time, for two further orders at most | Seed 302371 failed with orders that ran one after another, each in good time |
| `growing` | Its client stays on one node during the first phase | One that followed the nodes could settle on a new one, whose share was then its requests. The balancer also no longer counts requests against a node that has time to spare |
| Waiting for memory to drain | Detours are allowed while links are cut | They are what a cut link should cause |
| `forgetting` | Two forgetful disks of the directory meet a directory of five. The override's tests have successors without it | The directory's size and the flag have changed |
| `forgeries` | The forged store names its node as its owner | A node now refuses another's files before any audit could see them |
| `as_typed` | A host may have a port, so the bad line has a scheme. `init` with a saved authority stands in for `certify` | The flags have changed |
| The case of a failed sync | Its holes are punched beyond the log's real end, and it is not set up unless a sync fails | At the old pages no write failed, and it then asked a node that had died of the full pool |
| The cells' program | Its tally is `@shared` | A firm's bounded add to another's private tally is now refused, which the model does not know |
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

## Whole runs

`.ci/run` was first run whole at `7e631c65`, beside other work at a load of about 200, and took 2,132 s. Of 1,927 tests, 13 failed, and every other part passed.
Nine failed because a node that had just joined aborted as it applied the directory's log. One was a move that never ended, and one a new test that waited a fixed time.
[Running the tests side by side](../tests-side-by-side.md) has the other two.

Before that, the parts had only been run singly:

| Part | Last seen | |
|---|---|---|
| The workspace's tests | `51ebd0e7`, on an overloaded machine | 1,523 of 1,792 passed and 54 failed. Two were stopped after six minutes. The 213 of `storage`, `vm` and `tester` did not run, and passed soon after |
| Seeds, with every trial drawn | `4da50fa1` | 598 of 1000..1600 passed. 1290 gives a 504 under a lasting one-way cut. In 1457 a controller says that it lacks commits after one emptied disk |
| The witness | `45312492` | It passes, and its self-test too. `--reshape` passed once, at `806248b4` |
| The cells | `35bfb3a4` | [Every fault was dealt](../checked-from-outside.md#every-fault-of-the-cells-on-35bfb3a4) |
| The clients | `4da50fa1` and `9f028be4` | TypeScript and Python pass |

At `9f028be4`, 51 of the failures were run again, and all passed, as `forgeries` had before. Not run again: `wrong_clocks::storms_of_wild_clocks_keep_every_promise`,
`splits::service::work_in_the_childs_half_waits_under_a_second_and_none…`, whose name had gone, and the two that were stopped, which are
`seeds::fresh_seeds_keep_every_promise_and_reach_every_rare_path` and `seeds::storms_that_fill_the_room_for_letters_keep_every_promise`.

# Batches in flight and conserved tallies, tried from outside

**Decision.** [Batches in flight](batches-in-flight.md) stay. A tester who had not written them read the code, and then loaded and harmed clusters of real processes, all at `33f4b6fe`.
No acknowledged transaction was lost, and none was half applied, out of order or read stale. [Conserved tallies](conserved-tallies.md) held against races, but a rule can be dropped by way of a rollback.

| What was tried | Result |
|---|---|
| The witness, seed 11, 110 s: 19 faults at lanes, leaders and the directory | 8,222 transactions. Every row held |
| The witness, seed 12, 110 s, with `--reshape` and a crowd of 150 rewrites a second: 16 faults, 13 splits | 30,065 transactions. One answer violated F7, as told below. Every other row that does not rest on it held |
| The witness, seed 13, 120 s, with that crowd: old and empty disks, frozen clocks and a leap | 36,682 transactions. Every row held |
| `hopwire chaos`, seed 1030481919, 60 s, 96 clients on 20 cells | No violation in 38,938 exchanges |
| `hopwire bench --fault`: `zipf`, `rewrite`, `queue`, `giant`, and a flood of `tangle` at 6,000 a second | Nothing wrong. All but the flood had 90% of their rate back within a second |
| A bank of the tester's own, in five runs, of which four ended in restores | 26,120 sends settled. Nothing wrong, in 14 restores either |
| The same bank on a cluster at protocol 26, whose nodes went to and fro between `73d24434` and this build. The upgrade was then finished under load | 11,995 sends settled. Nothing wrong |
| Six races of a deployment that adds a rule with one that lacks it | The second was refused each time. The first always had a head start |

Links were 30 ms one way, but for one run of the bank at 100 ms. Each cluster had three or four cores. The cells were not run, so no time was judged. Nor was `c4310433` itself among the builds.

The bank's clients rewrite up to three of eight objects on four controllers, and pay between five conserved tallies that are often empty. Others create accounts and destroy them while they are being paid.
Meanwhile nodes were killed, paused and cut off, controllers split, versions were deployed and tokens were revoked. The check held each answer and each GET against the histories and against real time, added up the money, and ran the audit.
No bug was planted to test that check. The restores came after every node was killed in the middle of a chain, and took six, five, four or two of the six disks. No send that began after its token's revocation was answered committed.

## What was found

- **A rollback could drop a rule.** One version adds a kind with a conserved tally, and is rolled back to a version without that kind. A version that has the kind and not the rule is then accepted without `--drop-rules`,
  and makes money. `check_keeps_rules` looks only at the version in force. [Such a rollback now needs the flag](conserved-tallies.md#a-rollback-to-a-version-without-the-kind).
- **An answer could name a split's child as the controller that is being split.** The send was indeed held up by that split. The likely cause is `obstacle_at`, which took a child's order for its own. It is older than these changes.
  It now names the parent. A unit test shows that it did not before, but the run was not repeated.
- **By reading only:** a guess that is refused as `future_identifier` was still sealed if its date was in the same millisecond as its `now()`. The cut can lie between the two, if the clocks of both the gateway and the lane lag.
  A lane now returns such a guess, and it runs again with its date. The test is of the lane alone, and the wrong answer itself was never seen.
- **On 100 ms links the slowest sends suffer more from pauses.** Each figure below is from one run of the bank with 120 clients. Of the runs with pauses, the earlier build had 29 answers of `undecided`, and this one 165.
  The cause was not traced. The pauses followed one seed, but did not always strike the same nodes.

| A rewrite's wait in seconds: median, 90%, 99% | `73d24434` | `33f4b6fe` |
|---|---|---|
| No fault | 1.25, 1.39, 2.78 | 0.98, 1.11, 1.63 |
| Deployments and revocations | 1.25, 1.91, 2.67 | 0.98, 2.06, 2.66 |
| Four splits | 1.43, 2.65, 3.47 | 0.96, 1.91, 2.65 |
| Nodes paused for up to 2.5 s, again and again | 2.09, 3.59, 6.82 | 1.55, 5.31, 7.57 |

- **A GET of an object that a lane keeps rewriting is slower,** as had been reasoned. Four readers got about 9 answers a second, and 17 in the run that was mostly at protocol 26. The two runs had different faults.

## The changed tests, read again

| Test | Verdict |
|---|---|
| `so_they_do_on_any_seed`, `a_lane_has_answered_all_within_half_a_second…` | Stricter. They had been expected to fail, and keep their limits |
| The simulator's check that no two attempts share an id | As strict. What left the attempt's description is now held against each share |
| `next_hand_over`, `lose_next_hand_over`, `history`, and the models' tests | As strict. They take a guess too, or only gain cases |
| `transactions_that_a_cut_held_back_for_seconds…` | The hand-overs are held back as before. But its last request may now skip its date, while its limit still allows 60 ms for one, so it may be that much easier. No bug was planted to tell |
| The benchmark's client | It now waits for `Retry-After` after `contended`, which is an easier load. Compare an overload with earlier figures only under `--impolite` |
